package deflate

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Coding says how a block's tokens follow its head.
type Coding uint8

const (
	// Framing is gzip's trailers and headers. It is all head.
	Framing Coding = iota
	// Stored tokens are all literals, and take a byte each.
	Stored
	// Coded tokens take the Huffman codes that the head gives.
	Coded
	// ZlibCoded tokens take the codes that zlib would choose for them. The head
	// is only the block's type, and the rest of it is worked out.
	ZlibCoded
)

// A Recipe is all that it takes to make a block again, besides its tokens.
type Recipe struct {
	Coding Coding
	Head   Bits
	Tokens int // in bytes
}

// Recipe returns the shortest recipe for one of the file's blocks.
func (f *File) Recipe(b Block) Recipe {
	r := Recipe{b.Coding, cutBits(f.data, b.Start, b.Body), b.To - b.From}
	if b.Coding != Coded {
		return r
	}
	blockType := cutBits(f.data, b.Start, b.Start+typeBits)
	var w bitWriter
	w.copy(blockType.Bytes, 0, typeBits)
	lengths := zlibLengths(f.Tokens[b.From:b.To])
	writeZlibHeader(&w, &lengths)
	if head := w.finish(); head.Len == r.Head.Len && bytes.Equal(head.Bytes, r.Head.Bytes) {
		return Recipe{ZlibCoded, blockType, r.Tokens}
	}
	return r
}

// Encode makes blocks from their recipes and tokens, in dst's memory. The first
// begins that many bits into a byte. Tokens take at most twice their bytes.
func Encode(dst []byte, firstBit int, recipes []Recipe, tokens []byte) ([]byte, error) {
	w := &bitWriter{bytes: dst[:0], count: firstBit & 7}
	for _, r := range recipes {
		if r.Tokens > len(tokens) {
			return nil, ErrMalformed
		}
		if err := w.writeBlock(r, tokens[:r.Tokens]); err != nil {
			return nil, err
		}
		tokens = tokens[r.Tokens:]
	}
	return w.finish().Bytes, nil
}

func (w *bitWriter) writeBlock(r Recipe, tokens []byte) error {
	w.copy(r.Head.Bytes, 0, r.Head.Len)
	switch r.Coding {
	case Framing:
	case Stored:
		for i := 0; i < len(tokens); i++ {
			w.write(uint64(tokens[i]), 8)
			if tokens[i] == escape {
				i += escapedSize - 1
			}
		}
	case Coded:
		head := &bitReader{data: r.Head.Bytes}
		lengths, err := readLengths(head, head.read(typeBits)>>1)
		if err != nil {
			return err
		}
		w.writeTokens(tokens, &lengths)
	case ZlibCoded:
		lengths := zlibLengths(tokens)
		writeZlibHeader(w, &lengths)
		w.writeTokens(tokens, &lengths)
	default:
		return ErrMalformed
	}
	return nil
}

// writeTokens writes tokens and the end of their block.
func (w *bitWriter) writeTokens(tokens []byte, lengths *codeLengths) {
	var literalCodes [len(lengths.literals)]uint16
	var distanceCodes [len(lengths.distances)]uint16
	assignCodes(literalCodes[:], lengths.literals[:])
	assignCodes(distanceCodes[:], lengths.distances[:])

	// Each first part's code with its extra bits, and each distance symbol's code.
	type code struct {
		bits         uint32
		count, total uint8 // of the code's bits, and with the extra ones
		base         uint16
	}
	var firsts [firstParts]code
	for first, s := range &spellings {
		count := lengths.literals[s.symbol]
		firsts[first] = code{bits: uint32(literalCodes[s.symbol]) | uint32(s.extra)<<count, total: count + s.extraBits}
	}
	var distances [distanceSymbols + 1]code
	distances[distanceSymbols].base = noDistance
	for symbol, r := range distanceRanges {
		count := lengths.distances[symbol]
		distances[symbol] = code{uint32(distanceCodes[symbol]), count, count + r.extra, r.base}
	}

	// This is bitWriter.write on local variables, storing a whole word each time.
	end := len(w.bytes)
	out := slices.Grow(w.bytes, 2*len(tokens)+16)
	out = out[:cap(out)]
	pending := w.pending
	count := uint(w.count)
	for i := 0; i < len(tokens); {
		first, distance, size := splitToken(tokenAt(tokens, i))
		i += size
		pending |= uint64(firsts[first].bits) << (count & 63)
		count += uint(firsts[first].total)
		d := &distances[distanceSymbol[distance]]
		pending |= (uint64(d.bits) | uint64(distance-d.base)<<(d.count&63)) << (count & 63)
		count += uint(d.total)
		binary.LittleEndian.PutUint64(out[end:], pending)
		end += int(count / 8)
		pending >>= count & 56
		count %= 8
	}
	*w = bitWriter{out[:end], pending, int(count)}
	w.write(uint64(literalCodes[endOfBlock]), int(lengths.literals[endOfBlock]))
}
