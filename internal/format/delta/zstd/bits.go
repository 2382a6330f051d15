package zstd

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// padding is the zeros before a stream, so that a reader needs to look for the
// end only once for each sequence.
const padding = 16

// A backReader reads a coded stream, which runs from its last byte to its first.
type backReader struct {
	data []byte // with padding on both sides
	bit  uint   // all below it are unread
}

// reset fails unless the last byte has the set bit that marks where the stream begins.
func (r *backReader) reset(stream []byte) bool {
	if len(stream) == 0 || stream[len(stream)-1] == 0 {
		return false
	}
	var zeros [padding]byte
	r.data = append(append(append(r.data[:0], zeros[:]...), stream...), zeros[:]...)
	r.bit = uint(8*(padding+len(stream)-1) + bits.Len8(stream[len(stream)-1]) - 1)
	return true
}

// read takes up to 32 bits.
func (r *backReader) read(count uint8) uint32 {
	r.bit -= uint(count)
	return low(wordAt(r.data, r.bit), count)
}

// wordAt returns at least 57 bits, from a bit offset up.
func wordAt(data []byte, bit uint) uint64 {
	return binary.LittleEndian.Uint64(data[bit>>3:]) >> (bit & 7)
}

func low(word uint64, count uint8) uint32 { return uint32(word & (1<<(count&63) - 1)) }

func (r *backReader) overrun() bool { return r.bit < 8*padding }
func (r *backReader) done() bool    { return r.bit == 8*padding }

// A bitWriter writes what a backReader reads, last bit first.
type bitWriter struct {
	out     []byte
	end     int
	pending uint64
	count   uint8 // of pending
}

// newBitWriter appends to out, and has room for so many bytes.
func newBitWriter(out []byte, room int) bitWriter {
	grown := slices.Grow(out, room+16)
	return bitWriter{out: grown[:cap(grown)], end: len(out)}
}

// add takes the low bits of value. No more than 56 may be added between flushes.
func (w *bitWriter) add(value uint32, count uint8) {
	w.pending |= uint64(value) & (1<<(count&63) - 1) << (w.count & 63)
	w.count += count
}

func (w *bitWriter) flush() {
	binary.LittleEndian.PutUint64(w.out[w.end:], w.pending)
	w.end += int(w.count >> 3)
	w.pending >>= w.count & 56
	w.count &= 7
}

// finish marks where reading begins.
func (w *bitWriter) finish() []byte {
	w.flush()
	w.add(1, 1)
	w.out[w.end] = byte(w.pending)
	return w.out[:w.end+1]
}

// littleEndian reads up to eight bytes, with zeros for those that b lacks.
func littleEndian(b []byte, size int) uint64 {
	var word [8]byte
	copy(word[:size], b)
	return binary.LittleEndian.Uint64(word[:])
}
