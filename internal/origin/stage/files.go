package stage

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/origin/commit"
)

// buildFile stores what write writes.
func buildFile(write func(io.Writer) error, put func(object.Object) error) (manifest.Entry, error) {
	encoded, out := io.Pipe()
	var encoding sync.WaitGroup
	defer encoding.Wait()
	defer encoded.Close()
	encoding.Go(func() { out.CloseWithError(write(out)) })
	file, err := manifest.BuildFile(encoded, put)
	file.Stamp = takedown.Exempt
	return file, err
}

// find returns what one of a stage's folders has for a revision.
func (o Objects) find(ctx context.Context, tree object.ID, folder string, revision uint64) (manifest.Entry, error) {
	return manifest.Tree{Nodes: o.nodes(), Root: tree}.Find(ctx, folder+"/"+nameOf(revision))
}

// open allocates in proportion to the file, since a stage may have 400,000 small ones.
func (o Objects) open(ctx context.Context, file manifest.Entry) *bufio.Reader {
	r := &fileReader{ctx: ctx, objects: o.Store}
	for chunk, err := range manifest.Chunks(ctx, o.nodes(), file, 0) {
		if r.err = err; err == nil {
			r.chunks = append(r.chunks, chunk)
		}
	}
	return bufio.NewReaderSize(r, int(min(file.Size, 4<<10)))
}

// A fileReader reads a stored file's chunks in turn.
type fileReader struct {
	ctx     context.Context
	objects object.Getter
	chunks  []manifest.Chunk
	err     error // that ended their list
	unread  []byte
}

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if len(r.chunks) == 0 {
			return 0, cmp.Or(r.err, io.EOF)
		}
		var err error
		if r.unread, err = manifest.ReadChunk(r.ctx, r.objects, r.chunks[0]); err != nil {
			return 0, commit.Damaged(err)
		}
		r.chunks = r.chunks[1:]
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
