package deflate

import (
	"encoding/binary"
	"math/bits"
)

// Literals and matches alternate at random, so a branch between them would take most of a decoder's time.
// It therefore takes steps that are all alike: look the next bits up, write some bytes of a token, and learn which table comes next.
// A literal takes one step, a match two, and a long code one more.

// A table is the steps for the next few bits.
type table struct{ start, mask uint16 }

// A step that takes no bits ends the block, rightly or wrongly.
type step struct {
	value     uint32 // to write, with the extra bits added
	next      table
	extraMask uint16
	extraAt   uint8 // the shift that brings the extra bits into place, from a byte higher
	bits      uint8 // of input
	size      uint8 // of value, in bytes
	endsBlock bool
	_         uint16 // a power of two is quicker to index
}

const (
	rootBits = 8
	// maxSteps leaves each code 670 steps beyond its root. Codes are sorted by length, so a further table has a step for each
	// of its symbols, unless it is the last or the length changes within it. Those take 128 steps at most, and 254 in all.
	maxSteps = 2048
	// stepsInAWord take at most 55 bits: two distances and a length.
	stepsInAWord = 3
)

var (
	literalTable  = table{0, 1<<rootBits - 1}
	distanceTable = table{1 << rootBits, 1<<rootBits - 1}
	// A match of 258 bytes has a symbol of its own. RFC 1951 forbids spelling it with the one before, and its token wouldn't tell
	// that it had been. So that symbol's extra bits have a table, which lacks its last step.
	longLengthTable = table{2 << rootBits, 31}
	// endTable follows the code that ends a block.
	endTable = table{longLengthTable.start + 32, 0}
)

// literalSteps and distanceSteps are each symbol's, if its code took no bits.
var literalSteps, distanceSteps = func() (literals [literalSymbols]step, distances [distanceSymbols]step) {
	for literal := range escape {
		literals[literal] = step{value: uint32(literal), size: 1, next: literalTable}
	}
	literals[escape] = step{value: escapedEscape, size: escapedSize, next: literalTable}
	literals[endOfBlock] = step{next: endTable}
	for i, r := range lengthRanges {
		literals[firstLength+i] = step{value: escape | uint32(r.base)<<8, extraMask: (1<<r.extra - 1) << 8, bits: r.extra, size: 2, next: distanceTable}
	}
	literals[literalSymbols-2] = step{next: longLengthTable}
	for i, r := range distanceRanges {
		distances[i] = step{value: uint32(r.base), extraMask: 1<<r.extra - 1, extraAt: 8, bits: r.extra, size: 2, next: literalTable}
	}
	return literals, distances
}()

// after returns the step for a code of so many bits.
func (s step) after(codeBits uint8) step {
	s.bits += codeBits
	s.extraAt += codeBits
	return s
}

// steps are the tables for one block.
type steps struct {
	all  [maxSteps]step
	used uint16
}

func (s *steps) reset(lengths *codeLengths) {
	if s.used == 0 {
		for extra := range longLengthTable.mask {
			length := lengthRanges[len(lengthRanges)-2].base + extra
			s.all[longLengthTable.start+extra] = step{value: escape | uint32(length)<<8, bits: 5, size: 2, next: distanceTable}
		}
		s.all[endTable.start].endsBlock = true
	}
	s.used = endTable.start + 1
	s.addCode(literalTable, lengths.literals[:], literalSteps[:])
	s.addCode(distanceTable, lengths.distances[:], distanceSteps[:])
}

// addCode fills a root table and those that it leads to. The lengths must be a prefix code's. Symbols past those of bySymbol get no step.
func (s *steps) addCode(root table, lengths []uint8, bySymbol []step) {
	var buffer [literalSymbols + 2]uint16
	symbols := inCodeOrder(buffer[:], lengths)
	stepOf := func(symbol uint16, codeBits uint8) step {
		if int(symbol) >= len(bySymbol) {
			return step{}
		}
		return bySymbol[symbol].after(codeBits)
	}
	var code uint16 // the next, in the high bits
	take := func(length uint8) (reversed uint16) {
		reversed, code = bits.Reverse16(code), code+1<<(16-length)
		return reversed
	}

	// Each longer length doubles the table, which repeats the steps of the shorter codes.
	first := s.all[root.start:][:root.mask+1]
	first[0] = step{}
	for length := uint8(1); length <= rootBits; length++ {
		copy(first[1<<(length-1):], first[:1<<(length-1)])
		for ; len(symbols) > 0 && lengths[symbols[0]] == length; symbols = symbols[1:] {
			first[take(length)] = stepOf(symbols[0], length)
		}
	}
	for len(symbols) > 0 {
		count := 0 // of the codes that begin as the next does
		for room := 1 << (16 - rootBits); room > 0 && count < len(symbols); count++ {
			room -= 1 << (16 - lengths[symbols[count]])
		}
		rest := s.all[s.used:][:1<<(lengths[symbols[count-1]]-rootBits)]
		clear(rest)
		first[bits.Reverse16(code)] = step{bits: rootBits, next: table{s.used, uint16(len(rest) - 1)}}
		for _, symbol := range symbols[:count] {
			length := lengths[symbol] - rootBits
			for at := int(take(lengths[symbol]) >> rootBits); at < len(rest); at += 1 << length {
				rest[at] = stepOf(symbol, length)
			}
		}
		symbols, s.used = symbols[count:], s.used+uint16(len(rest))
	}
}

// inCodeOrder returns the symbols that have a code, from the shortest.
func inCodeOrder(buffer []uint16, lengths []uint8) []uint16 {
	var next [maxCodeBits + 2]uint16
	for _, length := range lengths {
		next[length&15+1]++
	}
	unused := next[1]
	for length := 2; length <= maxCodeBits; length++ {
		next[length] += next[length-1]
	}
	for symbol, length := range lengths {
		buffer[next[length&15]] = uint16(symbol)
		next[length&15]++
	}
	return buffer[unused:len(lengths)]
}

// run takes steps from a table, until one takes no bits, or data or tokens have no room for another word's.
// It returns where it got to in each, the next table, and the step that stopped it, if any.
func (s *steps) run(data []byte, bit int, tokens []byte, end int, at table) (_, _ int, _ table, last *step) {
	start, mask := uint(at.start), uint(at.mask)
	for bit>>3+8 <= len(data) && end+stepsInAWord*escapedSize <= len(tokens) {
		word := binary.LittleEndian.Uint64(data[bit>>3:]) >> (bit & 7)
		for range stepsInAWord {
			e := &s.all[(start+uint(word)&mask)%maxSteps]
			if e.bits == 0 {
				return bit, end, table{}, e
			}
			binary.LittleEndian.PutUint32(tokens[end:end+4], e.value+uint32(word<<8>>(e.extraAt&63))&uint32(e.extraMask))
			word >>= e.bits & 63
			bit, end, start, mask = bit+int(e.bits), end+int(e.size), uint(e.next.start), uint(e.next.mask)
		}
	}
	return bit, end, table{uint16(start), uint16(mask)}, nil
}
