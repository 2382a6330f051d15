package indexfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	lz4Magic    = "\x04\x22\x4d\x18"
	lz4MaxBlock = 4 << 20
	lz4Window   = 64 << 10
)

// A frame's flags.
const (
	lz4HasDictionary = 1 << 0
	lz4HasSum        = 1 << 2
	lz4HasSize       = 1 << 3
	lz4HasBlockSums  = 1 << 4
)

var errLZ4 = errors.New("its lz4 data is damaged")

// An lz4Reader decodes frames.
type lz4Reader struct {
	in      *bufio.Reader
	err     error
	inFrame bool
	flags   byte
	packed  []byte
	text    []byte // the window, and then the last block
	read    int    // in text
	sum     xxh32  // of the frame's text so far
}

func (r *lz4Reader) Read(p []byte) (int, error) {
	for r.read == len(r.text) && r.err == nil {
		if r.inFrame {
			r.readBlock()
		} else {
			r.beginFrame()
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.text[r.read:])
	r.read += n
	return n, nil
}

// take returns bytes that last until the next call.
func (r *lz4Reader) take(count int) []byte {
	r.packed = slices.Grow(r.packed[:0], count)[:count]
	if r.err == nil {
		_, r.err = io.ReadFull(r.in, r.packed)
		r.err = cutOff(r.err)
	}
	return r.packed
}

func sumOf(text []byte) uint32 {
	var sum xxh32
	sum.write(text)
	return sum.sum()
}

// expect reads a checksum if a flag is set.
func (r *lz4Reader) expect(flag byte, sum uint32) {
	if r.flags&flag != 0 && binary.LittleEndian.Uint32(r.take(4)) != sum && r.err == nil {
		r.err = errLZ4
	}
}

func (r *lz4Reader) beginFrame() {
	if _, r.err = r.in.Peek(1); r.err != nil {
		return
	}
	header := slices.Clone(r.take(len(lz4Magic) + 2))
	if r.inFrame, r.flags, r.sum = true, header[len(lz4Magic)], (xxh32{}); r.flags&lz4HasSize != 0 {
		header = append(header, r.take(8)...)
	}
	isSound := r.take(1)[0] == byte(sumOf(header[len(lz4Magic):])>>8)
	if r.err == nil && (string(header[:len(lz4Magic)]) != lz4Magic || r.flags&lz4HasDictionary != 0 || !isSound) {
		r.err = errLZ4
	}
}

func (r *lz4Reader) readBlock() {
	const stored = 1 << 31
	size := binary.LittleEndian.Uint32(r.take(4))
	r.text = append(r.text[:0], r.text[max(len(r.text)-lz4Window, 0):]...)
	r.read = len(r.text)
	switch {
	case r.err != nil:
		return
	case size == 0:
		r.expect(lz4HasSum, r.sum.sum())
		r.inFrame = false
		return
	case size&^stored > lz4MaxBlock:
		r.err = errLZ4
	case size&stored != 0:
		r.text = append(r.text, r.take(int(size&^stored))...)
	default:
		if packed := r.take(int(size)); r.err == nil {
			r.text, r.err = appendLZ4(r.text, packed)
		}
	}
	r.sum.write(r.text[r.read:])
	if r.flags&lz4HasBlockSums != 0 {
		r.expect(lz4HasBlockSums, sumOf(r.packed))
	}
}

// appendLZ4 decodes a block, in which literals and matches take turns.
func appendLZ4(text, packed []byte) ([]byte, error) {
	length := func(n byte) int {
		sum := int(n)
		for more := n == 15; more && len(packed) > 0; packed = packed[1:] {
			sum, more = sum+int(packed[0]), packed[0] == 255
		}
		return sum
	}
	for limit := len(text) + lz4MaxBlock; len(packed) > 0; {
		token := packed[0]
		packed = packed[1:]
		literals := length(token >> 4)
		if literals == len(packed) {
			return append(text, packed...), nil
		}
		if literals+2 > len(packed) {
			break
		}
		text = append(text, packed[:literals]...)
		from := len(text) - int(binary.LittleEndian.Uint16(packed[literals:]))
		packed = packed[literals+2:]
		end := len(text) + 4 + length(token&15)
		if from < 0 || from == len(text) || end > limit {
			break
		}
		for len(text) < end {
			text = append(text, text[from:min(len(text), from+end-len(text))]...)
		}
	}
	return text, errLZ4
}
