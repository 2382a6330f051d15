package serve

import (
	"bufio"
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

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
	return o, checkChunkSize(c, o.Size)
}

func checkChunkSize(c manifest.Chunk, size int) error {
	if uint64(size) != c.Size {
		return fail.As(fail.ErrCorrupt, "chunk %s holds %d bytes, not %d", c.ID, size, c.Size)
	}
	return nil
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

// sendChunks writes a part of a file.
func (s *sender) sendChunks(file manifest.Entry, whole extent) error {
	// The list is read some way ahead, so that the stack is shallow while the client is waited for.
	chunks := make([]manifest.Chunk, 0, 16)
	for whole.from < whole.to {
		chunks, err := s.nextChunks(chunks, file, whole)
		if err != nil {
			return err
		}
		for _, chunk := range chunks {
			part := extent{whole.from, min(whole.to, chunk.Offset+chunk.Size)}
			if err := s.sendChunk(chunk, part); err != nil {
				return fmt.Errorf("chunk at %d: %w", chunk.Offset, err)
			}
			whole.from = part.to
		}
	}
	return nil
}

// nextChunks appends the first chunks of a part of a file, as many as there is room for.
func (s *sender) nextChunks(chunks []manifest.Chunk, file manifest.Entry, part extent) ([]manifest.Chunk, error) {
	for chunk, err := range manifest.Chunks(s.ctx, s.server.Store.Nodes(), file, part.from) {
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, chunk)
		if len(chunks) == cap(chunks) || chunk.Offset+chunk.Size >= part.to {
			break
		}
	}
	return chunks, nil
}

// sendChunk writes a part of the file that lies in one chunk.
func (s *sender) sendChunk(chunk manifest.Chunk, part extent) (err error) {
	if _, cached := s.server.cache.get(keyOf(chunk.ID, keptChunk)); cached {
		if part.from, err = s.server.sendCached(s.body.writer(), chunk, part); err != nil {
			return err
		}
	}
	if part.from == part.to {
		return nil
	}
	return s.send(func(buf []byte) (piece, error) {
		p, err := s.plain(chunk.ID, buf)
		if err != nil {
			return piece{}, err
		}
		if err := checkChunkSize(chunk, len(p.data)); err != nil {
			return piece{}, err
		}
		if p.at.Pack == nil {
			s.server.cache.offer(keyOf(chunk.ID, keptChunk), p.data)
		}
		return p.slice(int(part.from-chunk.Offset), int(part.to-chunk.Offset)), nil
	})
}

// plain returns an object's plain bytes. They were hashed when they arrived, and
// their frame's CRC shows that they are the same now.
func (s *sender) plain(id object.ID, buf []byte) (piece, error) {
	record, at, err := s.cursor.Locate(id, buf)
	if err != nil {
		return piece{}, err
	}
	if record.Codec == object.Raw {
		return piece{record.Data, at}, nil
	}
	plain, err := record.Decode(buf[min(len(buf), object.MaxHeaderSize+len(record.Data)):])
	return piece{data: plain}, err
}
