package deflate

import (
	"encoding/binary"
	"slices"
)

// Limits bound the memory and time that decoding takes.
type Limits struct{ Tokens, Blocks int }

// A Run is consecutive deflate blocks, from a bit offset.
type Run struct{ Start, Blocks int }

// AppendTokens decodes runs of blocks, wherever in data they lie. Unlike
// inflating, that needs nothing of what comes before them.
func AppendTokens(tokens, data []byte, runs []Run, limits Limits) (_ []byte, err error) {
	d := &blockDecoder{bitReader: bitReader{data: data}, limit: limits.Tokens}
	for _, run := range runs {
		if run.Blocks > limits.Blocks {
			return nil, ErrTooLarge
		}
		limits.Blocks -= run.Blocks
		d.bit = run.Start
		for range run.Blocks {
			if _, tokens, err = d.decode(tokens); err != nil {
				return nil, err
			}
		}
	}
	return tokens, nil
}

type blockDecoder struct {
	bitReader
	limit               int // on the bytes of tokens
	literals, distances decoder
}

// decode reads the next block, and appends its tokens.
func (d *blockDecoder) decode(tokens []byte) (b Block, _ []byte, err error) {
	b.Start = d.bit
	b.From = len(tokens)
	if blockType := d.read(typeBits) >> 1; blockType == typeStored {
		d.align()
		size := d.read(16)
		if d.read(16) != size^0xffff {
			return b, nil, ErrMalformed
		}
		b.Coding = Stored
		b.Body = d.bit
		tokens, err = d.appendStored(tokens, size)
	} else {
		var lengths codeLengths
		if lengths, err = readLengths(&d.bitReader, blockType); err != nil {
			return b, nil, err
		}
		d.literals.reset(lengths.literals[:])
		d.distances.reset(lengths.distances[:])
		b.Coding = Coded
		b.Body = d.bit
		tokens, err = d.appendCoded(tokens)
	}
	if err == nil && len(tokens) > d.limit {
		err = ErrTooLarge
	}
	b.End = d.bit
	b.To = len(tokens)
	return b, tokens, err
}

func (d *blockDecoder) appendStored(tokens []byte, size int) ([]byte, error) {
	start := d.bit / 8
	d.bit += 8 * size
	if d.overrun() {
		return nil, ErrMalformed
	}
	for _, literal := range d.data[start : start+size] {
		if literal == escape {
			tokens = binary.LittleEndian.AppendUint32(tokens, escapedEscape)
		} else {
			tokens = append(tokens, literal)
		}
	}
	return tokens, nil
}

// appendCoded is where making and applying a patch spend most of their time.
func (d *blockDecoder) appendCoded(tokens []byte) ([]byte, error) {
	const (
		// A peek has room for this many bits of literals and then the longest token.
		spareBits = 57 - 48
		// A round appends no more than a literal for each spare bit, and one more token.
		roundBytes = spareBits + 1 + escapedSize
		// A match of 258 bytes has a symbol of its own. RFC 1951 forbids spelling it
		// with the one before, and its token wouldn't tell that it had been.
		longWay = (literalSymbols-2)<<8 | 255
	)
	data := d.data
	bit := d.bit
	for bit <= 8*len(data) {
		if cap(tokens)-len(tokens) < roundBytes {
			if len(tokens) > d.limit {
				return nil, ErrTooLarge
			}
			tokens = slices.Grow(tokens, roundBytes)
		}
		var word uint64
		if i := bit >> 3; i+8 <= len(data) { // peek is too long to be inlined
			word = binary.LittleEndian.Uint64(data[i:]) >> (bit & 7)
		} else {
			word = peekAtEnd(data, bit)
		}
		entry := d.literals.decode(word)
		for last := bit + spareBits; entry.symbol() < escape && entry != 0 && bit+entry.length() <= last; {
			tokens = append(tokens, byte(entry.symbol()))
			bit += entry.length()
			word >>= entry.length()
			entry = d.literals.decode(word)
		}
		bit += entry.length()
		word >>= entry.length()
		symbol := entry.symbol()
		switch {
		case symbol >= firstLength && symbol < literalSymbols:
			lengths := lengthRanges[symbol-firstLength]
			length := uint32(lengths.base) + uint32(word)&(1<<(lengths.extra&15)-1)
			word >>= lengths.extra & 15
			entry = d.distances.decode(word)
			if entry == 0 || entry.symbol() >= distanceSymbols || uint32(symbol)<<8|length == longWay {
				return nil, ErrMalformed
			}
			word >>= entry.length()
			distances := distanceRanges[entry.symbol()]
			distance := uint32(distances.base) + uint32(word)&(1<<(distances.extra&15)-1)
			bit += int(lengths.extra) + entry.length() + int(distances.extra)
			tokens = binary.LittleEndian.AppendUint32(tokens, escape|length<<8|distance<<16)
		case symbol < escape && entry != 0:
			tokens = append(tokens, byte(symbol))
		case symbol == escape:
			tokens = binary.LittleEndian.AppendUint32(tokens, escapedEscape)
		case symbol == endOfBlock && bit <= 8*len(data):
			d.bit = bit
			return tokens, nil
		default:
			return nil, ErrMalformed
		}
	}
	return nil, ErrMalformed
}
