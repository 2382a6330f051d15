package delta

import (
	"context"
	"io"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// Between servers a patch travels as a folder of ordinary objects, whose one file has this name.
const fileName = "patch"

// MaxTreeSize bounds the bytes of that folder's node.
const MaxTreeSize = 128

// IsTree reports whether a node has the form of a patch's folder.
func IsTree(node *manifest.Node) bool {
	return len(node.Entries) == 1 && node.Entries[0].Name == fileName && node.Entries[0].Kind == manifest.File && node.Entries[0].Stamp == 1
}

// WriteTree cuts a patch into objects, which are only lent to put. It returns
// their folder, or the zero ID if the patch is empty.
func WriteTree(ctx context.Context, patch io.Reader, put func(object.Object) error) (object.ID, error) {
	file, err := manifest.StreamFile(patch, manifest.PutFunc(put))
	if err != nil {
		return object.ID{}, err
	}
	if file.Size == 0 {
		return object.ID{}, nil
	}
	onlyFile := func(yield func(manifest.Change, error) bool) { yield(manifest.Change{Path: fileName, New: file}, nil) }
	folder, err := manifest.Tree{}.Apply(ctx, onlyFile, manifest.ApplyOptions{Stamp: 1, Put: put})
	return folder.Root.Tree, err
}

// OpenTree returns a reader of what WriteTree was given. It holds one chunk at a time.
func OpenTree(ctx context.Context, objects object.Getter, tree object.ID) (io.Reader, error) {
	nodes := manifest.NewCache(objects, 1<<20)
	file, err := manifest.Tree{Nodes: nodes, Root: tree}.Lookup(ctx, fileName)
	if err != nil {
		return nil, err
	}
	// Each chunk is looked up when it is needed: a few small nodes can list billions.
	return &chunkReader{next: func(offset uint64) ([]byte, error) {
		for chunk, err := range manifest.Chunks(ctx, nodes, file, offset) {
			if err != nil {
				return nil, err
			}
			return manifest.ReadChunk(ctx, objects, chunk)
		}
		return nil, io.EOF
	}}, nil
}

// readChunks returns a reader of chunks, end to end.
func readChunks(ctx context.Context, objects object.Getter, chunks []manifest.Chunk) io.Reader {
	return &chunkReader{next: func(uint64) ([]byte, error) {
		if len(chunks) == 0 {
			return nil, io.EOF
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		chunk := chunks[0]
		chunks = chunks[1:]
		return manifest.ReadChunk(ctx, objects, chunk)
	}}
}

// ChunksOf lists all of a file's chunks, as for a [Pair].
func ChunksOf(ctx context.Context, nodes manifest.Loader, file manifest.Entry) (chunks []manifest.Chunk, _ error) {
	for chunk, err := range manifest.Chunks(ctx, nodes, file, 0) {
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, chunk)
	}
	return chunks, nil
}

// A chunkReader holds one chunk at a time.
type chunkReader struct {
	next   func(offset uint64) ([]byte, error)
	offset uint64 // of the next chunk
	unread []byte
}

func (r *chunkReader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 {
		if r.unread, err = r.next(r.offset); err != nil {
			return 0, err
		}
		r.offset += uint64(len(r.unread))
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
