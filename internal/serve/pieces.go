package serve

import (
	"bufio"
	"encoding/binary"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// A popular chunk of a large file is cached in pieces, so that a small range
// touches little of it, and a slow client holds none.
const pieceSize = segmentSize/8 - slotValue

func pieceKey(chunk object.ID, offset uint64) cacheKey {
	return keyOf(chunk, keptPiece+byte(offset/uint64(pieceSize)))
}

// noteRead caches a verified chunk if it was last read so recently that it would
// have been there still. A download larger than the cache so displaces nothing.
func (s *Server) noteRead(chunk object.Object) {
	now := s.chunkBytesRead.Add(uint64(chunk.Size))
	key, recent := keyOf(chunk.ID, keptLastRead), false
	if !s.cache.view(key, func(last []byte) {
		recent = now-binary.LittleEndian.Uint64(last) < uint64(s.cache.limit.Load()/2)
		binary.LittleEndian.PutUint64(last, now)
	}) {
		s.cache.put(key, binary.LittleEndian.AppendUint64(nil, now))
	}
	for offset := 0; recent && offset < chunk.Size; offset += pieceSize {
		s.cache.put(pieceKey(chunk.ID, uint64(offset)), chunk.Plain[offset:min(offset+pieceSize, chunk.Size)])
	}
}

// hasPiece reports whether the cache has the byte at an offset of the file.
func (s *Server) hasPiece(chunk manifest.Chunk, offset uint64) bool {
	return s.cache.view(pieceKey(chunk.ID, offset-chunk.Offset), func([]byte) {})
}

// sendPieces writes a part of the file that lies in one chunk for as far as the
// cache has it, and returns the offset at which it stopped.
func (s *Server) sendPieces(out *bufio.Writer, chunk manifest.Chunk, part extent) (uint64, error) {
	for part.from < part.to {
		if out.Available() == 0 {
			if err := out.Flush(); err != nil {
				return 0, err
			}
		}
		offset, n := part.from-chunk.Offset, 0
		s.cache.view(pieceKey(chunk.ID, offset), func(piece []byte) {
			piece = piece[min(int(offset)%pieceSize, len(piece)):]
			n, _ = out.Write(piece[:min(len(piece), out.Available(), int(part.to-part.from))]) // only copies
		})
		if n == 0 {
			break
		}
		part.from += uint64(n)
	}
	return part.from, nil
}
