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

// chunk returns a chunk, verified, with its stored form.
func (s *Server) chunk(ctx context.Context, c manifest.Chunk) (object.Object, error) {
	o, err := s.Store.Get(ctx, c.ID)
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
	offset uint64
	done   chan struct{}
	object object.Object
	err    error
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
			<-early.done
			s.limits.earlyChunks.Release(1)
		}
	}()
	shorten := func(length int) error {
		for ; len(queue) > length; queue = queue[1:] {
			early := queue[0]
			if <-early.done; early.err != nil {
				return early.err
			}
			if _, err := out.Write(part(early.object, early.offset)); err != nil {
				return err
			}
			early.object = object.Object{}
			s.limits.earlyChunks.Release(1)
		}
		return nil
	}
	sendNow := func(chunk manifest.Chunk) error {
		return s.limits.send(ctx, out, func() ([]byte, error) {
			o, err := s.chunk(ctx, chunk)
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
			early := &earlyChunk{offset: chunk.Offset, done: make(chan struct{})}
			queue = append(queue, early)
			go func() {
				defer close(early.done)
				early.object, early.err = s.chunk(ctx, chunk)
			}()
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
