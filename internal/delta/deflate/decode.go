package deflate

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A Block is a stretch of a gzip file: a deflate block, or what lies between two
// deflate streams. Offsets in the file count bits.
type Block struct {
	Coding Coding // never ZlibCoded, which takes [File.Recipe] to find out
	// The head runs from Start to Body, and the coded tokens from there to End.
	Start, Body, End int
	// The block's tokens are File.Tokens[From:To].
	From, To int
}

// A File is a gzip file with its tokens. Its blocks cover it from the start.
type File struct {
	data   []byte
	Blocks []Block
	Tokens []byte
}

// Limits bound the memory and time that decoding takes.
type Limits struct{ Tokens, Blocks int }

// IsGzip reports whether data begins as a gzip member does.
func IsGzip(data []byte) bool { return bytes.HasPrefix(data, []byte{0x1f, 0x8b, 8}) }

// Parse decodes all the members of a gzip file. It checks no checksum. With an
// error, it returns the blocks before the fault too.
func Parse(data []byte, limits Limits) (*File, error) {
	f := &File{data: data, Tokens: make([]byte, 0, min(limits.Tokens, 2*len(data)))}
	d := &blockDecoder{bitReader: bitReader{data: data}, limit: limits.Tokens}
	const trailerSize = 8
	for member := 0; member == 0 || IsGzip(data[member:]); {
		size, ok := headerSize(data[member:])
		if !ok {
			return f, ErrMalformed
		}
		d.bit = 8 * (member + size)
		f.addFraming(d.bit)
		for last := false; !last; {
			if len(f.Blocks) >= limits.Blocks {
				return f, ErrTooLarge
			}
			block, tokens, err := d.decode(f.Tokens)
			if err != nil {
				return f, err
			}
			f.Blocks = append(f.Blocks, block)
			f.Tokens = tokens
			last = peek(data, block.Start)&1 == 1
		}
		d.align()
		member = min(d.bit/8+trailerSize, len(data))
	}
	f.addFraming(8 * len(data))
	return f, nil
}

// addFraming covers the file from its last block to a bit offset.
func (f *File) addFraming(end int) {
	start := 0
	if len(f.Blocks) > 0 {
		start = f.Blocks[len(f.Blocks)-1].End
	}
	f.Blocks = append(f.Blocks, Block{Framing, start, end, end, len(f.Tokens), len(f.Tokens)})
}

// headerSize measures the header of a gzip member (RFC 1952, section 2.3).
func headerSize(member []byte) (size int, ok bool) {
	const fixedSize = 10
	const hasChecksum, hasExtra, hasName, hasComment = 2, 4, 8, 16
	if !IsGzip(member) || len(member) < fixedSize+2 {
		return 0, false
	}
	flags := member[3]
	size = fixedSize
	if flags&hasExtra != 0 {
		size += 2 + int(binary.LittleEndian.Uint16(member[size:]))
	}
	for _, text := range []byte{hasName, hasComment} {
		if flags&text == 0 {
			continue
		}
		length := bytes.IndexByte(member[min(size, len(member)):], 0)
		if length < 0 {
			return 0, false
		}
		size += length + 1
	}
	if flags&hasChecksum != 0 {
		size += 2
	}
	return size, size <= len(member)
}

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
		switch symbol := entry.symbol(); {
		case symbol >= firstLength && symbol < literalSymbols:
			lengths := lengthRanges[symbol-firstLength]
			length := uint32(lengths.base) + uint32(word)&(1<<(lengths.extra&15)-1)
			word >>= lengths.extra & 15
			entry = d.distances.decode(word)
			if entry == 0 || entry.symbol() >= distanceSymbols {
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
