package indexfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"math"

	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/format/delta/xz"
)

// repo-add can write these compressions, and only pacman reads them.
const (
	lzipMagic     = "LZIP"
	lzopMagic     = "\x89LZO\x00\r\n\x1a\n"
	lrzipMagic    = "LRZI"
	compressMagic = "\x1f\x9d"
)

const lzipHeader = len(lzipMagic) + 2

var errChecksum = errors.New("its checksum is wrong")

// openAsPacman tries the compressions that [Open] has left unread.
func (p *Plain) openAsPacman() {
	if p.Compression != ".?" {
		return
	}
	memory := scratch{meter: p.meter}
	switch {
	case startsWith(p.raw, lzipMagic):
		p.from, p.Err = &lzipReader{in: p.raw, memory: memory}, nil
	case startsWith(p.raw, lzopMagic):
		p.from, p.Err = &lzopReader{in: p.raw, memory: memory}, nil
	case startsWith(p.raw, lrzipMagic):
		p.from, p.Err = &lrzipReader{in: p.raw, memory: memory}, nil
	case startsWith(p.raw, compressMagic):
		p.from, p.Err = &lzwReader{in: p.raw}, memory.need(lzwMemory)
	}
}

func startsWith(in *bufio.Reader, magic string) bool {
	start, _ := in.Peek(len(magic)) // the next read meets any error again
	return string(start) == magic
}

// An lzipReader ends where no other member follows. Each is LZMA between a header and a checksum.
type lzipReader struct {
	in      *bufio.Reader
	memory  scratch
	member  io.Reader
	sum     hash.Hash32
	size    uint64           // of its text
	packed  io.LimitedReader // which counts down the rest
	hasSize bool             // of itself, as since version 1
}

func (r *lzipReader) Read(p []byte) (int, error) {
	if r.member == nil {
		if !startsWith(r.in, lzipMagic) {
			return 0, io.EOF
		}
		if err := r.begin(); err != nil {
			return 0, cutOff(err)
		}
	}
	n, err := r.member.Read(p)
	r.size += uint64(n)
	if _, _ = r.sum.Write(p[:n]); !errors.Is(err, io.EOF) { // a hash can't fail
		return n, err
	}
	want := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, r.sum.Sum32()), r.size)
	if r.hasSize {
		want = binary.LittleEndian.AppendUint64(want, uint64(math.MaxInt64-r.packed.N)+uint64(lzipHeader+len(want)+8))
	}
	trailer := make([]byte, len(want))
	if _, err = io.ReadFull(r.in, trailer); err == nil && !bytes.Equal(trailer, want) {
		err = errChecksum
	}
	r.member = nil
	return n, cutOff(err)
}

func (r *lzipReader) begin() error {
	var header [lzipHeader]byte
	if _, err := io.ReadFull(r.in, header[:]); err != nil {
		return err
	}
	version, coded := header[4], header[5]
	dictionary := uint32(1) << (coded & 31)
	dictionary = min(dictionary-dictionary/16*uint32(coded>>5), xz.MaxDictionary)
	if err := r.memory.need(int(dictionary)); err != nil {
		return err
	}
	r.sum, r.size, r.hasSize, r.packed = crc32.NewIEEE(), 0, version > 0, io.LimitedReader{R: r.in, N: math.MaxInt64}
	member, err := openRawLZMA(&r.packed, dictionary, -1)
	if err == nil {
		r.member = member
	}
	return err
}

// openRawLZMA reads a stream that has the usual properties and no header. A length of -1 says that it marks its own end.
func openRawLZMA(stream io.Reader, dictionary uint32, length int64) (io.Reader, error) {
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{0x5d}, dictionary), uint64(length))
	return lzma.ReaderConfig{DictCap: MaxMemory}.NewReader(io.MultiReader(bytes.NewReader(header), stream))
}
