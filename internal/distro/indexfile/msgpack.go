package indexfile

import (
	"bufio"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"slices"
)

// A packKind is a type of MessagePack.
type packKind uint8

const (
	packOther packKind = iota // whose bytes mean nothing here
	packNumber
	packText
	packBytes
	packArray
	packMap
)

// packHeads has, from 0xc0 on, each first byte's kind, the width of the number that follows it, and how many bytes are added to that.
var packHeads = [0x20]struct {
	kind        packKind
	width, more uint8
}{
	0x04: {packBytes, 1, 0}, {packBytes, 2, 0}, {packBytes, 4, 0},
	0x07: {packOther, 1, 1}, {packOther, 2, 1}, {packOther, 4, 1}, // extensions
	0x0a: {packOther, 0, 4}, {packOther, 0, 8}, // floats
	0x0c: {packNumber, 1, 0}, {packNumber, 2, 0}, {packNumber, 4, 0}, {packNumber, 8, 0},
	0x10: {packNumber, 1, 0}, {packNumber, 2, 0}, {packNumber, 4, 0}, {packNumber, 8, 0}, // signed, which no size here is
	0x14: {packOther, 0, 2}, {packOther, 0, 3}, {packOther, 0, 5}, {packOther, 0, 9}, {packOther, 0, 17}, // extensions
	0x19: {packText, 1, 0}, {packText, 2, 0}, {packText, 4, 0},
	0x1c: {packArray, 2, 0}, {packArray, 4, 0}, {packMap, 2, 0}, {packMap, 4, 0},
}

// A packReader walks through MessagePack. After an error it reads nothing.
type packReader struct {
	in   *bufio.Reader
	err  error
	text []byte // the last one read
}

func (r *packReader) byte() (b byte) {
	if r.err == nil {
		b, r.err = r.in.ReadByte()
	}
	return b
}

// head begins a value. The number is the value itself, or counts its bytes, items or members.
func (r *packReader) head() (_ packKind, number uint64) {
	switch b := r.byte(); {
	case b < 0x80:
		return packNumber, uint64(b)
	case b < 0x90:
		return packMap, uint64(b & 0x0f)
	case b < 0xa0:
		return packArray, uint64(b & 0x0f)
	case b < 0xc0:
		return packText, uint64(b & 0x1f)
	case b < 0xe0:
		h := packHeads[b-0xc0]
		for range h.width {
			number = number<<8 | uint64(r.byte())
		}
		return h.kind, number + uint64(h.more)
	}
	return packOther, 0 // a negative number
}

func (r *packReader) skip() { r.skipRest(r.head()) }

// skipRest passes over a value whose head has been read.
func (r *packReader) skipRest(kind packKind, number uint64) {
	for values := uint64(1); r.err == nil; kind, number = r.head() {
		switch kind {
		case packNumber:
		case packArray:
			values += number
		case packMap:
			values += 2 * number
		default:
			_, r.err = r.in.Discard(int(min(number, math.MaxInt32)))
		}
		if values--; values == 0 {
			return
		}
	}
}

// members calls readValue with each name of a map, which lasts until the next text is read. It skips any other value.
func (r *packReader) members(readValue func(name []byte)) (isMap bool) {
	kind, count := r.head()
	if kind != packMap {
		r.skipRest(kind, count)
		return false
	}
	for ; count > 0 && r.err == nil; count-- {
		if name := r.string(); r.err == nil {
			readValue(name)
		}
	}
	return true
}

// string returns nothing for a value that is none.
func (r *packReader) string() []byte { return r.textRest(r.head()) }

func (r *packReader) textRest(kind packKind, length uint64) []byte {
	switch {
	case kind != packText && kind != packBytes:
		r.skipRest(kind, length)
	case r.err != nil:
	case length > bufferSize:
		r.err = errors.New("it has a name of over 64 KiB")
	default:
		r.text = slices.Grow(r.text[:0], int(length))[:length]
		_, r.err = io.ReadFull(r.in, r.text)
		return r.text
	}
	return nil
}

// size returns [UnknownSize] for a value that is none.
func (r *packReader) size() int64 {
	kind, number := r.head()
	if r.skipRest(kind, number); kind != packNumber || number > math.MaxInt64 {
		return UnknownSize
	}
	return int64(number)
}

// appendSum adds a hash in hex. Writers give it in hex, as bytes, or as an array of them.
func (r *packReader) appendSum(to []byte) []byte {
	switch kind, length := r.head(); {
	case kind == packBytes:
		return hex.AppendEncode(to, r.textRest(kind, length))
	case kind == packArray && length <= uint64(SHA512.hexLength()):
		for range length {
			to = hex.AppendEncode(to, []byte{byte(r.size())})
		}
		return to
	default:
		return append(to, r.textRest(kind, length)...)
	}
}

// end returns the first error, or one for what follows the value.
func (r *packReader) end() error {
	if errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
		return ErrCutOff
	}
	if r.byte(); r.err == nil {
		return errors.New("it is damaged after its end")
	} else if !errors.Is(r.err, io.EOF) {
		return r.err
	}
	return nil
}
