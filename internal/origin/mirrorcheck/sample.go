package mirrorcheck

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

// sampleSize bounds the bytes of a file that a check reads. At 1 Mbit/s they take 33 ms.
const sampleSize = 4 << 10

// A sample is a few bytes of one file.
type sample struct {
	path   string
	sum    object.ID // of the whole file
	offset uint64
	bytes  []byte
	whole  bool   // they are all of the file
	start  []byte // the file's first bytes
}

// pickSample picks a byte of the tree at random, and returns those around it.
func pickSample(ctx context.Context, s *store.Store, tree object.ID) (sample, error) {
	file, err := pickFile(ctx, s.Nodes(), tree)
	if err != nil {
		return sample{}, err
	}
	picked := sample{path: file.Path, sum: file.Sum}
	if file.Size > sampleSize {
		picked.offset = rand.Uint64N(file.Size - sampleSize + 1)
	}
	if picked.bytes, err = readAt(ctx, s, file.Entry, picked.offset); err != nil {
		return sample{}, err
	}
	picked.whole = uint64(len(picked.bytes)) == file.Size
	picked.start, err = readAt(ctx, s, file.Entry, 0)
	return picked, err
}

// pickFile descends from a directory's node to a file, each with a chance in
// proportion to its size.
func pickFile(ctx context.Context, nodes manifest.Loader, id object.ID) (manifest.Item, error) {
	var dir string
	for !id.IsZero() {
		node, err := nodes.Load(ctx, id)
		if err != nil {
			return manifest.Item{}, err
		}
		if node.Height > 0 {
			id = pickBySize(node.Links, func(l manifest.Link) uint64 { return l.Size }).ID
			continue
		}
		entry := pickBySize(node.Entries, func(e manifest.Entry) uint64 { return e.Size })
		path := manifest.Join(dir, entry.Name)
		if entry.Kind == manifest.File {
			return manifest.Item{Path: path, Entry: entry}, nil
		}
		dir = path
		id = entry.Tree
	}
	return manifest.Item{}, errors.New("the tree holds no bytes")
}

// pickBySize returns the zero value if no item has a size.
func pickBySize[T any](items []T, size func(T) uint64) (picked T) {
	var total uint64
	for _, item := range items {
		total += size(item)
		if total > 0 && rand.Uint64N(total) < size(item) {
			picked = item
		}
	}
	return picked
}

// readAt returns up to sampleSize bytes of a file, from the chunk that holds offset.
func readAt(ctx context.Context, s *store.Store, file manifest.Entry, offset uint64) ([]byte, error) {
	for chunk, err := range manifest.Chunks(ctx, s.Nodes(), file, offset) {
		if err != nil {
			return nil, err
		}
		data, err := manifest.ReadChunk(ctx, s, chunk)
		if err != nil {
			return nil, err
		}
		data = data[offset-chunk.Offset:]
		return append([]byte(nil), data[:min(len(data), sampleSize)]...), nil // a copy, which frees the chunk
	}
	return nil, errors.New("the offset is past the end of the file")
}
