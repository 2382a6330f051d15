package zstd

import (
	"encoding/binary"
	"math/bits"
)

const (
	maxCodeBits = 11
	// A table's first byte is the size of its FSE-coded weights, or else from this on counts plain ones.
	plainWeights = 128
	maxWeightLog = 6
	// codesAtOnce fit the 56 bits that are read or written at a time.
	codesAtOnce = 5
	// jumpTableSize is the bytes that give the sizes of the first three streams of four.
	jumpTableSize = 6
)

// huffmanSize returns the size of a table's description from its first byte (section 4.2.1.1).
func huffmanSize(first byte) int {
	if first < plainWeights {
		return 1 + int(first)
	}
	return 1 + (int(first)-plainWeights+2)/2
}

// readWeights returns those of all the symbols but the last.
func readWeights(description []byte) (weights []uint8, _ error) {
	if len(description) == 0 || len(description) != huffmanSize(description[0]) {
		return nil, ErrMalformed
	}
	first, b := description[0], description[1:]
	if first >= plainWeights {
		for _, pair := range b {
			weights = append(weights, pair>>4, pair&15)
		}
		return weights[:first-plainWeights+1], nil
	}
	d, size, err := readDistribution(b, maxCodeBits+2, maxWeightLog)
	var r backReader
	if err != nil || !r.reset(b[size:]) {
		return nil, ErrMalformed
	}
	var t fseTable
	t.reset(&d)
	// Two states take turns, until one runs out of bits.
	now, other := t.states[r.read(t.log)], t.states[r.read(t.log)]
	for len(weights) < 254 {
		weights = append(weights, now.symbol)
		now, other = other, t.states[uint32(now.base)+r.read(now.bits)]
		if r.overrun() {
			return append(weights, now.symbol), nil
		}
	}
	return nil, ErrMalformed
}

// A huffmanTable decodes and encodes literals.
type huffmanTable struct {
	symbols [1 << maxCodeBits]struct{ symbol, bits uint8 } // by the next bits
	codes   [256]struct {
		code uint16
		bits uint8
	}
}

func (t *huffmanTable) reset(description []byte) error {
	weights, err := readWeights(description)
	if err != nil {
		return err
	}
	total := 0
	for _, weight := range weights {
		total += 1 << weight >> 1
	}
	longest := bits.Len(uint(total))
	rest := uint(1<<longest - total) // the last symbol's share
	if total == 0 || longest > maxCodeBits || bits.OnesCount(rest) != 1 {
		return ErrMalformed
	}
	weights = append(weights, uint8(bits.Len(rest)))
	clear(t.codes[:])
	next := 0
	for weight := 1; weight <= longest; weight++ {
		length := uint8(longest + 1 - weight)
		for symbol, w := range weights {
			if int(w) != weight {
				continue
			}
			t.codes[symbol].code, t.codes[symbol].bits = uint16(next>>(maxCodeBits-length)), length
			for range 1 << (maxCodeBits - length) {
				t.symbols[next].symbol, t.symbols[next].bits = uint8(symbol), length
				next++
			}
		}
	}
	return nil
}

// quarter returns the literals of one stream of four.
func quarter(literals []byte, i int) []byte {
	size := (len(literals) + 3) / 4
	return literals[min(i*size, len(literals)):min((i+1)*size, len(literals))]
}

// decode fills literals from one stream or four, which they must use up.
func (t *huffmanTable) decode(literals, body []byte, streams int, r *backReader) bool {
	if streams == 1 {
		return r.reset(body) && t.decodeStream(literals, r)
	}
	if len(body) < jumpTableSize {
		return false
	}
	rest := body[jumpTableSize:]
	for i := range streams {
		size := len(rest)
		if i < streams-1 {
			size = int(binary.LittleEndian.Uint16(body[2*i:]))
		}
		if size > len(rest) || !r.reset(rest[:size]) || !t.decodeStream(quarter(literals, i), r) {
			return false
		}
		rest = rest[size:]
	}
	return true
}

func (t *huffmanTable) decodeStream(literals []byte, r *backReader) bool {
	for len(literals) > 0 && !r.overrun() {
		bit := r.bit
		word := binary.LittleEndian.Uint64(r.data[bit>>3-7:]) << (8 - bit&7)
		some := literals[:min(codesAtOnce, len(literals))]
		for i := range some {
			entry := t.symbols[word>>(64-maxCodeBits)]
			some[i] = entry.symbol
			word <<= entry.bits & 63
			bit -= uint(entry.bits)
		}
		r.bit = bit
		literals = literals[len(some):]
	}
	return r.done()
}

// appendStreams undoes decode. It writes nothing for a literal that has no code.
func (t *huffmanTable) appendStreams(out, literals []byte, streams int) []byte {
	if streams == 1 {
		return t.appendStream(out, literals)
	}
	jumpTable := len(out)
	out = append(out, make([]byte, jumpTableSize)...)
	for i := range streams {
		start := len(out)
		out = t.appendStream(out, quarter(literals, i))
		if i < streams-1 {
			binary.LittleEndian.PutUint16(out[jumpTable+2*i:], uint16(len(out)-start))
		}
	}
	return out
}

func (t *huffmanTable) appendStream(out, literals []byte) []byte {
	w := newBitWriter(out, len(literals)*maxCodeBits/8)
	for i := len(literals) - 1; i >= 0; {
		var word uint64
		var count uint8
		for stop := max(i-codesAtOnce, -1); i > stop; i-- {
			c := t.codes[literals[i]]
			word |= uint64(c.code) << (count & 63)
			count += c.bits
		}
		w.pending |= word << (w.count & 63)
		w.count += count
		w.flush()
	}
	return w.finish()
}
