package deflate

import (
	"math/bits"
)

// codeLengths gives a block's two Huffman codes, as the bits that each symbol
// takes. A symbol with none isn't used.
type codeLengths struct {
	literals  [literalSymbols + 2]uint8 // the fixed code has two symbols that never occur
	distances [distanceSymbols + 2]uint8
}

var fixedLengths = func() (c codeLengths) {
	for symbol := range c.literals {
		switch {
		case symbol < 144 || symbol >= 280:
			c.literals[symbol] = 8
		case symbol < endOfBlock:
			c.literals[symbol] = 9
		default:
			c.literals[symbol] = 7
		}
	}
	for symbol := range c.distances {
		c.distances[symbol] = 5
	}
	return c
}()

// assignCodes sets each symbol's canonical code, reversed, as it lies in the stream.
func assignCodes(codes []uint16, lengths []uint8) {
	var counts, next [maxCodeBits + 1]uint16
	for _, length := range lengths {
		counts[length]++
	}
	for length := 2; length <= maxCodeBits; length++ {
		next[length] = (next[length-1] + counts[length-1]) << 1
	}
	for symbol, length := range lengths {
		codes[symbol] = bits.Reverse16(next[length]) >> (16 - length)
		next[length]++
	}
}

// A decoding is a symbol above the four bits of its code's length. Zero is no symbol.
type decoding uint16

func (d decoding) symbol() int { return int(d >> 4) }
func (d decoding) length() int { return int(d & 15) }

// unused returns how many of the longest codes these lengths leave room for. It
// is negative if no prefix code can have them.
func unused(lengths []uint8) int {
	room := 1 << maxCodeBits
	for _, length := range lengths {
		if length > 0 {
			room -= 1 << (maxCodeBits - length)
		}
	}
	return room
}

// A headerDecoder has the symbol that each string of a header's bits begins with.
type headerDecoder [1 << maxHeaderBits]decoding

func newHeaderDecoder(lengths *[headerSymbols]uint8) (d headerDecoder) {
	var codes [headerSymbols]uint16
	assignCodes(codes[:], lengths[:])
	for symbol, length := range lengths {
		for code := int(codes[symbol]); length > 0 && code < len(d); code += 1 << length {
			d[code] = decoding(symbol<<4 | int(length))
		}
	}
	return d
}

// readLengths reads what follows the type of a block that is not stored.
func readLengths(r *bitReader, blockType int) (c codeLengths, err error) {
	if blockType == typeFixed {
		return fixedLengths, nil
	}
	if blockType != typeDynamic {
		return c, ErrMalformed
	}
	literals := firstLength + r.read(5)
	distances := 1 + r.read(5)
	var headerLengths [headerSymbols]uint8
	for _, symbol := range headerOrder[:4+r.read(4)] {
		headerLengths[symbol] = uint8(r.read(3))
	}
	if unused(headerLengths[:]) < 0 {
		return c, ErrMalformed
	}
	header := newHeaderDecoder(&headerLengths)

	lengths := make([]uint8, 0, 512)
	for len(lengths) < literals+distances {
		entry := header[peek(r.data, r.bit)%uint64(len(header))]
		r.bit += entry.length()
		length := uint8(0)
		times := 1
		symbol := entry.symbol()
		switch {
		case entry == 0, symbol == repeatPrevious && len(lengths) == 0:
			return c, ErrMalformed
		case symbol == repeatPrevious:
			length = lengths[len(lengths)-1]
			times = 3 + r.read(2)
		case symbol == repeatZero:
			times = 3 + r.read(3)
		case symbol == repeatZeroLong:
			times = 11 + r.read(7)
		default:
			length = uint8(symbol)
		}
		for range times {
			lengths = append(lengths, length)
		}
	}
	if len(lengths) > literals+distances || r.overrun() || unused(lengths[:literals]) < 0 || unused(lengths[literals:]) < 0 {
		return c, ErrMalformed
	}
	copy(c.literals[:], lengths[:literals])
	copy(c.distances[:], lengths[literals:])
	return c, nil
}
