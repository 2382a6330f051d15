package indexfile

import (
	"bufio"
	"errors"
	"io"
	"slices"
)

const (
	lzwFirstWidth, lzwMaxWidth = 9, 16
	lzwClear                   = 256
	lzwMemory                  = 4 << lzwMaxWidth
)

var errNoCode = errors.New("it has a code that compress doesn't write")

// An lzwReader reads what compress writes, which has no checksum and no mark of its end. Its codes come in groups of
// eight, and the rest of a group is skipped when their width changes. Package compress/lzw knows neither that, nor codes so wide.
type lzwReader struct {
	in              *bufio.Reader
	width, maxWidth int
	mayClear        bool

	// Each code above 255 is an earlier one and a byte.
	earlier []uint16
	last    []byte
	// previous is -1 when the table is new. first begins its text.
	previous int
	first    byte

	group      [lzwMaxWidth + 2]byte
	at, end    int // in the group's bits
	text, room []byte
}

func (r *lzwReader) Read(p []byte) (n int, err error) {
	if r.maxWidth == 0 {
		err = r.begin()
	}
	for err == nil && n < len(p) {
		if len(r.text) == 0 {
			err = r.expand()
		}
		copied := copy(p[n:], r.text)
		n, r.text = n+copied, r.text[copied:]
	}
	return n, err
}

func (r *lzwReader) begin() error {
	var header [len(compressMagic) + 1]byte
	if _, err := io.ReadFull(r.in, header[:]); err != nil {
		return err
	}
	if r.maxWidth, r.mayClear = int(header[2]&0x1f), header[2] >= 0x80; r.maxWidth < lzwFirstWidth || r.maxWidth > lzwMaxWidth {
		return errNoCode
	}
	r.earlier, r.last = make([]uint16, 0, 1<<r.maxWidth), make([]byte, 0, 1<<r.maxWidth)
	r.clear()
	return nil
}

func (r *lzwReader) clear() {
	codes := lzwClear
	if r.mayClear {
		codes++
	}
	r.earlier, r.last, r.previous, r.width, r.at = r.earlier[:codes], r.last[:codes], -1, lzwFirstWidth, r.end
}

func (r *lzwReader) code() (int, error) {
	if len(r.last) == 1<<r.width && r.width < r.maxWidth {
		r.width, r.at = r.width+1, r.end
	}
	for r.at+r.width > r.end {
		n, err := io.ReadFull(r.in, r.group[:r.width])
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, err
		}
		r.at, r.end = 0, 8*n
	}
	bytes := r.group[r.at/8:]
	code := (int(bytes[0]) | int(bytes[1])<<8 | int(bytes[2])<<16) >> (r.at % 8) & (1<<r.width - 1)
	r.at += r.width
	return code, nil
}

// expand reads one code's text.
func (r *lzwReader) expand() error {
	code, err := r.code()
	switch {
	case err != nil:
		return err
	case code == lzwClear && r.mayClear:
		r.clear()
		return nil
	case code > len(r.last), code == len(r.last) && r.previous < 0:
		return errNoCode
	}
	text, rest := r.room[:0], code
	if code == len(r.last) { // the one that is about to be added
		text, rest = append(text, r.first), r.previous
	}
	for ; rest > 0xff; rest = int(r.earlier[rest]) {
		text = append(text, r.last[rest])
	}
	r.first = byte(rest)
	text = append(text, r.first)
	slices.Reverse(text)
	if r.previous >= 0 && len(r.last) < 1<<r.maxWidth {
		r.earlier, r.last = append(r.earlier, uint16(r.previous)), append(r.last, r.first)
	}
	r.previous, r.text, r.room = code, text, text
	return nil
}
