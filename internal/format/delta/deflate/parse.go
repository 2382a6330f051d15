package deflate

import (
	"bytes"
	"encoding/binary"
)

const (
	// searchReach is how many bytes [ParsePiece] looks through for a block.
	searchReach = 256 << 10
	// A guess at a block is believed once provingBlocks follow from it. maxGuesses are tried.
	provingBlocks = 3
	maxGuesses    = 8
)

// A Block is a stretch of a gzip file: a deflate block, or whatever lies
// between two. Offsets in the file count bits.
type Block struct {
	Coding Coding // never ZlibCoded, which takes [File.Recipe] to find out
	// The head runs from Start to Body, and the coded tokens from there to End.
	Start, Body, End int
	// The block's tokens are File.Tokens[From:To].
	From, To int
}

// A File is a gzip file, or parts of one, with its tokens. Its blocks cover all of it.
type File struct {
	data   []byte
	Blocks []Block
	Tokens []byte
}

// A Piece is the blocks that begin in one part of a file. Pieces are parsed side by side.
type Piece struct {
	blocks []Block
	tokens []byte
}

// Size returns the bytes of its tokens.
func (p Piece) Size() int { return len(p.tokens) }

// IsGzip reports whether data begins as a gzip member does.
func IsGzip(data []byte) bool { return bytes.HasPrefix(data, []byte{0x1f, 0x8b, 8}) }

// ParsePiece decodes the blocks that begin in data[from:to], and any after them
// that the next piece wouldn't find. It stops at a fault or a limit, and checks no checksum.
//
// Unless a member begins at from, it has to guess where a block does. A wrong
// guess that passes costs only likeness: those blocks too can be made again.
func ParsePiece(data []byte, from, to int, limits Limits) Piece {
	d := &blockDecoder{bitReader: bitReader{data: data, bit: 8 * from}, limit: limits.Tokens}
	expected := min(limits.Tokens, 2*(to-from))
	if d.skipHeader() {
		p, _ := d.parse(expected, 8*to, limits.Blocks)
		return p
	}
	var longest Piece
	for range maxGuesses {
		if !d.findBlock(8 * min(to, from+searchReach)) {
			break
		}
		guess := d.bit
		p, complete := d.parse(expected, 8*to, limits.Blocks)
		if complete || len(p.blocks) >= provingBlocks {
			return p
		}
		if len(p.tokens) > len(longest.tokens) {
			longest = p
		}
		d.bit = guess + 1
	}
	return longest
}

// parse decodes blocks, for about so many bytes of tokens. complete says that it
// reached the next piece, which begins at a bit offset, or the end of the data.
func (d *blockDecoder) parse(expected, next, maxBlocks int) (p Piece, complete bool) {
	p.tokens = make([]byte, 0, expected)
	for d.bit < next || !beginsBlock(d.data, d.bit) {
		block, tokens, err := d.decode(p.tokens)
		if err != nil || len(p.blocks) == maxBlocks {
			return p, false
		}
		p.blocks = append(p.blocks, block)
		p.tokens = tokens
		if last := peek(d.data, block.Start)&1 == 1; last {
			const trailerBits = 64
			d.align()
			d.bit += trailerBits
			if !d.skipHeader() {
				return p, d.bit == 8*len(d.data)
			}
		}
	}
	return p, true
}

// Join puts the pieces of data together, in order. What they don't cover is Framing.
func Join(data []byte, pieces ...Piece) *File {
	size := 0
	for _, p := range pieces {
		size += len(p.tokens)
	}
	f := &File{data: data, Tokens: make([]byte, 0, size)}
	covered := 0
	frameTo := func(end int) {
		if end > covered {
			f.Blocks = append(f.Blocks, Block{Framing, covered, end, end, len(f.Tokens), len(f.Tokens)})
		}
	}
	for _, p := range pieces {
		for _, b := range p.blocks {
			if b.Start < covered {
				continue
			}
			frameTo(b.Start)
			from := len(f.Tokens)
			f.Tokens = append(f.Tokens, p.tokens[b.From:b.To]...)
			f.Blocks = append(f.Blocks, Block{b.Coding, b.Start, b.Body, b.End, from, len(f.Tokens)})
			covered = b.End
		}
	}
	frameTo(8 * len(data))
	return f
}

// skipHeader moves past the header of a member, if one begins here.
func (d *blockDecoder) skipHeader() bool {
	size, ok := headerSize(d.data[min(d.bit/8, len(d.data)):])
	if ok {
		d.bit += 8 * size
	}
	return ok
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

// findBlock moves to the next place before end at which a dynamic block seems to begin.
func (d *blockDecoder) findBlock(end int) bool {
	for ; d.bit < end; d.bit++ {
		if beginsBlock(d.data, d.bit) {
			return true
		}
	}
	return false
}

// beginsBlock reports whether a bit offset has a dynamic block's header whose
// codes leave nothing unused, as a compressor's do and chance seldom does.
func beginsBlock(data []byte, bit int) bool {
	const countBits = typeBits + 5 + 5 + 4
	head := peek(data, bit)
	if head>>1&3 != typeDynamic {
		return false
	}
	// The header's own code is quick to check, and rules out nearly all the rest.
	listed := 4 + head>>(countBits-4)&15
	room := 1 << maxHeaderBits
	for lengths := peek(data, bit+countBits) & (1<<(3*listed) - 1); lengths != 0; lengths >>= 3 {
		room -= 1 << maxHeaderBits >> (lengths & 7) % (1 << maxHeaderBits) // a length of 0 takes none
	}
	if room != 0 {
		return false
	}
	c, err := readLengths(&bitReader{data, bit + typeBits}, typeDynamic)
	return err == nil && c.literals[endOfBlock] > 0 && unused(c.literals[:]) == 0
}
