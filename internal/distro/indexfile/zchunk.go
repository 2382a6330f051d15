package indexfile

import (
	"bufio"
	"bytes"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	zchunkMagic = "\x00ZCK1"
	// maxZchunkWindow bounds the dictionary too. Fedora's have 100 kB.
	maxZchunkWindow = 16 << 20
	zstdDictionary  = "\x37\xa4\x30\xec"
)

// A zchunkHeader reads what comes before a file's chunks. After an error it reads zeros.
type zchunkHeader struct {
	in   *bufio.Reader
	read int
	err  error
}

func (h *zchunkHeader) skip(count int) {
	if h.read += count; h.err == nil {
		_, h.err = h.in.Discard(count)
	}
}

// number reads seven bits a byte, lowest first, up to a byte whose top bit is set.
func (h *zchunkHeader) number() (n int) {
	for shift := 0; h.err == nil; shift += 7 {
		var b byte
		if b, h.err = h.in.ReadByte(); shift == 28 {
			h.err = ErrCompression
		}
		h.read++
		if n |= int(b&0x7f) << shift; b >= 0x80 && h.err == nil {
			return n
		}
	}
	return 0
}

// sumSize reads which hash function the checksums have.
func (h *zchunkHeader) sumSize() int { return [...]int{20, 32, 64, 16}[h.number()&3] }

// openZchunk reads the form of rpm's lists that dnf prefers. After its header come frames of zstd, of which the first may hold the others' dictionary.
func openZchunk(in *bufio.Reader) (io.Reader, error) {
	const inZstd = 2
	h := &zchunkHeader{in: in}
	h.skip(len(zchunkMagic))
	sumSize := h.sumSize()
	size := h.number()
	end := h.read + sumSize + size
	h.skip(2 * sumSize)
	flags, compression := h.number(), h.number()
	h.number() // the size of the list of chunks
	sumSize = h.sumSize()
	h.number() // their count
	h.skip(sumSize)
	packed := h.number()
	if h.err == nil && (flags != 0 || compression != inZstd || end < h.read || packed > maxZchunkWindow) {
		return nil, ErrCompression
	}
	h.skip(end - h.read)
	dictionary := make([]byte, packed)
	if h.err == nil {
		_, h.err = io.ReadFull(in, dictionary)
	}
	if h.err != nil {
		return nil, cutOff(h.err)
	}
	frames, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxZchunkWindow))
	if err == nil {
		dictionary, err = frames.DecodeAll(dictionary, nil)
	}
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(dictionary, []byte(zstdDictionary)) {
		return frames, frames.ResetWithOptions(in, zstd.WithDecoderDicts(dictionary))
	}
	return frames, frames.ResetWithOptions(in, zstd.WithDecoderDictRaw(0, dictionary))
}
