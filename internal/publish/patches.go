package publish

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// The sizes of the files that are sent as patches on a slow link.
const (
	minPatched = 1 << 20
	maxPatched = 64 << 20
)

// streamFile is [manifest.StreamFile] into the batcher. On a slow link it first sends a patch,
// from which the origin rebuilds most of the file's objects. Those then need no upload.
func (l *batcher) streamFile(name string, content io.Reader) (manifest.Entry, error) {
	name = delta.WithoutHash(name)
	if delta.Opaque(name) {
		return manifest.StreamFile(content, l.opaque.watch(name, l))
	}
	if !l.bases.keeping || l.bases.added.Load() > basesCapacity/2 {
		return manifest.StreamFile(content, l)
	}
	start, err := io.ReadAll(io.LimitReader(content, minPatched))
	if err != nil {
		return manifest.Entry{}, err
	}
	content = io.MultiReader(bytes.NewReader(start), content)
	if len(start) < minPatched {
		return manifest.StreamFile(content, l)
	}
	// Patches are made one at a time. The file waits for its turn on disk, since its content
	// comes as a stream.
	spooled, err := os.CreateTemp(l.bases.dir, "new-")
	if err != nil {
		return manifest.StreamFile(content, l)
	}
	defer os.Remove(spooled.Name())
	defer spooled.Close()
	size, rest, err := spool(spooled, content)
	if err != nil {
		return manifest.Entry{}, err
	}
	l.bases.added.Add(size)
	content = io.NewSectionReader(spooled, 0, size)
	if rest != nil {
		return manifest.StreamFile(io.MultiReader(content, rest), l)
	}
	if l.bases.recent {
		_ = l.sendPatch(l.bases.fileFor(name), io.NewSectionReader(spooled, 0, size)) // the objects then go whole
	}
	_ = os.Rename(spooled.Name(), l.bases.fileFor(name))
	return manifest.StreamFile(content, l)
}

// spool copies content to a file. If content is too long or the disk is full,
// rest reads what didn't fit. An error is content's.
func spool(to io.Writer, content io.Reader) (size int64, rest io.Reader, _ error) {
	buffer := make([]byte, 256<<10)
	for size <= maxPatched {
		n, err := content.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return size, nil, err
		}
		if _, full := to.Write(buffer[:n]); full != nil {
			return size, io.MultiReader(bytes.NewReader(buffer[:n]), content), nil //nolint:nilerr // the file goes on without a copy
		}
		size += int64(n)
		if err != nil {
			return size, nil, nil //nolint:nilerr // that was the end
		}
	}
	return size, content, nil
}

// sendPatch has the origin rebuild a file's objects from those of its last copy.
func (u *uploader) sendPatch(lastCopy string, content io.Reader) error {
	older, err := os.Open(lastCopy)
	if err != nil {
		return err
	}
	defer older.Close()
	ticket, err := u.begin()
	if err != nil {
		return err
	}
	u.patching.Lock()
	records, tree, err := makePatch(u.ctx, older, content)
	u.patching.Unlock()
	if err != nil {
		return err
	}
	if tree.IsZero() {
		return nil
	}
	if err := u.upload(ticket.ID, records); err != nil {
		return err
	}
	return u.origin.Rebuild(u.ctx, control.RebuildOrder{Request: ticket.ID, Patch: tree})
}

// makePatch takes about eight times the file's size in memory.
func makePatch(ctx context.Context, older, newer io.Reader) (records []object.Record, tree object.ID, err error) {
	held := inMemory{}
	var pair delta.Pair
	if pair.Old, err = held.add(io.LimitReader(older, maxPatched)); err != nil {
		return nil, tree, err
	}
	if pair.New, err = held.add(newer); err != nil {
		return nil, tree, err
	}
	var patch bytes.Buffer
	if _, err := delta.Make(ctx, held, []delta.Pair{pair}, runtime.GOMAXPROCS(0), &patch); err != nil {
		return nil, tree, err
	}
	if patch.Len() > control.MaxUpload/2 {
		return nil, tree, nil
	}
	var compressor object.Compressor
	tree, err = delta.WriteTree(ctx, &patch, func(o object.Object) error {
		records = append(records, compressor.Compress(o).Clone().Record)
		return nil
	})
	// Each node goes before what it lists, so that a takedown can find a patch whose upload broke off.
	slices.Reverse(records)
	return records, tree, err
}

// inMemory is the chunks of some files.
type inMemory map[object.ID]object.Object

func (m inMemory) Get(_ context.Context, id object.ID) (object.Object, error) {
	if o, ok := m[id]; ok {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}

func (m inMemory) add(file io.Reader) (chunks []manifest.Chunk, _ error) {
	var offset uint64
	err := object.Split(file, func(chunk []byte) error {
		o := object.New(bytes.Clone(chunk))
		m[o.ID] = o
		chunks = append(chunks, manifest.Chunk{ID: o.ID, Offset: offset, Size: uint64(o.Size)})
		offset += uint64(o.Size)
		return nil
	})
	return chunks, err
}
