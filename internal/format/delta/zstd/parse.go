package zstd

import "slices"

// A Block is a stretch of a zstd file: a block that has tokens, or whatever lies between two.
type Block struct {
	Start, End int
	// The block's tokens are File.Tokens[From:To].
	From, To int

	head       *head // nil between blocks
	firstMatch int   // in File.Offsets
	place      uint32
}

// A File is a zstd file, or parts of one, with its tokens. Its blocks cover all of it.
type File struct {
	data   []byte
	Blocks []Block
	Stream
}

// A Piece is the blocks of one part of a file. Pieces are parsed side by side.
type Piece struct {
	blocks []Block
	Stream
	text uint32 // its size
}

// Size returns the bytes of its tokens and offsets.
func (p Piece) Size() int { return len(p.Tokens) + 4*len(p.Offsets) }

// ParsePiece decodes the blocks that begin in data[from:to], where from is the place of a
// mark. It leaves out those that couldn't be made again, and stops at about limit bytes of tokens.
func ParsePiece(data []byte, from, to int, mark Mark, limit int) (p Piece) {
	c := new(coder)
	size := min(to, len(data)) - from
	p.Tokens, p.Offsets = make([]byte, 0, size+size/2), make([]uint32, 0, size/3)
	mark.Offset = uint64(from)
	for blocks := maxBlocksIn(uint64(size)); blocks > 0 && mark.Offset < uint64(from+size); blocks-- {
		b := Block{Start: int(mark.Offset), From: len(p.Tokens), firstMatch: len(p.Offsets), place: p.text}
		h, blockSize, err := mark.pass(data[b.Start:])
		if err != nil {
			break
		}
		if h == nil {
			continue
		}
		if limit -= h.leastTokens(); limit < 0 {
			break
		}
		if text, err := c.decode(h, &p.Stream); err == nil {
			b.End, b.To, b.head = b.Start+blockSize, len(p.Tokens), h
			p.blocks = append(p.blocks, b)
			p.text += text
		}
	}
	return p
}

// Join puts the pieces of data together, in order.
func Join(data []byte, pieces ...Piece) *File {
	var tokens, offsets int
	for _, p := range pieces {
		tokens += len(p.Tokens)
		offsets += len(p.Offsets)
	}
	f := &File{data: data, Stream: Stream{make([]byte, 0, tokens), make([]uint32, 0, offsets)}}
	covered := 0
	place := uint32(1 << 31) // so that what a match copies from has a place too
	for _, p := range pieces {
		for i, b := range p.blocks {
			b.From += len(f.Tokens)
			b.To += len(f.Tokens)
			b.firstMatch += len(f.Offsets)
			b.place += place
			if b.Start > covered || i == 0 { // data may have a gap before a piece, so no run crosses there
				f.Blocks = append(f.Blocks, Block{Start: covered, End: b.Start, From: b.From, To: b.From, firstMatch: b.firstMatch})
			}
			f.Blocks = append(f.Blocks, b)
			covered = b.End
		}
		f.Tokens, f.Offsets = append(f.Tokens, p.Tokens...), append(f.Offsets, p.Offsets...)
		place += p.text
	}
	f.Blocks = append(f.Blocks, Block{Start: covered, End: len(data), From: tokens, To: tokens, firstMatch: offsets})
	return f
}

// StreamOf returns the tokens and offsets of consecutive blocks.
func (f *File) StreamOf(blocks []Block) Stream {
	first, last := blocks[0], blocks[len(blocks)-1]
	end := last.firstMatch
	if last.head != nil {
		end += last.head.matches
	}
	return Stream{f.Tokens[first.From:last.To], f.Offsets[first.firstMatch:end]}
}

// Recipes returns those of consecutive blocks.
func (f *File) Recipes(blocks []Block) []Recipe {
	recipes := make([]Recipe, len(blocks))
	for i, b := range blocks {
		if b.head == nil {
			recipes[i] = Recipe{Framing: true, Head: f.data[b.Start:b.End]}
			continue
		}
		recipes[i].Head = slices.Concat(b.head.before, b.head.after)
		if i == 0 || blocks[i-1].head == nil {
			recipes[i].Tables = inherited(blocks[i:])
		}
	}
	return recipes
}

// Select replaces the source with groups of consecutive blocks that have tokens. It returns the runs that decode to the same.
func (s *Source) Select(f *File, groups [][]Block) (runs []Run) {
	s.reset()
	for _, blocks := range groups {
		runs = append(runs, Run{blocks[0].Start, len(blocks), inherited(blocks), blocks[0].place})
		from, stream := len(s.Tokens), f.StreamOf(blocks)
		s.Tokens, s.Offsets = append(s.Tokens, stream.Tokens...), append(s.Offsets, stream.Offsets...)
		s.matches = appendMatches(s.matches, s.Tokens, from, blocks[0].place)
	}
	return runs
}

// inherited returns the tables that blocks take over from before them, up to the first that has no head.
func inherited(blocks []Block) (tables Tables) {
	var used [len(tables)]bool
	for _, b := range blocks {
		if b.head == nil {
			break
		}
		for which := range tables {
			if b.head.inherits[which] && !used[which] {
				tables[which] = b.head.tables[which]
			}
			used[which] = used[which] || b.head.uses[which]
		}
	}
	return tables
}
