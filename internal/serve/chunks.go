package serve

import (
	"bufio"
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// readAhead is how many chunks one response may have other cores verify.
const readAhead = 4

// readInto returns a verified object, in buf's memory as far as it fits, since
// fresh memory would cost most of what the hash does.
func readInto(ctx context.Context, store Store, id object.ID, buf []byte) (object.Object, error) {
	if rec, err := store.Record(id, buf); err == nil {
		if o, err := rec.VerifyInto(buf[min(len(buf), object.MaxHeaderSize+len(rec.Data)):]); err == nil {
			return o, nil
		}
	}
	return store.Get(ctx, id) // which has the store note any damage
}

// chunk returns a chunk, verified, with its stored form.
func (s *Server) chunk(ctx context.Context, c manifest.Chunk, buf []byte) (object.Object, error) {
	o, err := readInto(ctx, s.Store, c.ID, buf)
	if err != nil {
		return o, fmt.Errorf("chunk at %d: %w", c.Offset, err)
	}
	if uint64(o.Size) != c.Size {
		return o, fail.As(fail.ErrCorrupt, "chunk %s holds %d bytes, not %d", c.ID, o.Size, c.Size)
	}
	return o, nil
}

// earlyChunk is a chunk that is being verified before its turn.
type earlyChunk struct {
	manifest.Chunk
	buffer *object.Buffer
	done   chan struct{}
	object object.Object
	err    error
}

// startEarly reads a chunk on another core. The caller has taken one of
// limits.earlyChunks.
func (s *Server) startEarly(ctx context.Context, c manifest.Chunk) *earlyChunk {
	early := &earlyChunk{Chunk: c, buffer: object.BorrowBuffer(), done: make(chan struct{})}
	go func() {
		defer close(early.done)
		early.object, early.err = s.chunk(ctx, c, early.buffer[:])
	}()
	return early
}

func (s *Server) finishEarly(early *earlyChunk) {
	<-early.done
	early.object = object.Object{}
	early.buffer.Return()
	s.limits.earlyChunks.Release(1)
}

// sendChunks writes what part makes of each verified chunk, at its offset, that
// overlaps a span of the file.
//
// Hashing costs more than sending, so chunks are read ahead while the server
// has slots for that. They are few and never waited for: slow clients that keep
// them only make others read one chunk at a time.
func (s *Server) sendChunks(ctx context.Context, out *bufio.Writer, file manifest.Entry, from, to uint64, part func(o object.Object, offset uint64) []byte) error {
	var queue []*earlyChunk
	defer func() {
		for _, early := range queue {
			s.finishEarly(early)
		}
	}()
	shorten := func(length int) error {
		for ; len(queue) > length; queue = queue[1:] {
			early := queue[0]
			if <-early.done; early.err != nil {
				return early.err
			}
			if _, err := out.Write(part(early.object, early.Offset)); err != nil {
				return err
			}
			s.finishEarly(early)
		}
		return nil
	}
	sendNow := func(chunk manifest.Chunk) error {
		return s.limits.send(ctx, out, func() ([]byte, error) {
			o, err := s.chunk(ctx, chunk, nil)
			if err != nil {
				return nil, err
			}
			return part(o, chunk.Offset), nil
		})
	}

	for chunk, err := range manifest.Chunks(ctx, s.Store.Nodes(), file, from) {
		if err != nil {
			return err
		}
		last := chunk.Offset+chunk.Size >= to
		if !last && s.limits.earlyChunks.TryAcquire(1) {
			queue = append(queue, s.startEarly(ctx, chunk))
			err = shorten(readAhead - 1)
		} else if err = shorten(0); err == nil {
			err = sendNow(chunk)
		}
		if err != nil || last {
			return err
		}
	}
	return shorten(0)
}
