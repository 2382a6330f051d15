package decompress

import (
	"bufio"
	"errors"
	"io"
	"math"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// The libraries' readers look for another stream after each, and so take bytes of whatever follows. These take none.

var (
	// ErrCutOff is an end that comes too soon.
	ErrCutOff = errors.New("it is cut off")
	// ErrPadded follows the text of a file that has more than its frames.
	ErrPadded = errors.New("something follows its last zstd frame")
)

// CutOff names an end that comes too soon.
func CutOff(err error) error {
	if err == io.EOF { //nolint:errorlint // a reader's own end is never wrapped
		return ErrCutOff
	}
	return err
}

// GzipMembers returns a text that ends where no other member follows, as zlib's and libarchive's do. Into a pipe, bsdtar adds zeros.
func GzipMembers(in *bufio.Reader) (io.Reader, error) {
	member, err := gzip.NewReader(in)
	return &gzipMembers{in, member}, err
}

type gzipMembers struct {
	raw    *bufio.Reader
	member *gzip.Reader
}

func (g *gzipMembers) Read(p []byte) (int, error) {
	for {
		g.member.Multistream(false)
		n, err := g.member.Read(p)
		if !errors.Is(err, io.EOF) {
			return n, err
		}
		next, err := g.raw.Peek(2)
		switch {
		case string(next) == GzipMagic[:2]:
			err = CutOff(g.member.Reset(g.raw))
		case err == nil:
			err = io.EOF
		}
		if n > 0 || err != nil {
			return n, err
		}
	}
}

// ZstdFrames passes a file on to a decoder, and tells reserve of each frame's window before that can take it.
func ZstdFrames(in *bufio.Reader, reserve func(window int) error) io.Reader {
	return &zstdFrames{in: in, reserve: reserve}
}

type zstdFrames struct {
	in      *bufio.Reader
	reserve func(window int) error

	left    int // to pass on before the next header
	inFrame bool
	hasSum  bool
}

func (f *zstdFrames) Read(p []byte) (int, error) {
	if f.left == 0 {
		if err := f.nextHeader(); err != nil {
			return 0, err
		}
	}
	n, err := f.in.Read(p[:min(len(p), f.left)])
	f.left -= n
	return n, CutOff(err)
}

func (f *zstdFrames) nextHeader() error {
	if f.inFrame {
		return f.nextBlock()
	}
	start, err := f.in.Peek(zstd.HeaderMaxSize)
	if len(start) == 0 {
		return err
	}
	var header zstd.Header
	if err := header.Decode(start); errors.Is(err, zstd.ErrMagicMismatch) {
		return ErrPadded
	} else if err != nil {
		return err
	}
	f.left = header.HeaderSize + int(min(header.SkippableSize, 1<<30))
	f.inFrame, f.hasSum = !header.Skippable, header.HasCheckSum
	window := header.WindowSize
	if header.SingleSegment {
		window = header.FrameContentSize
	}
	return f.reserve(int(min(window, math.MaxInt32)))
}

func (f *zstdFrames) nextBlock() error {
	const headerBytes, sumBytes, repeatsOneByte = 3, 4, 1
	b, err := f.in.Peek(headerBytes)
	if err != nil {
		return CutOff(err)
	}
	header := int(b[0]) | int(b[1])<<8 | int(b[2])<<16
	if f.left = headerBytes + header>>3; header>>1&3 == repeatsOneByte {
		f.left = headerBytes + 1
	}
	if f.inFrame = header&1 == 0; !f.inFrame && f.hasSum {
		f.left += sumBytes
	}
	return nil
}
