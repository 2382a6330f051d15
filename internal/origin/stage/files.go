package stage

import (
	"bufio"
	"context"
	"io"
	"iter"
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

func (o Objects) open(ctx context.Context, file manifest.Entry) (_ *bufio.Reader, stop func()) {
	next, stop := iter.Pull2(manifest.Chunks(ctx, o.nodes(), file, 0))
	return bufio.NewReader(&fileReader{ctx: ctx, objects: o.Store, next: next}), stop
}

// A fileReader reads a stored file's chunks in turn.
type fileReader struct {
	ctx     context.Context
	objects object.Getter
	next    func() (manifest.Chunk, error, bool)
	unread  []byte
}

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk, err, more := r.next()
		if !more {
			return 0, io.EOF
		}
		if err != nil {
			return 0, err
		}
		if r.unread, err = manifest.ReadChunk(r.ctx, r.objects, chunk); err != nil {
			return 0, commit.Damaged(err)
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
