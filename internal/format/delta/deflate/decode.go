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
	limit int // on the bytes of tokens
	steps steps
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
		d.steps.reset(&lengths)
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
	for at := literalTable; d.bit <= 8*len(d.data); {
		if len(tokens) > d.limit {
			return nil, ErrTooLarge
		}
		tokens = slices.Grow(tokens, stepsInAWord*escapedSize)
		data, skipped := d.data, 0
		if d.bit/8+8 > len(data) {
			var padded [8]byte
			copy(padded[:], data[d.bit/8:])
			data, skipped = padded[:], d.bit&^7
		}
		bit, end, next, last := d.steps.run(data, d.bit-skipped, tokens[:cap(tokens)], len(tokens), at)
		d.bit, tokens, at = skipped+bit, tokens[:end], next
		if last != nil && last.endsBlock && !d.overrun() {
			return tokens, nil
		} else if last != nil {
			break
		}
	}
	return nil, ErrMalformed
}
