package indexfile

import (
	"bufio"
	"errors"

	"github.com/klauspost/compress/zstd"
)

// errPadded follows the text of a file that has more than its frames. apt fails there, and pacman has stopped reading.
var errPadded = errors.New("something follows its last zstd frame")

// zstdBuffers is what a decoder takes besides its window.
const zstdBuffers = 2 << 20

// zstdFrames passes a file on, and counts each frame's window before the decoder can take it.
type zstdFrames struct {
	in     *bufio.Reader
	window scratch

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
	return n, cutOff(err)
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
		return errPadded
	} else if err != nil {
		return err
	}
	f.left = header.HeaderSize + int(min(header.SkippableSize, 1<<30))
	f.inFrame, f.hasSum = !header.Skippable, header.HasCheckSum
	window := header.WindowSize
	if header.SingleSegment {
		window = header.FrameContentSize
	}
	size := int(min(window, MaxMemory))
	return f.window.need(size + min(4*size, zstdBuffers))
}

func (f *zstdFrames) nextBlock() error {
	const headerBytes, sumBytes, repeatsOneByte = 3, 4, 1
	b, err := f.in.Peek(headerBytes)
	if err != nil {
		return cutOff(err)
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
