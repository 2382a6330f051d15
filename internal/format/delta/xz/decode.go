package xz

// The origin unpacks each new index before it commits, so this file is written for speed. A decoder's state is
// passed by value, which keeps it in registers, and the bits of numbers take no branch, which a processor couldn't predict.

// An input holds a chunk's packed bytes. Any uint16 may index it.
type input [maxPacked]byte

// A decoder reads what [lzma.encode] wrote. It goes on past the end of its input, which its user must check.
type decoder struct{ span, code, read uint32 }

func (d decoder) fill(in *input) decoder {
	if d.span < minRange {
		return decoder{d.span << 8, d.code<<8 | uint32(in[uint16(d.read)]), d.read + 1}
	}
	return d
}

// bit decodes one with no branch. It returns 0 for a one, and -1 for a zero.
func (d decoder) bit(p *chance) (_ decoder, zero int) {
	bound := d.span >> chanceBits * uint32(int32(*p)+even)
	zero = int((int64(d.code) - int64(bound)) >> 63)
	d.span -= bound
	return decoder{d.span ^ (d.span^bound)&uint32(zero), d.code - bound&^uint32(zero), d.read}, zero
}

func (p *chance) adapt(zero int) {
	*p -= chance((int(*p) + even - zero&(2*even-1<<adaptation+1)) >> adaptation)
}

// flag decodes a bit on which the caller will branch anyway.
func (d decoder) flag(p *chance) (decoder, bool) {
	bound := d.span >> chanceBits * uint32(*p+even)
	if d.code < bound {
		*p += (even - *p) >> adaptation
		return decoder{bound, d.code, d.read}, false
	}
	*p -= (even + *p) >> adaptation
	return decoder{d.span - bound, d.code - bound, d.read}, true
}

// tree decodes a value below len(chances), which is a power of two, highest bit first.
func (d decoder) tree(in *input, chances []chance) (decoder, uint32) {
	node := uint(1)
	var zero int
	for node < uint(len(chances)) {
		d, zero = d.fill(in).bit(&chances[node])
		chances[node].adapt(zero)
		node = 2*node + 1 + uint(zero)
	}
	return d, uint32(node) - uint32(len(chances))
}

// reversedTree decodes so many bits, lowest first.
func (d decoder) reversedTree(in *input, chances []chance, count int) (_ decoder, value uint32) {
	node := uint32(1)
	var zero int
	for i := range count {
		d, zero = d.fill(in).bit(&chances[node])
		chances[node].adapt(zero)
		node, value = 2*node+1+uint32(zero), value|uint32(1+zero)<<(i&31)
	}
	return d, value
}

// plain decodes so many bits at even odds, highest first.
func (d decoder) plain(in *input, count int) (_ decoder, value uint32) {
	for range count {
		d = d.fill(in)
		d.span >>= 1
		zero := uint32((uint64(d.code) - uint64(d.span)) >> 32)
		d.code -= d.span &^ zero
		value = 2*value + 1 + zero
	}
	return d, value
}

// literalAfterMatch is the reverse of that part of [lzma.encodeLiteral].
func (d decoder) literalAfterMatch(in *input, chances *[0x300]chance, other uint32) (decoder, uint32) {
	node, agreeing := uint32(1), uint32(0x100)
	var zero int
	for node < 0x100 {
		other <<= 1
		p := &chances[agreeing+other&agreeing+node]
		d, zero = d.fill(in).bit(p)
		p.adapt(zero)
		node, agreeing = 2*node+1+uint32(zero), agreeing&(other^uint32(zero))
	}
	return d, node
}

func (d decoder) length(in *input, l *lengths, phase int) (_ decoder, length uint32) {
	var past bool
	if d, past = d.fill(in).flag(&l.pastShort); !past {
		d, length = d.tree(in, l.short[phase][:])
		return d, 2 + length
	}
	if d, past = d.fill(in).flag(&l.pastMiddle); !past {
		d, length = d.tree(in, l.middle[phase][:])
		return d, 10 + length
	}
	d, length = d.tree(in, l.long[:])
	return d, 18 + length
}

func (d decoder) distance(in *input, z *lzma, length uint32) (decoder, uint32) {
	var slot, high, low uint32
	d, slot = d.tree(in, z.slots[min(length-2, 3)][:])
	least, count := slotRange(slot)
	if slot < 14 {
		d, low = d.reversedTree(in, z.lowBits[least-slot:], count)
		return d, 1 + least + low
	}
	d, high = d.plain(in, count-4)
	d, low = d.reversedTree(in, z.lastBits[:], 4)
	return d, 1 + least + high<<4 + low
}

// repeat decodes which of the recent distances a match has, and how long it is.
func (d decoder) repeat(in *input, z *lzma, phase int) (_ decoder, which form, length uint32) {
	var set bool
	if d, set = d.fill(in).flag(&z.pastFirst[z.state]); !set {
		if d, set = d.fill(in).flag(&z.isLong[z.state][phase]); !set {
			return d, 0, 1
		}
	} else if d, set = d.fill(in).flag(&z.pastSecond[z.state]); !set {
		which = 1
	} else {
		d, set = d.fill(in).flag(&z.pastThird[z.state])
		which = 2 + form(bitOf(set))
	}
	d, length = d.length(in, &z.repeatLengths, phase)
	return d, which, length
}

// decode adds a packed chunk's text, for which there must be room, and its tokens unless those are nil.
func (z *lzma) decode(in *input, packed int, text *text, size int, tokens *[]token) error {
	d := decoder{span: 1<<32 - 1, code: uint32(in[1])<<24 | uint32(in[2])<<16 | uint32(in[3])<<8 | uint32(in[4]), read: 5}
	at, start := len(text.bytes), z.start-text.start
	out := text.bytes[:at+size]
	for at < len(out) {
		var t token
		var set bool
		var value uint32
		phase := (at - start) & z.posMask
		if d, set = d.fill(in).flag(&z.isMatch[z.state][phase]); !set {
			var previous byte
			if at > start {
				previous = out[at-1]
			}
			if chances := z.literalChances(at-start, previous); z.state < afterMatch {
				d, value = d.tree(in, chances[:0x100])
			} else {
				d, value = d.literalAfterMatch(in, chances, uint32(out[at-int(z.recent[0])]))
			}
			out[at] = byte(value)
			at++
			z.state = stateAfter(z.state, literal(0))
			if tokens != nil {
				*tokens = append(*tokens, literal(byte(value)))
			}
			continue
		}
		if d, set = d.fill(in).flag(&z.isRepeat[z.state]); set {
			d, t.form, value = d.repeat(in, z, phase)
			t = token{form: formRepeat + t.form, length: uint16(value), distance: z.recent[t.form]}
		} else {
			d, value = d.length(in, &z.matchLengths, phase)
			t = token{form: formMatch, length: uint16(value)}
			d, t.distance = d.distance(in, z, value)
		}
		if !z.allows(t, text.start+at, text.start+len(out)) {
			return unfit("an xz chunk has a match that is out of range")
		}
		z.state = stateAfter(z.state, t)
		z.add(t)
		at = repeatBytes(out, at, t)
		if tokens != nil {
			*tokens = append(*tokens, t)
		}
	}
	if d = d.fill(in); int(d.read) != packed || d.code != 0 || in[0] != 0 {
		return unfit("an xz chunk doesn't end as the range coder would end it")
	}
	text.bytes = out
	return nil
}
