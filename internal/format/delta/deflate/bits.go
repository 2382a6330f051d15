package deflate

import "encoding/binary"

// Bits is a string of bits in deflate's order, from the low end of each byte.
type Bits struct {
	Bytes []byte // just enough for Len
	Len   int
}

// peek returns at least 57 bits of data from a bit offset, with zeros past its end.
func peek(data []byte, bit int) uint64 {
	if i := bit >> 3; i+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[i:]) >> (bit & 7)
	}
	return peekAtEnd(data, bit)
}

func peekAtEnd(data []byte, bit int) uint64 {
	var word [8]byte
	copy(word[:], data[min(bit>>3, len(data)):])
	return binary.LittleEndian.Uint64(word[:]) >> (bit & 7)
}

// A bitReader reads zeros past the end of its data, so its user checks overrun.
type bitReader struct {
	data []byte
	bit  int
}

func (r *bitReader) read(count int) int {
	value := peek(r.data, r.bit) & (1<<count - 1)
	r.bit += count
	return int(value)
}

func (r *bitReader) align() { r.bit = (r.bit + 7) &^ 7 }

func (r *bitReader) overrun() bool { return r.bit > 8*len(r.data) }

type bitWriter struct {
	bytes   []byte
	pending uint64 // the bits that don't yet fill a byte
	count   int    // of pending
}

// write appends the low count bits of value, up to 56. The others must be zero.
func (w *bitWriter) write(value uint64, count int) {
	w.pending |= value << w.count
	for w.count += count; w.count >= 8; w.count -= 8 {
		w.bytes = append(w.bytes, byte(w.pending))
		w.pending >>= 8
	}
}

// copy appends the bits of data between two bit offsets.
func (w *bitWriter) copy(data []byte, from, to int) {
	for from < to {
		count := min(to-from, 56)
		w.write(peek(data, from)&(1<<count-1), count)
		from += count
	}
}

// finish returns all that was written, with zeros to fill the last byte.
func (w *bitWriter) finish() Bits {
	length := 8*len(w.bytes) + w.count
	w.write(0, -w.count&7)
	return Bits{w.bytes, length}
}

func cutBits(data []byte, from, to int) Bits {
	var w bitWriter
	w.copy(data, from, to)
	return w.finish()
}
