package serve

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A file is deflated in pieces that depend on nothing before them, and those are
// cached by chunk. So a popular index is compressed once, and after a publish only
// where it changed.
const (
	deflatePiece = 64 << 10
	gzipHeader   = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff" // RFC 1952: deflate, and nothing known
	lastBlock    = "\x03\x00"                                 // RFC 1951: final and empty
)

var (
	deflaters = sync.Pool{New: func() any {
		z, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for a bad level
		return z
	}}
	zeros [deflatePiece]byte
)

// sendGzip writes a whole file as one gzip stream. The caller has one of limits.gzippers.
func (rd *storeReader) sendGzip(ctx context.Context, out *bufio.Writer, file manifest.Entry) error {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	var piece bytes.Buffer
	var crc uint32
	_, _ = out.WriteString(gzipHeader) // an error sticks
	for chunk, err := range rd.chunksToSend(ctx, file) {
		if err != nil {
			return err
		}
		var o object.Object
		for from := uint64(0); from < chunk.Size; from += deflatePiece {
			to := min(from+deflatePiece, chunk.Size)
			key := cacheKey{chunk.ID, keptDeflated, uint8(from / deflatePiece)}
			piece.Reset()
			if kept, ok := rd.cache.get(key); ok {
				piece.Write(kept)
			} else {
				if o.Plain == nil {
					err := Fetching(ctx, rd.store.Await, func() (err error) {
						o, err = rd.chunk(ctx, chunk, buffer[:])
						return err
					})
					if err != nil {
						return err
					}
				}
				deflate(&piece, o.Plain[from:to])
				if file.Size < 2*uint64(rd.cache.room()) { // a larger one would displace itself
					rd.cache.put(key, piece.Bytes())
				}
			}
			crc = crc32.Update(crc, crc32.IEEETable, zeros[:to-from]) ^ binary.LittleEndian.Uint32(piece.Next(4))
			if _, err := piece.WriteTo(out); err != nil {
				return err
			}
		}
	}
	_, err := out.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte(lastBlock), crc), uint32(file.Size)))
	return err
}

// deflate writes what plain does to any CRC beyond what as many zeros would, and
// then plain as whole blocks.
func deflate(out *bytes.Buffer, plain []byte) {
	out.Write(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(plain)^crc32.ChecksumIEEE(zeros[:len(plain)])))
	z := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(z)
	z.Reset(out)
	_, _ = z.Write(plain) // a buffer takes everything
	_ = z.Flush()
}
