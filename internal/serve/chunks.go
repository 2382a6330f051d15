package serve

import (
	"bufio"
	"context"
	"encoding/binary"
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

// noteRead caches a verified chunk if it was last read so recently that it would
// have been there still. A download larger than the cache so displaces nothing.
func (s *Server) noteRead(chunk object.Object) {
	now := s.chunkBytesRead.Add(uint64(chunk.Size))
	key := keyOf(chunk.ID, keptLastRead)
	if last, ok := s.cache.get(key); ok && now-binary.LittleEndian.Uint64(last) < uint64(s.cache.room())*3/4 {
		s.cache.put(keyOf(chunk.ID, keptChunk), chunk.Plain)
	} else {
		s.cache.put(key, binary.LittleEndian.AppendUint64(nil, now))
	}
}

// sendCached writes a part of the file that lies in one chunk for as long as the
// cache has it, and returns the offset at which it stopped.
func (s *Server) sendCached(out *bufio.Writer, chunk manifest.Chunk, part extent) (uint64, error) {
	for part.from < part.to {
		if out.Available() == 0 {
			if err := out.Flush(); err != nil {
				return 0, err
			}
		}
		plain, ok := s.cache.get(keyOf(chunk.ID, keptChunk))
		if !ok {
			break
		}
		data := plain[part.from-chunk.Offset : part.to-chunk.Offset]
		// A write that waits for the client keeps the whole chunk in memory.
		if len(data) > out.Size() && s.limits.spare(s.limits.memory, int64(len(plain))) {
			defer s.limits.memory.Release(int64(len(plain)))
			return part.to, writeThrough(out, data)
		}
		n, err := out.Write(data[:min(len(data), out.Available())]) // only copies
		if err != nil {
			return 0, err
		}
		part.from += uint64(n)
	}
	return part.from, nil
}

// earlyChunk is a chunk that is being verified before its turn.
type earlyChunk struct {
	buffer *object.Buffer
	done   chan struct{}
	data   []byte
	err    error
}

// startEarly reads a chunk into a pooled buffer, on another core unless there is
// nothing else to do. The caller has taken one of limits.earlyChunks.
func startEarly(read func(buf []byte) ([]byte, error), inline bool) *earlyChunk {
	early := &earlyChunk{buffer: object.BorrowBuffer(), done: make(chan struct{})}
	work := func() {
		defer close(early.done)
		early.data, early.err = read(early.buffer[:])
	}
	if inline {
		work()
	} else {
		go work()
	}
	return early
}

func (s *Server) finishEarly(early *earlyChunk) {
	<-early.done
	early.data = nil
	early.buffer.Return()
	s.limits.earlyChunks.Release(1)
}

// sendChunks writes a part of a file from its verified chunks.
//
// Hashing costs more than sending, so chunks are read ahead while the server
// has slots for that. They are few and never waited for: slow clients that keep
// them only make others read one chunk at a time.
func (s *Server) sendChunks(ctx context.Context, out *bufio.Writer, file manifest.Entry, whole extent) error {
	var queue []*earlyChunk
	defer func() {
		for _, early := range queue {
			s.finishEarly(early)
		}
	}()
	shorten := func(length int) error {
		for ; len(queue) > length; queue = queue[1:] {
			early := queue[0]
			<-early.done
			if early.err != nil {
				return early.err
			}
			if err := writeThrough(out, early.data); err != nil {
				return err
			}
			s.finishEarly(early)
		}
		return nil
	}
	send := func(chunk manifest.Chunk, part extent) (err error) {
		if _, cached := s.cache.get(keyOf(chunk.ID, keptChunk)); cached {
			err = shorten(0)
			if err == nil {
				part.from, err = s.sendCached(out, chunk, part)
			}
			if err != nil || part.from == part.to {
				return err
			}
		}
		read := func(buf []byte) ([]byte, error) {
			o, err := s.chunk(ctx, chunk, buf)
			if err != nil {
				return nil, err
			}
			s.noteRead(o)
			return o.Plain[part.from-chunk.Offset : part.to-chunk.Offset], nil
		}
		if s.limits.spare(s.limits.earlyChunks, 1) {
			queue = append(queue, startEarly(read, part.to == whole.to))
			return shorten(readAhead - 1)
		}
		if err := shorten(0); err != nil {
			return err
		}
		return s.limits.send(ctx, out, read)
	}

	for chunk, err := range manifest.Chunks(ctx, s.Store.Nodes(), file, whole.from) {
		part := extent{max(whole.from, chunk.Offset), min(whole.to, chunk.Offset+chunk.Size)}
		if err == nil {
			err = send(chunk, part)
		}
		if err != nil {
			return err
		}
		if part.to == whole.to {
			break
		}
	}
	return shorten(0)
}
