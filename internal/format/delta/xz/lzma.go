package xz

import "math/bits"

const maxLength = 273

// A form is how a token is spelled. The four from formRepeat on name one of the recent distances.
type form uint8

const (
	formLiteral form = iota
	formMatch
	formRepeat
	forms = formRepeat + 4
)

// A token is one step of LZMA. Only one that repeats the last distance may have a length of 1, as literals do.
type token struct {
	form     form
	value    byte // of a literal
	length   uint16
	distance uint32
}

func literal(value byte) token { return token{value: value, length: 1} }

// A history says which distances the next token may have.
type history struct {
	start, size int // of the dictionary
	recent      [4]uint32
}

// begin starts a chunk at a place in the text.
func (h *history) begin(c *chunk, place int) {
	if c.resetsDictionary() {
		h.start, h.size = place, c.dictionary
	}
	if c.resetsState() {
		h.recent = [4]uint32{1, 1, 1, 1}
	}
}

func (h *history) reaches(place int, distance uint32) bool {
	return distance > 0 && uint64(distance) <= uint64(min(place-h.start, h.size))
}

// allows reports whether a token may come at a place in a chunk that ends at end.
func (h *history) allows(t token, place, end int) bool {
	return t.form == formLiteral || h.reaches(place, t.distance) && place+int(t.length) <= end
}

func (h *history) add(t token) {
	if t.form == formLiteral {
		return
	}
	i := len(h.recent) - 1
	if t.form >= formRepeat {
		i = int(t.form - formRepeat)
	}
	for ; i > 0; i-- {
		h.recent[i] = h.recent[i-1]
	}
	h.recent[0] = t.distance
}

// The states below afterMatch follow a literal.
const (
	states     = 12
	afterMatch = 7
	phases     = 16
)

// lzma is the state of LZMA's coding of tokens, which lasts from chunk to chunk.
type lzma struct {
	history
	contextBits          int
	literalMask, posMask int
	lzmaState
}

type lzmaState struct {
	state                           int
	isMatch, isLong                 [states][phases]chance
	isRepeat, pastFirst, pastSecond [states]chance
	pastThird                       [states]chance
	matchLengths, repeatLengths     lengths
	slots                           [4][64]chance
	lowBits                         [128]chance
	lastBits                        [16]chance
	literals                        [16][0x300]chance
}

type lengths struct {
	pastShort, pastMiddle chance
	short, middle         [phases][8]chance
	long                  [256]chance
}

// validProperties reports whether a byte gives lc, lp and pb within LZMA2's limits.
func validProperties(b byte) bool { return b < 9*5*5 && b%9+b/9%5 <= 4 }

func (z *lzma) begin(c *chunk, place int) {
	z.history.begin(c, place)
	if c.hasProperties() {
		z.contextBits, z.literalMask, z.posMask = int(c.properties%9), 1<<(c.properties/9%5)-1, 1<<(c.properties/45)-1
	}
	if c.resetsState() {
		z.lzmaState = lzmaState{}
	}
}

// stateAfter returns the state that a token leads to.
func stateAfter(state int, t token) int {
	next := "\x08\x08\x08\x08\x08\x08\x08\x0b\x0b\x0b\x0b\x0b"
	switch {
	case t.form == formLiteral:
		next = "\x00\x00\x00\x00\x01\x02\x03\x04\x05\x06\x04\x05"
	case t.form == formMatch:
		next = "\x07\x07\x07\x07\x07\x07\x07\x0a\x0a\x0a\x0a\x0a"
	case t.length == 1:
		next = "\x09\x09\x09\x09\x09\x09\x09\x0b\x0b\x0b\x0b\x0b"
	}
	return int(next[state])
}

// literalChances takes a place in the dictionary, and the byte before it.
func (z *lzma) literalChances(place int, previous byte) *[0x300]chance {
	return &z.literals[(place&z.literalMask<<8|int(previous))>>((8-z.contextBits)&15)]
}

// encode writes the token at the end of a text. The caller checks that the history allows it.
func (z *lzma) encode(c *coder, text *text, t token) {
	phase := (text.end() - z.start) & z.posMask
	state := z.state
	z.state = stateAfter(state, t)
	switch {
	case !c.flag(&z.isMatch[state][phase], t.form != formLiteral):
		z.encodeLiteral(c, text, state >= afterMatch, t.value)
	case !c.flag(&z.isRepeat[state], t.form != formMatch):
		z.matchLengths.encode(c, phase, t.length)
		z.encodeDistance(c, t.length, t.distance)
	case !c.flag(&z.pastFirst[state], t.form > formRepeat):
		if c.flag(&z.isLong[state][phase], t.length > 1) {
			z.repeatLengths.encode(c, phase, t.length)
		}
	default:
		if c.flag(&z.pastSecond[state], t.form > formRepeat+1) {
			c.flag(&z.pastThird[state], t.form > formRepeat+2)
		}
		z.repeatLengths.encode(c, phase, t.length)
	}
	if t.form >= formRepeat { // whatever distance a recipe gives it
		t.distance = z.recent[t.form-formRepeat]
	}
	z.add(t)
}

// encodeLiteral has the byte that a match just before would have given next as a context, while the bits agree.
func (z *lzma) encodeLiteral(c *coder, text *text, followsMatch bool, value byte) {
	var previous byte
	if text.end() > z.start {
		previous = text.back(1)
	}
	chances := z.literalChances(text.end()-z.start, previous)
	if !followsMatch {
		c.tree(chances[:0x100], uint32(value))
		return
	}
	other := uint32(text.back(z.recent[0]))
	node, agreeing := uint32(1), uint32(0x100)
	for i := 7; i >= 0; i-- {
		other <<= 1
		bit := c.bit(&chances[agreeing+other&agreeing+node], uint32(value)>>i&1)
		node = node<<1 | bit
		agreeing &^= other ^ bit<<8
	}
}

func (l *lengths) encode(c *coder, phase int, length uint16) {
	switch n := uint32(length); {
	case !c.flag(&l.pastShort, n >= 10):
		c.tree(l.short[phase][:], n-2)
	case !c.flag(&l.pastMiddle, n >= 18):
		c.tree(l.middle[phase][:], n-10)
	default:
		c.tree(l.long[:], n-18)
	}
}

// slotOf returns a number's size in bits and its second bit, as one number.
func slotOf(n uint32) uint32 {
	if n < 4 {
		return n
	}
	top := uint32(bits.Len32(n) - 1)
	return 2*top + n>>(top-1)&1
}

// slotRange returns the least number in a slot, and how many bits tell its numbers apart.
func slotRange(slot uint32) (least uint32, count int) {
	if slot < 4 {
		return slot, 0
	}
	count = int(slot/2 - 1)
	return (2 | slot&1) << count, count
}

func (z *lzma) encodeDistance(c *coder, length uint16, distance uint32) {
	n := distance - 1
	slot := c.tree(z.slots[min(length-2, 3)][:], slotOf(n))
	least, count := slotRange(slot)
	if slot < 14 {
		c.reversedTree(z.lowBits[least-slot:], count, n-least)
		return
	}
	c.plain(count-4, (n-least)>>4)
	c.reversedTree(z.lastBits[:], 4, n)
}
