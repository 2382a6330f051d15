package delta

import (
	"context"
	"slices"
	"sort"

	"github.com/harborline/slipway/internal/format/delta/deflate"
)

type gzipCoding struct{}

func parseGzip(p unparsed) deflate.Piece {
	size := p.to - p.from
	return deflate.ParsePiece(p.data, p.from, p.to, deflate.Limits{Tokens: 3*size + pieceSize, Blocks: size/128 + 64})
}

func (gzipCoding) firstTokens(start []byte) []byte {
	return deflate.Join(start, parseGzip(unparsed{data: start, to: len(start)})).Tokens
}

func (g gzipCoding) open(context.Context, maker, Pair) (coding, error) { return g, nil }

func (gzipCoding) compare(ctx context.Context, workers int, base, goal *content) (*comparison, error) {
	older := piecesOf(base)
	pieces, err := parsePieces(ctx, workers, slices.Concat(older, piecesOf(goal)), tokenLimit(len(base.bytes)+len(goal.bytes)), parseGzip)
	if err != nil {
		return nil, err
	}
	files := gzipFiles{deflate.Join(base.bytes, pieces[:len(older)]...), deflate.Join(goal.bytes, pieces[len(older):]...)}
	c := &comparison{source{index: newIndex(files.older.Tokens), base: base, limit: maxTokens}, goal, files}
	for _, b := range files.older.Blocks {
		c.parts = append(c.parts, part{b.From, b.To, base.chunkAt(b.Start / 8), base.chunkAt((b.End - 1) / 8)})
	}
	return c, nil
}

// gzipFiles is the [layer] of two gzip files.
type gzipFiles struct{ older, newer *deflate.File }

func (g gzipFiles) blocksOver(from, to int) []deflate.Block {
	blocks := g.newer.Blocks
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].End > 8*from }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Start >= 8*to })]
}

func (g gzipFiles) target(from, to int) []byte {
	blocks := g.blocksOver(from, to)
	if slices.ContainsFunc(blocks, func(b deflate.Block) bool { return b.Body-b.Start > 8*maxEncoded }) {
		return nil
	}
	return g.newer.Tokens[blocks[0].From:blocks[len(blocks)-1].To]
}

func (g gzipFiles) steps(from, to int, sel selection, shift func(block int) int) steps {
	blocks := g.blocksOver(from, to)
	s := &gzipSteps{runs: g.runsOf(sel.parts, shift), firstBit: blocks[0].Start % 8, skip: from - blocks[0].Start/8}
	for _, b := range blocks {
		s.recipes = append(s.recipes, g.newer.Recipe(b))
	}
	return s
}

// runsOf locates blocks of the old file among a segment's bases.
func (g gzipFiles) runsOf(blocks []int, shift func(block int) int) (runs []deflate.Run) {
	for n, i := range blocks {
		if n > 0 && blocks[n-1] == i-1 {
			runs[len(runs)-1].Blocks++
			continue
		}
		runs = append(runs, deflate.Run{Start: g.older.Blocks[i].Start + 8*shift(i), Blocks: 1})
	}
	return runs
}

// gzipSteps leads from the bases to a source of tokens, and from a target of
// tokens to the objects.
type gzipSteps struct {
	runs     []deflate.Run
	recipes  []deflate.Recipe
	firstBit int // of the first block, within its byte
	skip     int // the bytes of the blocks that come before the objects
}

func (*gzipSteps) kind() byte { return kindGzip }

func (g *gzipSteps) work(s *segment) int {
	const perBlock, perByte = 20_000, 4
	blocks := len(g.recipes)
	for _, run := range g.runs {
		blocks += run.Blocks
	}
	return perBlock*blocks + perByte*(s.baseSize+s.targetSize)
}

func (g *gzipSteps) append(b []byte) []byte {
	b = appendNumbers(b, g.firstBit, g.skip, len(g.runs))
	for _, run := range g.runs {
		b = appendNumbers(b, run.Start, run.Blocks)
	}
	b = appendNumbers(b, len(g.recipes))
	for _, r := range g.recipes {
		b = appendNumbers(b, int(r.Coding), r.Tokens, r.Head.Len)
		b = append(b, r.Head.Bytes...)
	}
	return b
}

func decodeGzipSteps(f *fields) *gzipSteps {
	g := new(gzipSteps)
	g.firstBit = f.number(7)
	g.skip = f.number(2 * maxTokens)
	g.runs = make([]deflate.Run, f.number(maxBlocks))
	for i := range g.runs {
		g.runs[i].Start = f.number(8 * maxBases)
		g.runs[i].Blocks = f.number(maxBlocks)
	}
	g.recipes = make([]deflate.Recipe, f.number(maxBlocks))
	for i := range g.recipes {
		r := &g.recipes[i]
		r.Coding = deflate.Coding(f.number(int(deflate.ZlibCoded)))
		r.Tokens = f.number(maxTokens)
		r.Head.Len = f.number(8 * maxEncoded)
		r.Head.Bytes = f.bytes((r.Head.Len + 7) / 8)
	}
	return g
}

func (g *gzipSteps) rebuild(s *segment, m *scratch) (_ []byte, err error) {
	m.tokens = slices.Grow(m.tokens[:0], 2*len(m.bases))
	m.tokens, err = deflate.AppendTokens(m.tokens, m.bases, g.runs, deflate.Limits{Tokens: maxTokens, Blocks: maxBlocks})
	if err != nil {
		return nil, malformed("in a base: " + err.Error())
	}
	target, err := s.appendTarget(m.target, m.tokens, func(match) {})
	if err != nil {
		return nil, err
	}
	m.blocks, err = deflate.Encode(m.blocks, g.firstBit, g.recipes, target)
	if err != nil {
		return nil, malformed(err.Error())
	}
	return s.outputIn(m.blocks, g.skip)
}
