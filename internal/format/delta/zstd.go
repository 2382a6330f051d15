package delta

import (
	"context"
	"sort"

	"github.com/harborline/slipway/internal/format/delta/zstd"
	"github.com/harborline/slipway/internal/format/manifest"
)

// The limits that a segment of zstd has besides the others.
const (
	// maxZstdTokens bounds the source and the target. A token takes at least two bytes, and about 25 more
	// of memory while its offset is found.
	maxZstdTokens = 2 << 20
	maxShifts     = 1 << 14
	maxTable      = 256
	// maxZstdOutput leaves room for the blocks that cross the objects' ends.
	maxZstdOutput = maxOutput + 2*blockMargin
)

// zstdSlip is the [index]'s slip. Two runs of a compressor often differ in a token here and there.
const zstdSlip = 48

// zstdCoding has the marks of the old file and the new.
type zstdCoding struct{ older, newer []zstd.Mark }

func (zstdCoding) firstTokens(start []byte) []byte {
	return zstd.ParsePiece(start, 0, len(start), zstd.Mark{}, tokenLimit(len(start))).Tokens
}

func (zstdCoding) open(ctx context.Context, m maker, p Pair) (coding, error) {
	marks, err := inParallel(ctx, m.workers, [][]manifest.Chunk{p.Old, p.New}, func(ctx context.Context, chunks []manifest.Chunk) ([]zstd.Mark, error) {
		return zstd.Scan(readChunks(ctx, m.objects, chunks))
	})
	if err != nil {
		return nil, err
	}
	return zstdCoding{marks[0], marks[1]}, nil
}

func (z zstdCoding) compare(ctx context.Context, workers int, base, goal *content) (*comparison, error) {
	older, err := parseZstd(ctx, workers, base, z.older)
	if err != nil {
		return nil, err
	}
	newer, err := parseZstd(ctx, workers, goal, z.newer)
	if err != nil {
		return nil, err
	}
	c := &comparison{source{index: newIndex(older.Tokens), base: base, limit: maxZstdTokens}, goal, zstdFiles{older, newer}}
	c.slip = zstdSlip
	for _, b := range older.Blocks {
		c.parts = append(c.parts, part{b.From, b.To, base.chunkAt(b.Start), base.chunkAt(b.End - 1)})
	}
	return c, nil
}

// parseZstd has each piece run from its first mark to that of the next.
func parseZstd(ctx context.Context, workers int, c *content, marks []zstd.Mark) (*zstd.File, error) {
	pieces, err := parsePieces(ctx, workers, piecesOf(c), tokenLimit(len(c.bytes)), func(p unparsed) zstd.Piece {
		// markAt returns the first mark from a place in the content on, and its own place.
		markAt := func(place int) (zstd.Mark, int) {
			offset := p.offset + uint64(place-p.from)
			i := sort.Search(len(marks), func(i int) bool { return marks[i].Offset >= offset })
			if i == len(marks) {
				return zstd.Mark{}, len(p.data)
			}
			return marks[i], place + int(min(marks[i].Offset-offset, uint64(len(p.data)-place)))
		}
		mark, from := markAt(p.from)
		_, to := markAt(p.to)
		return zstd.ParsePiece(p.data, from, to, mark, tokenLimit(p.to-p.from))
	})
	if err != nil {
		return nil, err
	}
	return zstd.Join(c.bytes, pieces...), nil
}

// zstdFiles is the [layer] of two zstd files.
type zstdFiles struct{ older, newer *zstd.File }

func (z zstdFiles) blocksOver(from, to int) []zstd.Block {
	blocks := z.newer.Blocks
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].End > from }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Start >= to })]
}

func (z zstdFiles) target(from, to int) []byte {
	blocks := z.blocksOver(from, to)
	if blocks[len(blocks)-1].End-blocks[0].Start > maxZstdOutput {
		return nil
	}
	return z.newer.StreamOf(blocks).Tokens
}

func (z zstdFiles) steps(from, to int, sel selection, shift func(block int) int) steps {
	var groups [][]zstd.Block
	var shifts []int
	for n, i := range sel.parts {
		if n == 0 || sel.parts[n-1] != i-1 {
			groups, shifts = append(groups, z.older.Blocks[i:i]), append(shifts, shift(i))
		}
		last := &groups[len(groups)-1]
		*last = (*last)[:len(*last)+1]
	}
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	blocks := z.blocksOver(from, to)
	s := &zstdSteps{skip: from - blocks[0].Start, runs: memory.source.Select(z.older, groups), recipes: z.newer.Recipes(blocks)}
	for i := range s.runs {
		s.runs[i].Start += shifts[i]
	}
	s.sourceSize = len(memory.source.Tokens)
	memory.copies = memory.copies[:0]
	for _, c := range sel.copies {
		memory.addCopy(c)
	}
	s.offsets = memory.predictor.Describe(&memory.source, z.newer.StreamOf(blocks), memory.copies)
	return s
}

// zstdScratch is the part of a [scratch] that only zstd needs.
type zstdScratch struct {
	source    zstd.Source
	predictor zstd.Predictor
	copies    []zstd.Copy
}

func (m *zstdScratch) addCopy(c match) {
	m.copies = append(m.copies, zstd.Copy{At: c.at, From: c.from, Length: c.length})
}

// zstdSteps are the [steps] between zstd files.
type zstdSteps struct {
	sourceSize int
	skip       int // the bytes of the blocks that come before the objects
	runs       []zstd.Run
	recipes    []zstd.Recipe
	offsets    zstd.Offsets
}

func (*zstdSteps) kind() byte { return kindZstd }

func (z *zstdSteps) work(s *segment) int {
	const perBlock, perByte = 30_000, 12
	blocks := len(z.recipes)
	for _, run := range z.runs {
		blocks += run.Blocks
	}
	return perBlock*blocks + perByte*(z.sourceSize+s.targetSize)
}

// A recipe's form is in the low bits of its head's size.
const (
	formFraming = iota
	formBlock
	formBlockWithTables
	formBits = 2
)

func (z *zstdSteps) append(b []byte) []byte {
	b = appendNumbers(b, z.sourceSize, z.skip, len(z.runs))
	for _, run := range z.runs {
		b = appendTables(appendWords(appendNumbers(b, run.Start, run.Blocks), run.Place), run.Tables)
	}
	b = appendNumbers(b, len(z.recipes))
	for _, r := range z.recipes {
		size := len(r.Head) << formBits
		switch {
		case r.Framing:
			b = appendNumbers(b, size+formFraming)
		case r.Tables == zstd.Tables{}:
			b = appendNumbers(b, size+formBlock)
		default:
			b = appendTables(appendNumbers(b, size+formBlockWithTables), r.Tables)
		}
		b = append(b, r.Head...)
	}
	b = appendNumbers(b, len(z.offsets.Shifts))
	var last zstd.Shift
	for _, shift := range z.offsets.Shifts {
		b = appendWords(b, shift.From-last.From, shift.By-last.By)
		last = shift
	}
	return append(appendNumbers(b, len(z.offsets.Corrections)), z.offsets.Corrections...)
}

func decodeZstdSteps(f *fields) *zstdSteps {
	z := &zstdSteps{sourceSize: f.number(maxZstdTokens), skip: f.number(maxZstdOutput)}
	z.runs = make([]zstd.Run, f.number(maxBlocks))
	for i := range z.runs {
		z.runs[i] = zstd.Run{Start: f.number(maxBases), Blocks: f.number(maxBlocks), Place: f.word(), Tables: decodeTables(f)}
	}
	z.recipes = make([]zstd.Recipe, f.number(maxBlocks))
	for i := range z.recipes {
		r := &z.recipes[i]
		size := f.number(maxEncoded << formBits)
		form := size % (1 << formBits)
		if form >= formBlockWithTables {
			r.Tables = decodeTables(f)
		}
		r.Framing, r.Head = form == formFraming, f.bytes(size>>formBits)
	}
	z.offsets.Shifts = make([]zstd.Shift, f.number(maxShifts))
	var last zstd.Shift
	for i := range z.offsets.Shifts {
		last = zstd.Shift{From: last.From + f.word(), By: last.By + f.word()}
		z.offsets.Shifts[i] = last
	}
	z.offsets.Corrections = f.bytes(f.number(maxEncoded))
	return z
}

func appendTables(b []byte, tables zstd.Tables) []byte {
	for _, table := range tables {
		b = append(appendNumbers(b, len(table)), table...)
	}
	return b
}

func decodeTables(f *fields) (tables zstd.Tables) {
	for i := range tables {
		tables[i] = string(f.bytes(f.number(maxTable)))
	}
	return tables
}

func (z *zstdSteps) rebuild(s *segment, m *scratch) ([]byte, error) {
	if err := m.source.Decode(m.bases, z.runs, zstd.Limits{Tokens: z.sourceSize, Blocks: maxBlocks}); err != nil {
		return nil, malformed("in a base: " + err.Error())
	}
	m.copies = m.copies[:0]
	target, err := s.appendTarget(m.target, m.source.Tokens, m.addCopy)
	if err != nil {
		return nil, err
	}
	offsets, err := m.predictor.Resolve(&m.source, target, m.copies, z.offsets)
	if err == nil {
		m.blocks, err = zstd.Encode(m.blocks, z.recipes, zstd.Stream{Tokens: target, Offsets: offsets}, maxZstdOutput)
	}
	if err != nil {
		return nil, malformed(err.Error())
	}
	return s.outputIn(m.blocks, z.skip)
}
