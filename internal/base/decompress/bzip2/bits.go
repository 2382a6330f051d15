package bzip2

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
)

// lookahead is the bytes that hold a group of the longest codes, and a word after them.
const lookahead = groupSize*maxCode/8 + 16

// A bitReader reads in its source's buffer, highest bit first. Past the end it gives zeros, until release says so.
type bitReader struct {
	source *bufio.Reader
	window []byte
	real   int // how much of the window is the source's
	at     int // in bits
	end    error
	cut    bool
	padded [lookahead]byte
}

// fill makes lookahead bytes ready.
func (b *bitReader) fill() {
	if b.at/8+lookahead <= len(b.window) {
		return
	}
	_ = b.release() // a cut is remembered
	start, err := b.source.Peek(lookahead)
	if err != nil {
		clear(b.padded[copy(b.padded[:], start):])
		b.window, b.real, b.end = b.padded[:], len(start), cmp.Or(b.end, err)
		return
	}
	b.window, _ = b.source.Peek(b.source.Buffered())
	b.real = len(b.window)
}

// release takes the whole bytes that were read from the source. It fails if more was read than there is.
func (b *bitReader) release() error {
	if b.window != nil {
		b.cut = b.cut || b.at > 8*b.real
		_, _ = b.source.Discard(min(b.at/8, b.real)) // they are in its buffer
		b.window, b.at = nil, b.at&7
	}
	switch {
	case !b.cut:
		return nil
	case errors.Is(b.end, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return b.end
}

// wordAt returns at least 57 bits of a window, at the top.
func wordAt(window []byte, at int) uint64 {
	return binary.BigEndian.Uint64(window[at>>3:]) << (at & 7)
}

// take reads up to 32 bits.
func (b *bitReader) take(count int) uint32 {
	b.fill()
	word := wordAt(b.window, b.at)
	b.at += count
	return uint32(word >> (64 - count))
}
