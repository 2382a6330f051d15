package indexfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress"
)

// An xzReader decodes a stream's blocks. The package's own reader would allocate whatever window each asks for,
// up to 4 GiB. This one takes no more than maxDictionary, and leaves checksums to those who install the packages.
type xzReader struct {
	packed    countingReader
	checkSize int
	block     io.Reader // nil between blocks
	left      *int64    // the budget of plain bytes, which also pays for windows
}

// windowDiscount is how many bytes of a window cost as much as one that is parsed.
const windowDiscount = 64

type countingReader struct {
	from  *bufio.Reader
	count int
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.count += n
	return n, err
}

func (r *countingReader) take(n int) ([]byte, error) {
	taken := make([]byte, n)
	if _, err := io.ReadFull(r, taken); err != nil {
		return nil, errCutOff
	}
	return taken, nil
}

func openXZ(packed *bufio.Reader, left *int64) (io.Reader, error) {
	const checkAt = 7
	r := &xzReader{packed: countingReader{from: packed}, left: left}
	header, err := r.packed.take(xz.HeaderLen)
	if err != nil {
		return nil, err
	}
	if !xz.ValidHeader(header) {
		return nil, ErrCompression
	}
	r.checkSize = map[byte]int{xz.CRC32: 4, xz.CRC64: 8, xz.SHA256: 32}[header[checkAt]]
	return r, nil
}

func (r *xzReader) Read(p []byte) (int, error) {
	if r.block == nil {
		if err := r.openBlock(); err != nil {
			return 0, err
		}
	}
	n, err := r.block.Read(p)
	if errors.Is(err, io.EOF) {
		r.block = nil
		_, err = r.packed.take(-r.packed.count&3 + r.checkSize)
	}
	return n, err
}

func (r *xzReader) openBlock() error {
	const filterCount, hasPackedSize, hasPlainSize, lzma2 = 0x03, 0x40, 0x80, "\x21\x01"
	size, err := r.packed.take(1)
	if err != nil {
		return err
	}
	if size[0] == 0 {
		return r.end()
	}
	header, err := r.packed.take(4*int(size[0]) + 3)
	if err != nil {
		return err
	}
	flags, fields := header[0], header[1:]
	for _, flag := range []byte{hasPackedSize, hasPlainSize} {
		if _, n := binary.Uvarint(fields); flags&flag != 0 {
			fields = fields[max(n, 0):]
		}
	}
	fields, isPlain := bytes.CutPrefix(fields, []byte(lzma2))
	if flags&filterCount != 0 || !isPlain || len(fields) == 0 {
		return ErrCompression
	}
	window, err := lzma.DecodeDictCap(fields[0])
	window = min(window, maxDictionary)
	if *r.left -= window / windowDiscount; err != nil || *r.left <= 0 {
		return ErrCompression
	}
	block, err := lzma.Reader2Config{DictCap: int(window)}.NewReader2(&r.packed)
	if err != nil {
		return ErrCompression
	}
	r.block = block
	return nil
}

// end reads the stream's index of blocks, and fails if another stream may follow.
func (r *xzReader) end() error {
	const maxIndex = 1 << 20
	rest, err := io.ReadAll(io.LimitReader(&r.packed, maxIndex))
	if err != nil || len(rest) == maxIndex || bytes.Contains(rest, []byte(decompress.XzMagic)) {
		return ErrCompression
	}
	if !bytes.HasSuffix(bytes.TrimRight(rest, "\x00"), []byte("YZ")) {
		return errCutOff
	}
	return io.EOF
}

// maxDictionary is that of "xz -9".
const maxDictionary = 64 << 20
