package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve/copies"
)

// smallFile is the largest file whose bytes are cached.
const smallFile = 64<<10 - 1

// keptKind says what the cache keeps under an ID. It holds what has been
// verified, by hash, so versions share it.
type keptKind uint8

const (
	// keptNode is a folder's node, packed.
	keptNode keptKind = iota
	// keptRecord is a node as a lookup sends it.
	keptRecord
	// keptFolder is the top node's ID, by the hash of a tree's ID and a real path in it.
	keptFolder
	// keptFile is a small file's bytes, if it is one, and then any file's traits.
	keptFile
	// keptFrame is a small file under zstd.
	keptFrame
	// keptDeflated is a piece of a chunk, deflated.
	keptDeflated
	// keptSearched is the version up to which a search of the versions found nothing, by the hash of its question.
	keptSearched
	// keptStandsIn says whether a suite's Release and Release.gpg serve as well as its InRelease, by the hash of their hashes.
	keptStandsIn
)

// A file's traits follow from its first chunk.
const (
	isText         = 1 << iota
	isCompressible // the store found it worth compressing
)

// tinyFile is the most that any response may hold of a file, beyond limits.smallFiles.
const tinyFile = 16 << 10

// content is what a response needs to know of a file.
type content struct {
	file               manifest.Entry
	text, compressible bool
	// modified is the file's stamp, or that of a later recovery. A client may have the file
	// from a version that the recovery lost, and would keep it unless this one is newer.
	modified int64
	// small says that the file is one object, and that plain is its verified bytes.
	small bool
	plain []byte
	// reserved is what it holds of limits.smallFiles until [fileHandler.close].
	reserved int64
}

// mediaType is only ever plain text or bytes, so published HTML can't script this
// site, and wget -r won't follow its links.
func (c *content) mediaType() []string {
	if c.text {
		return plainText
	}
	return octetStream
}

func (c *content) etag() string { return `"` + c.file.Sum.String() + `"` }

// The storeReader gives responses verified nodes and bytes, within the limits on memory. On a cache it has them fetched first.
type storeReader struct {
	store   Store
	fetcher Fetcher     // or nil
	gate    *objectGate // so that nothing forbidden is fetched
	limits  *limits
	cache   *cache
	copies  *copies.Cache
}

// folders finds names in cached nodes, and leaves all else to the store's.
type folders struct{ *storeReader }

func (f folders) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	return f.store.Nodes().Load(ctx, id)
}

func (f folders) Search(ctx context.Context, id object.ID, name string) (step manifest.Step, err error) {
	f.want(id)
	key := keyOf(id, keptNode)
	if node, ok := f.cache.get(key); ok {
		return manifest.Packed(node).Search(name), nil
	}
	err = f.miss(ctx, func(scratch []byte) error {
		o, err := readInto(ctx, f.store, id, scratch)
		if err != nil {
			return err
		}
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return fmt.Errorf("node %s: %w", id, err)
		}
		step = node.Search(name)
		f.cache.put(key, node.Pack(scratch[:0]))
		return nil
	})
	return step, err
}

// miss runs a read of the store. They are few at a time, or a slow disk would
// have every connection holding memory and a thread.
func (rd *storeReader) miss(ctx context.Context, read func(scratch []byte) error) error {
	return Fetching(ctx, rd.store.Await, func() error {
		if err := rd.limits.misses.Acquire(ctx, 1); err != nil {
			return err
		}
		defer rd.limits.misses.Release(1)
		scratch := object.BorrowBuffer()
		defer scratch.Return()
		return read(scratch[:])
	})
}

func (rd *storeReader) tree(root trust.SignedRoot) manifest.Tree {
	return manifest.Tree{Nodes: folders{rd}, Root: root.Tree}
}

// resolve is [manifest.Tree.Resolve], but skips the way to a folder that it has
// been to before.
func (rd *storeReader) resolve(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error) {
	tree := rd.tree(root)
	if parent, name := manifest.Split(path); parent != "" {
		dir, err := rd.folder(ctx, tree, parent, 2)
		if err != nil {
			return manifest.Entry{}, err
		}
		switch entry, err := tree.Child(ctx, dir, name); {
		case err != nil, entry.Kind == manifest.File:
			return entry, err
		case entry.Kind == manifest.Absent && dir.Kind == manifest.Dir && manifest.CheckPath(name) == nil:
			return entry, manifest.NoSuchPath(path)
		}
	}
	_, entry, err := tree.Resolve(ctx, path)
	return entry, err
}

// find is resolve, but a path that leads nowhere gives an absent entry.
func (rd *storeReader) find(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error) {
	entry, err := rd.resolve(ctx, root, path)
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		return manifest.Entry{}, nil
	}
	return entry, err
}

// folder finds a folder by its real path: a way through a symlink gives none. It
// starts from the nearest remembered one that is up to so many levels above.
func (rd *storeReader) folder(ctx context.Context, tree manifest.Tree, path string, levels int) (dir manifest.Entry, err error) {
	key := keyOf(object.Sum(append(append(make([]byte, 0, 256), tree.Root[:]...), path...)), keptFolder)
	if id, ok := rd.cache.get(key); ok {
		return manifest.Entry{Kind: manifest.Dir, Tree: object.ID(id)}, nil
	}
	if parent, name := manifest.Split(path); parent == "" || levels == 0 {
		dir, err = tree.Find(ctx, path)
	} else if dir, err = rd.folder(ctx, tree, parent, levels-1); err == nil {
		dir, err = tree.Child(ctx, dir, name)
	}
	if dir.Kind == manifest.Dir {
		rd.cache.put(key, dir.Tree[:])
	}
	return dir, err
}

// keepContent reads a file's first chunk, and returns what it puts in the cache.
func (rd *storeReader) keepContent(ctx context.Context, file manifest.Entry) (kept []byte, err error) {
	var first manifest.Chunk
	for first, err = range manifest.Chunks(ctx, rd.store.Nodes(), file, 0) {
		break
	}
	if err != nil {
		return nil, err
	}
	err = rd.miss(ctx, func(scratch []byte) error {
		read, err := rd.readContent(ctx, file, first, scratch)
		if err == nil {
			kept = rd.cache.put(keyOf(file.Sum, keptFile), read)
		}
		return err
	})
	return kept, err
}

// readContent returns what the cache keeps of a file, in scratch's memory.
func (rd *storeReader) readContent(ctx context.Context, file manifest.Entry, chunk manifest.Chunk, scratch []byte) (_ []byte, err error) {
	var first object.Object
	if file.Size > 0 {
		if first, err = rd.chunk(ctx, chunk, scratch); err != nil {
			return nil, err
		}
	}
	var traits byte
	if strings.HasPrefix(http.DetectContentType(first.Plain), "text/") {
		traits |= isText
	}
	if first.Codec != object.Raw {
		traits |= isCompressible
	}
	kept := scratch[:0]
	if first.ID == file.Sum && first.Size <= smallFile {
		kept = append(kept, first.Plain...)
	}
	return append(kept, traits), nil
}

// smallFrame returns a small file as one Zstandard frame, or nil if that would save too little.
//
// The stored frame is a peer's. Its hash shows only what our decoder makes of
// it, and a client's may differ, so the frame is made afresh.
func (rd *storeReader) smallFrame(ctx context.Context, c *content) (frame []byte, err error) {
	key := keyOf(c.file.Sum, keptFrame)
	if frame, ok := rd.cache.get(key); ok {
		return frame, nil
	}
	err = rd.miss(ctx, func([]byte) error {
		if o := object.New(c.plain).Compress(); o.Codec == object.Zstd {
			frame = rd.cache.put(key, o.Data)
		}
		return nil
	})
	return frame, err
}
