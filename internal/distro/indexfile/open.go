package indexfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/base/decompress/bzip2"
	"github.com/harborline/slipway/internal/format/delta/xz"
)

// maxPlain bounds what one file may decompress to. The largest real indexes have a tenth of it.
const maxPlain = 8 << 30

var (
	// ErrCompression is that of a form which clients may be able to read, but Slipway can't.
	ErrCompression = errors.New("only gzip, bzip2, zstd, xz, lz4, lzma and zchunk can be decompressed")
	errTooLarge    = errors.New("it has over 8 GiB")
)

// MagicBytes is how much of a file [Compression] needs.
const MagicBytes = 14

// lzmaDictionary returns the size that an lzma file's header gives, or 0 for any other file. The format has no magic number,
// but its tools round that size up to two or three times a power of two, and follow it with a likely length and a zero.
func lzmaDictionary(start []byte) uint32 {
	const lastProperties, least = 224, 4096
	if len(start) < 5 || start[0] > lastProperties {
		return 0
	}
	size := binary.LittleEndian.Uint32(start[1:])
	isUsual := start[0] == 0x5d && size%(1<<16) == 0
	if size < least {
		return 0
	}
	if isUsual {
		return size
	}
	if len(start) < MagicBytes || start[0] == 0 || start[13] != 0 || size>>bits.TrailingZeros32(size) > 3 {
		return 0
	}
	if length := int64(binary.LittleEndian.Uint64(start[5:])); length < -1 || length > maxPlain { // where -1 is unknown
		return 0
	}
	return size
}

// unreadMagics are those of pacman's own compressions, and of lz4's legacy frame.
var unreadMagics = []string{lzipMagic, lzopMagic[:4], compressMagic, lrzipMagic, "\x02\x21\x4c\x18"}

// zstdBuffers is what a decoder takes besides its window.
const zstdBuffers = 2 << 20

// What the decoders take whose memory is fixed.
const (
	lz4Memory    = 4 * lz4MaxBlock
	zchunkMemory = 3*maxZchunkWindow + zstdBuffers
)

// Compression returns the usual extension of a file that starts so, ".?" for one that can't be read, or "" for plain text.
func Compression(start []byte) string {
	has := func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) }
	codec, known := decompress.CodecOf(start)
	switch {
	case known:
		return codec.Extension
	case has(lz4Magic):
		return ".lz4"
	case lzmaDictionary(start) > 0:
		return ".lzma"
	case has(zchunkMagic):
		return ".zck"
	case slices.ContainsFunc(unreadMagics, has):
		return ".?"
	}
	return ""
}

// A Plain is a file's decompressed bytes. The origin reads what any publisher sends, so their number and the decoder's memory are bounded.
type Plain struct {
	// Err is the first failure to give them, which a parser's own errors are not.
	Err error
	// Compression is as the function of that name returns it.
	Compression string

	meter *Meter
	raw   *bufio.Reader
	from  io.Reader
	// ends are the decoder's errors that follow the whole text.
	ends  []error
	ended bool
}

// Open decompresses content, whether or not it is compressed.
func Open(content io.Reader, meter *Meter) (p *Plain) {
	raw := bufio.NewReader(content)
	start, _ := raw.Peek(MagicBytes) // the first read meets any error again
	p = &Plain{Compression: Compression(start), meter: meter, raw: raw, ends: []error{io.EOF}}
	defer asDamage(&p.Err)
	p.from, p.Err = p.decoder(raw, string(start))
	return p
}

func (p *Plain) decoder(raw *bufio.Reader, start string) (io.Reader, error) {
	codec, _ := decompress.CodecOf([]byte(start))
	memory := &scratch{meter: p.meter}
	switch p.Compression {
	case "":
		return raw, nil
	case ".gz":
		return decompress.GzipMembers(raw)
	case ".xz":
		return xz.NewReader(raw, memory.need), nil
	case ".zst":
		return codec.Open(decompress.ZstdFrames(raw, func(window int) error {
			size := min(window, MaxMemory)
			return memory.need(size + min(4*size, zstdBuffers))
		}))
	case ".bz2":
		p.ends = append(p.ends, codec.NoStream)
		_ = memory.need(bzip2.Memory) // each read looks at the meter first
		return codec.Open(raw)
	case ".lz4":
		return &lz4Reader{in: raw}, memory.need(lz4Memory)
	case ".lzma":
		if err := memory.need(int(min(lzmaDictionary([]byte(start)), xz.MaxDictionary))); err != nil {
			return nil, err
		}
		return lzma.ReaderConfig{DictCap: xz.MaxDictionary}.NewReader(raw)
	case ".zck":
		if err := memory.need(zchunkMemory); err != nil {
			return nil, err
		}
		return openZchunk(raw)
	}
	return nil, ErrCompression
}

// asDamage, when deferred, turns a decoder's panic into an error.
func asDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it is damaged: %v", cause)
	}
}

func (p *Plain) Read(buffer []byte) (int, error) {
	if p.Err == nil {
		p.Err = p.meter.Err()
	}
	if p.Err != nil {
		return 0, p.Err
	}
	if p.ended { // a decoder that is asked again may look for more
		return 0, io.EOF
	}
	n, err := p.decode(buffer)
	if p.meter.text += int64(n); p.meter.text > maxPlain {
		err = errTooLarge
	}
	if p.ended = slices.Contains(p.ends, err); p.ended {
		return n, io.EOF
	}
	p.Err = err
	return n, err
}

func (p *Plain) decode(buffer []byte) (_ int, err error) {
	defer asDamage(&err)
	return p.from.Read(buffer)
}
