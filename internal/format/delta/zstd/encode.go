package zstd

import (
	"math/bits"
	"slices"
)

// A Recipe is all that it takes to make a block again, besides its tokens and offsets.
type Recipe struct {
	// Framing says that Head is the whole of it.
	Framing bool
	// Head is otherwise the block less its literals, the sizes of their streams, and its sequences.
	Head []byte
	// Tables are those that it and the next blocks take over, if the recipes before don't give them.
	Tables Tables
}

// Encode makes blocks from their recipes and tokens, in dst's memory. It stops once they are over limit bytes.
func Encode(dst []byte, recipes []Recipe, s Stream, limit int) ([]byte, error) {
	out := dst[:0]
	c := new(coder)
	var tables Tables
	for _, r := range recipes {
		if len(out) > limit {
			return nil, ErrTooLarge
		}
		if r.Framing {
			out = append(out, r.Head...)
			continue
		}
		if r.Tables != (Tables{}) {
			tables = r.Tables
		}
		h, err := readHead(r.Head, tables, true)
		if err != nil {
			return nil, err
		}
		if err := c.build(h); err != nil {
			return nil, err
		}
		if !c.take(h, &s) {
			return nil, ErrMalformed
		}
		out, tables = c.appendBlock(out, h), h.tables
	}
	return out, nil
}

// take moves a block's share of a stream into c.literals and c.sequences.
func (c *coder) take(h *head, s *Stream) bool {
	if h.matches > len(s.Offsets) {
		return false
	}
	literals, sequences := c.literals[:0], c.sequences[:0]
	i := 0
	for len(sequences) < h.matches || len(literals) < h.literals {
		some, length, next := splitToken(s.Tokens, i)
		if next == 0 || len(literals)+len(some) > h.literals || (length > 0) != (len(sequences) < h.matches) {
			return false
		}
		literals = appendShort(literals, some)
		if length > 0 {
			sequences = append(sequences, sequence{uint32(len(some)), length, s.Offsets[len(sequences)]})
		}
		i = next
	}
	c.literals, c.sequences = literals, sequences
	s.Tokens, s.Offsets = s.Tokens[i:], s.Offsets[h.matches:]
	return true
}

func (c *coder) appendBlock(out []byte, h *head) []byte {
	out = append(out, h.before...)
	if h.literalsType == typeRaw {
		out = append(out, c.literals...)
	}
	if h.streams > 0 {
		out = c.huffman.appendStreams(out, c.literals, h.streams)
	}
	out = append(out, h.after...)
	if h.matches > 0 {
		out = c.appendSequences(out)
	}
	return out
}

// appendSequences undoes decodeSequences. Those that the tables have no symbols for come out as noise.
func (c *coder) appendSequences(out []byte) []byte {
	const mostBytes = 12 // 31 extra bits for the offset, 16 each for the others, and 29 for the states
	w := newBitWriter(out, mostBytes*len(c.sequences))
	counts, offsets, lengths := &c.fse[countTable], &c.fse[offsetTable], &c.fse[lengthTable]
	var countAt, offsetAt, lengthAt uint32
	for i, q := range slices.Backward(c.sequences) {
		count, offset, length := countCode.symbol(q.count), uint8(bits.Len32(q.offset>>1)), lengthCode.symbol(q.length)
		if i == len(c.sequences)-1 {
			countAt, offsetAt, lengthAt = counts.lastState(count), offsets.lastState(offset), lengths.lastState(length)
		} else {
			offsetAt = w.addState(offsets, offsetAt, offset)
			lengthAt = w.addState(lengths, lengthAt, length)
			countAt = w.addState(counts, countAt, count)
		}
		w.add(q.count-countCode.bases[count%maxSymbols], countCode.extra[count%maxSymbols])
		w.flush()
		w.add(q.length-lengthCode.bases[length%maxSymbols], lengthCode.extra[length%maxSymbols])
		w.add(q.offset, offset)
		w.flush()
	}
	w.add(lengthAt, lengths.log)
	w.add(offsetAt, offsets.log)
	w.add(countAt, counts.log)
	return w.finish()
}

// addState writes what leads to next from a state that gives symbol, and returns that state.
func (w *bitWriter) addState(t *fseTable, next uint32, symbol uint8) uint32 {
	state, count := t.before(next, symbol)
	w.add(next, count)
	return state
}
