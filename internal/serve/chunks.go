package serve

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/serve/copies"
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
func (rd *storeReader) chunk(ctx context.Context, c manifest.Chunk, buf []byte) (object.Object, error) {
	o, err := readInto(ctx, rd.store, c.ID, buf)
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

// sendChunks writes a part of a file.
func (s *sender) sendChunks(file manifest.Entry, part extent) (err error) {
	// The list is read some way ahead, so that the stack is shallow while the client is waited for.
	window := make([]manifest.Chunk, 0, 16)
	for chunks := window; part.from < part.to; {
		if len(chunks) == 0 {
			if chunks, err = s.nextChunks(window, file, part); err != nil {
				return err
			}
		}
		s.awaitRoom(int(min(chunks[0].Offset+chunks[0].Size, part.to) - part.from))
		n, _, err := s.sendSome(func(buf []byte) (piece, error) {
			p, err := s.loadChunks(chunks, buf)
			if err != nil {
				return piece{}, fmt.Errorf("chunk at %d: %w", chunks[0].Offset, err)
			}
			return p.slice(0, int(min(uint64(len(p.data)), part.to-chunks[0].Offset))), nil
		}, int(part.from-chunks[0].Offset))
		if err != nil {
			return err
		}
		part.from += uint64(n)
		for len(chunks) > 0 && chunks[0].Offset+chunks[0].Size <= part.from {
			chunks = chunks[1:]
		}
	}
	return nil
}

// nextChunks appends the first chunks of a part of a file, as many as there is room for.
func (s *sender) nextChunks(chunks []manifest.Chunk, file manifest.Entry, part extent) ([]manifest.Chunk, error) {
	for chunk, err := range manifest.Chunks(s.ctx, s.reader.store.Nodes(), file, part.from) {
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

// loadChunks returns the bytes of the first chunk, and perhaps of some that follow.
func (s *sender) loadChunks(chunks []manifest.Chunk, buf []byte) (piece, error) {
	cache := s.reader.copies
	if data, at := cache.Read(chunks, buf); data != nil {
		return piece{data, at}, nil
	}
	ticket, admitted := cache.Admit(len(buf))
	first, err := s.loadChunk(chunks[0], buf)
	if err != nil {
		return first, err
	}
	if first.at.Pack != nil || !admitted {
		return first, nil
	}
	checked, err := s.checkHash(chunks[0], first.data)
	if err != nil {
		return piece{}, err
	}
	plain, more := s.appendCompressed(append(buf[:0], first.data...), chunks[1:])
	return piece{plain, cache.Add(ticket, slices.Insert(more, 0, checked), plain)}, nil
}

// appendCompressed appends the bytes of chunks for as long as they fit, are stored compressed and have no copy.
func (s *sender) appendCompressed(plain []byte, chunks []manifest.Chunk) (_ []byte, appended []copies.Checked) {
	scratch := object.BorrowBuffer()
	defer scratch.Return()
	for _, chunk := range chunks {
		if chunk.Size > uint64(cap(plain)-len(plain)) || s.reader.copies.Has(chunk.ID) {
			break
		}
		p, err := s.loadChunk(chunk, scratch[:])
		if err != nil || p.at.Pack != nil {
			break // its own turn will meet the error again
		}
		checked, err := s.checkHash(chunk, p.data)
		if err != nil {
			break
		}
		plain = append(plain, p.data...)
		appended = append(appended, checked)
	}
	return plain, appended
}

// checkHash is for bytes that are to be copied.
func (s *sender) checkHash(chunk manifest.Chunk, plain []byte) (copies.Checked, error) {
	checked, ok := copies.Check(chunk, plain)
	if !ok {
		_, _ = s.reader.store.Get(s.ctx, chunk.ID) // which has the store note the damage
		return copies.Checked{}, fail.As(fail.ErrCorrupt, "object %s fails its hash", chunk.ID)
	}
	return checked, nil
}

func (s *sender) loadChunk(chunk manifest.Chunk, buf []byte) (piece, error) {
	p, err := s.plain(chunk.ID, buf)
	if err != nil {
		return piece{}, err
	}
	return p, checkChunkSize(chunk, len(p.data))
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
