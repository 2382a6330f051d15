package zstd

import (
	"encoding/binary"
	"slices"
)

// A Run is consecutive blocks, from an offset.
type Run struct {
	Start, Blocks int
	// Tables are those that it takes over from earlier blocks.
	Tables Tables
	// Place is where its text begins, counted from anywhere that is the same for all runs.
	Place uint32
}

// A Source is the tokens of some runs, end to end.
type Source struct {
	Stream
	matches []match
}

// Decode replaces the source with runs of blocks, wherever in data they lie.
func (s *Source) Decode(data []byte, runs []Run, limits Limits) error {
	s.reset()
	c := new(coder)
	for _, run := range runs {
		if run.Blocks > limits.Blocks || run.Start > len(data) {
			return ErrTooLarge
		}
		limits.Blocks -= run.Blocks
		from, rest, tables := len(s.Tokens), data[run.Start:], run.Tables
		for range run.Blocks {
			h, err := readHead(rest, tables, false)
			if err != nil {
				return err
			}
			if len(s.Tokens)+h.leastTokens() > limits.Tokens {
				return ErrTooLarge
			}
			if _, err := c.decode(h, &s.Stream); err != nil {
				return err
			}
			_, size, _ := blockHeader(rest)
			rest, tables = rest[size:], h.tables
		}
		s.matches = appendMatches(s.matches, s.Tokens, from, run.Place)
	}
	return nil
}

func (s *Source) reset() {
	s.Tokens, s.Offsets, s.matches = s.Tokens[:0], s.Offsets[:0], s.matches[:0]
}

// leastTokens is the least that a block's tokens take. They take at most twice that, and four bytes.
func (h *head) leastTokens() int { return h.literals + 2*h.matches }

// decode appends a block's tokens, and returns the size of its text. It accepts only what encode would make again.
func (c *coder) decode(h *head, s *Stream) (text uint32, _ error) {
	if err := c.build(h); err != nil {
		return 0, err
	}
	literals := h.literalsBody
	if h.literalsType != typeRaw {
		c.literals = slices.Grow(c.literals[:0], h.literals)[:h.literals]
		literals = c.literals
	}
	if h.literalsType == typeRepeatedByte {
		for i := range literals {
			literals[i] = h.before[len(h.before)-1]
		}
	}
	if h.streams > 0 && !c.huffman.decode(literals, h.literalsBody, h.streams, &c.reader) || !c.decodeSequences(h) {
		return 0, ErrMalformed
	}
	tokens, offsets := slices.Grow(s.Tokens, h.leastTokens()), slices.Grow(s.Offsets, h.matches)
	for _, q := range c.sequences {
		if int(q.count) > len(literals) || q.length > maxBlock {
			return 0, ErrMalformed
		}
		tokens = binary.AppendUvarint(tokens, uint64(q.count))
		tokens = appendShort(tokens, literals[:q.count])
		literals = literals[q.count:]
		tokens = binary.AppendUvarint(tokens, uint64(q.length-lengthBias))
		offsets = append(offsets, q.offset)
		text += q.length
	}
	if len(literals) > 0 {
		tokens = append(append(binary.AppendUvarint(tokens, uint64(len(literals))), literals...), 0)
	}
	s.Tokens, s.Offsets = tokens, offsets
	return text + uint32(h.literals), nil
}

// A sequence is a count of literals, and a match.
type sequence struct{ count, length, offset uint32 }

// decodeSequences sets c.sequences.
func (c *coder) decodeSequences(h *head) bool {
	c.sequences = slices.Grow(c.sequences[:0], h.matches)[:h.matches]
	if h.matches == 0 {
		return true
	}
	if !c.reader.reset(h.sequencesBody) {
		return false
	}
	r := &c.reader
	counts, offsets, lengths := &c.fse[countTable], &c.fse[offsetTable], &c.fse[lengthTable]
	countAt, offsetAt, lengthAt := r.read(counts.log), r.read(offsets.log), r.read(lengths.log)
	// This is backReader.read on local variables, with two loads for a sequence's six numbers.
	data, bit, sequences := r.data, r.bit, c.sequences
	for i := range sequences {
		if bit < 8*padding {
			return false
		}
		count, offset, length := counts.states[countAt%maxStates], offsets.states[offsetAt%maxStates], lengths.states[lengthAt%maxStates]
		countBits, lengthBits := countCode.extra[count.symbol%maxSymbols], lengthCode.extra[length.symbol%maxSymbols]
		bit -= uint(offset.symbol + lengthBits)
		word := wordAt(data, bit)
		q := &sequences[i]
		q.length = lengthCode.bases[length.symbol%maxSymbols] + low(word, lengthBits)
		q.offset = 1<<(offset.symbol&31) | low(word>>(lengthBits&63), offset.symbol)
		q.count = countCode.bases[count.symbol%maxSymbols]
		if i == len(sequences)-1 {
			r.bit = bit
			q.count += r.read(countBits)
			break
		}
		bit -= uint(countBits + count.bits + length.bits + offset.bits)
		word = wordAt(data, bit)
		offsetAt, word = uint32(offset.base)+low(word, offset.bits), word>>(offset.bits&63)
		lengthAt, word = uint32(length.base)+low(word, length.bits), word>>(length.bits&63)
		countAt, word = uint32(count.base)+low(word, count.bits), word>>(count.bits&63)
		q.count += low(word, countBits)
	}
	return r.done() && counts.isLast(countAt) && offsets.isLast(offsetAt) && lengths.isLast(lengthAt)
}

func (t *fseTable) isLast(state uint32) bool {
	return t.lastState(t.states[state].symbol) == state+1<<t.log
}
