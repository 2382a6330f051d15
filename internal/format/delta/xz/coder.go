package xz

import "math/bits"

// A chance is that of a bit being 0, less a half, in 2048ths. So its zero value is even odds.
type chance int16

const (
	chanceBits = 11
	even       = 1 << (chanceBits - 1)
	adaptation = 5
	minRange   = 1 << 24
)

// A coder is LZMA's range coder, in either direction. Each method takes a value and returns it.
// A decoder ignores what it is given, so one description of a format serves to write it and to read it.
type coder struct {
	decoding bool
	span     uint32
	data     []byte

	// A decoder reads zeros past the end of data.
	code uint32
	read int

	// An encoder's data has every byte so far, to which low may still carry.
	low uint64
}

func newEncoder(buffer []byte) coder { return coder{span: 1<<32 - 1, data: append(buffer[:0], 0)} }

func newDecoder(data []byte) coder {
	c := coder{decoding: true, data: data, read: 1}
	for range 4 {
		c.shift()
	}
	c.span = 1<<32 - 1
	return c
}

// flush returns all that was encoded.
func (c *coder) flush() []byte {
	for range 4 {
		c.shift()
	}
	return c.data
}

func (c *coder) overran() bool { return c.read > len(c.data) }

func (c *coder) shift() {
	c.span <<= 8
	if c.decoding {
		c.code <<= 8
		if c.read < len(c.data) {
			c.code |= uint32(c.data[c.read])
		}
		c.read++
		return
	}
	for i, carry := len(c.data)-1, c.low>>32 != 0; carry; i-- {
		c.data[i]++
		carry = c.data[i] == 0
	}
	c.data = append(c.data, byte(c.low>>24))
	c.low = c.low & (minRange - 1) << 8
}

// bit takes no branch on the bit, which a processor couldn't predict.
func (c *coder) bit(p *chance, bit uint32) uint32 {
	odds := uint32(*p + even)
	bound := (c.span >> chanceBits) * odds
	if c.decoding {
		bit = uint32((uint64(bound) - 1 - uint64(c.code)) >> 63)
	}
	one := -bit
	c.code -= bound & one
	c.low += uint64(bound & one)
	c.span = bound&^one | (c.span-bound)&one
	*p += chance((2*even-odds)>>adaptation&^one - odds>>adaptation&one)
	if c.span < minRange {
		c.shift()
	}
	return bit
}

func (c *coder) flag(p *chance, set bool) bool { return c.bit(p, bitOf(set)) == 1 }

func bitOf(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// plain codes so many bits at even odds, highest first.
func (c *coder) plain(count int, value uint32) (coded uint32) {
	for i := count - 1; i >= 0; i-- {
		c.span >>= 1
		bit := value >> i & 1
		if c.decoding {
			bit = bitOf(c.code >= c.span)
		}
		c.code -= c.span & -bit
		c.low += uint64(c.span & -bit)
		coded = coded<<1 | bit
		if c.span < minRange {
			c.shift()
		}
	}
	return coded
}

// tree codes a value below len(chances), which is a power of two, highest bit first.
func (c *coder) tree(chances []chance, value uint32) uint32 {
	node := uint32(1)
	for i := bits.Len(uint(len(chances))) - 2; i >= 0; i-- {
		node = node<<1 | c.bit(&chances[node], value>>(i&31)&1)
	}
	return node - uint32(len(chances))
}

// reversedTree encodes so many bits, lowest first.
func (c *coder) reversedTree(chances []chance, count int, value uint32) {
	node := uint32(1)
	for i := range count {
		node = node<<1 | c.bit(&chances[node], value>>i&1)
	}
}
