package indexfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/format/delta/xz"
)

// maxPlain bounds what one file may decompress to. The largest real indexes have a tenth of it.
const maxPlain = 8 << 30

var (
	// ErrCompression is that of a form which clients may be able to read, but Slipway can't.
	ErrCompression = errors.New("only gzip, bzip2, zstd, lz4, lzma, zchunk and xz with its usual filter can be decompressed")
	errTooLarge    = errors.New("it has over 8 GiB")
)

const lzmaMagic = "\x5d\x00\x00"

// otherMagics begin what package decompress doesn't read. The last four are those of lzip, lzop, lrzip and compress, which nothing here reads.
var otherMagics = []string{lz4Magic, lzmaMagic, zchunkMagic, "LZIP", "\x89LZO", "LRZI", "\x1f\x9d"}

// IsCompressed goes by a file's first bytes.
func IsCompressed(start []byte) bool {
	_, known := decompress.CodecOf(start)
	return known || slices.ContainsFunc(otherMagics, func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) })
}

// A Plain is a file's decompressed bytes. The origin reads what any publisher sends, so their number and the decoder's memory are bounded.
type Plain struct {
	// Err is the first failure to give them, which a parser's own errors are not.
	Err   error
	from  io.Reader
	left  int64
	ended bool
}

// Open decompresses content, whether or not it is compressed.
func Open(content io.Reader) *Plain {
	p := &Plain{left: maxPlain}
	raw := bufio.NewReader(content)
	start, _ := raw.Peek(len(decompress.XzMagic)) // the first read meets any error again
	switch codec, known := decompress.CodecOf(start); {
	case string(start) == decompress.XzMagic:
		p.from = xz.NewReader(raw)
	case known:
		p.from, p.Err = codec.Open(raw)
	case strings.HasPrefix(string(start), lz4Magic):
		p.from = &lz4Reader{in: raw}
	case strings.HasPrefix(string(start), lzmaMagic):
		p.from, p.Err = lzma.ReaderConfig{DictCap: xz.MaxDictionary}.NewReader(raw)
	case strings.HasPrefix(string(start), zchunkMagic):
		p.from, p.Err = openZchunk(raw)
	case IsCompressed(start):
		p.Err = ErrCompression
	default:
		p.from = raw
	}
	return p
}

func (p *Plain) Read(buffer []byte) (int, error) {
	if p.Err != nil {
		return 0, p.Err
	}
	if p.ended { // a decoder that is asked again may look for more
		return 0, io.EOF
	}
	n, err := p.from.Read(buffer)
	if p.left -= int64(n); p.left < 0 {
		err = errTooLarge
	}
	if errors.Is(err, xz.ErrFilter) {
		err = ErrCompression
	}
	if p.ended = err == io.EOF; !p.ended {
		p.Err = err
	}
	return n, err
}
