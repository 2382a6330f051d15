package deflate

import (
	"math/bits"
	"slices"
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

// tableBits covers the codes of all but the rarest symbols.
const tableBits = 10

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

// A decoder finds the symbol that some bits begin with.
type decoder struct {
	table [1 << tableBits]decoding
	// longer has a table for each first tableBits bits of a longer code, indexed
	// by the rest. where gives its position, counting from 1.
	longer [][1 << (maxCodeBits - tableBits)]decoding
	where  [1 << tableBits]uint16
}

func (d *decoder) reset(lengths []uint8) {
	*d = decoder{longer: d.longer[:0]}
	var codes [literalSymbols + 2]uint16
	assignCodes(codes[:], lengths)
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		entry := decoding(symbol<<4 | int(length))
		code := int(codes[symbol])
		table := d.table[:]
		if length > tableBits {
			table = d.longerTable(code % len(d.table))
			code >>= tableBits
			length -= tableBits
		}
		for ; code < len(table); code += 1 << length {
			table[code] = entry
		}
	}
}

func (d *decoder) longerTable(prefix int) []decoding {
	if d.where[prefix] == 0 {
		d.longer = slices.Grow(d.longer, 1)[:len(d.longer)+1]
		clear(d.longer[len(d.longer)-1][:])
		d.where[prefix] = uint16(len(d.longer))
	}
	return d.longer[d.where[prefix]-1][:]
}

func (d *decoder) decode(word uint64) decoding {
	prefix := word % (1 << tableBits)
	if entry := d.table[prefix]; entry != 0 || d.where[prefix] == 0 {
		return entry
	}
	return d.longer[d.where[prefix]-1][word>>tableBits%(1<<(maxCodeBits-tableBits))]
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
	var header decoder
	header.reset(headerLengths[:])

	lengths := make([]uint8, 0, 512)
	for len(lengths) < literals+distances {
		entry := header.decode(peek(r.data, r.bit))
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
