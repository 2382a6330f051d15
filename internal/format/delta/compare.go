package delta

import (
	"bytes"
	"slices"
	"sort"

	"github.com/harborline/slipway/internal/format/delta/deflate"
	"github.com/harborline/slipway/internal/format/object"
)

// A comparison makes the segments that rebuild some of one content from another.
// It is safe for concurrent use.
type comparison struct {
	source
	goal *content
	// Both are nil unless the contents are from gzip files.
	oldGzip, newGzip *deflate.File
}

func compareBytes(base, goal *content) *comparison {
	c := &comparison{source: source{index: newIndex(base.bytes), base: base}, goal: goal}
	for i := range base.chunks {
		c.parts = append(c.parts, part{base.starts[i], base.starts[i+1], i, i})
	}
	return c
}

func compareGzip(base, goal *content, oldGzip, newGzip *deflate.File) *comparison {
	c := &comparison{source{index: newIndex(oldGzip.Tokens), base: base}, goal, oldGzip, newGzip}
	for _, b := range oldGzip.Blocks {
		c.parts = append(c.parts, part{b.From, b.To, base.chunkAt(b.Start / 8), base.chunkAt((b.End - 1) / 8)})
	}
	return c
}

func (c *content) chunkAt(offset int) int { return sort.SearchInts(c.starts, offset+1) - 1 }

// A span is the chunks first:end of a content.
type span struct{ first, end int }

// segment returns a verified segment for a span of the goal, encoded, or nil if
// it would save less than a quarter.
func (c *comparison) segment(chunks span) ([]byte, Stats) {
	from := c.goal.starts[chunks.first]
	to := c.goal.starts[chunks.end]
	output := c.goal.bytes[from:to]
	s := new(segment)
	target := output
	if c.newGzip != nil {
		s.gzip, target = c.blocksOver(from, to)
	}
	sel := c.choose(target)
	if len(sel.copies) == 0 {
		return nil, Stats{}
	}
	s.setEdits(target, sel.copies)

	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	memory.bases = memory.bases[:0]
	shift := map[int]int{} // from a chunk's place in the base to that among the segment's bases
	for _, i := range sel.chunks {
		shift[i] = len(memory.bases) - c.base.starts[i]
		s.bases = append(s.bases, c.base.chunks[i].ID)
		memory.bases = append(memory.bases, c.base.bytes[c.base.starts[i]:c.base.starts[i+1]]...)
	}
	s.baseSize = len(memory.bases)
	if s.gzip != nil {
		s.gzip.runs = c.runsOf(sel.parts, shift)
	}
	var ids []object.ID
	stored := 0
	for i := chunks.first; i < chunks.end; i++ {
		ids = append(ids, c.goal.chunks[i].ID)
		s.outputs = append(s.outputs, int(c.goal.chunks[i].Size))
		stored += c.goal.stored[i]
	}
	s.check = checksumOf(ids)

	encoded := s.encode()
	// A patch is compressed like any file, so its literals shrink about as the objects did.
	sent := len(encoded) - len(s.literals) + int(int64(len(s.literals))*int64(stored)/int64(len(output)))
	if sent > stored-stored/4 || !rebuilds(encoded, memory, output) {
		return nil, Stats{}
	}
	return encoded, Stats{Replaces: uint64(stored), Work: s.work()}
}

// rebuilds tries a segment as its receiver will.
func rebuilds(encoded []byte, memory *scratch, want []byte) bool {
	s, err := decodeSegment(encoded)
	if err != nil || len(encoded) > maxEncoded {
		return false
	}
	got, err := s.rebuild(memory)
	return err == nil && bytes.Equal(got, want)
}

// blocksOver returns the recipes and tokens of the blocks that hold bytes from:to
// of the new file, or nothing if they are too large for a segment.
func (c *comparison) blocksOver(from, to int) (*gzipSteps, []byte) {
	blocks := c.newGzip.Blocks
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].End > 8*from }):]
	blocks = blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Start >= 8*to })]
	tokens := c.newGzip.Tokens[blocks[0].From:blocks[len(blocks)-1].To]
	longHead := slices.ContainsFunc(blocks, func(b deflate.Block) bool { return b.Body-b.Start > 8*maxEncoded })
	if len(tokens) > maxTokens || len(blocks) > maxBlocks || longHead {
		return nil, nil
	}
	steps := &gzipSteps{firstBit: blocks[0].Start % 8, skip: from - blocks[0].Start/8}
	for _, b := range blocks {
		steps.recipes = append(steps.recipes, c.newGzip.Recipe(b))
	}
	return steps, tokens
}

// runsOf locates blocks of the old file among a segment's bases.
func (c *comparison) runsOf(blocks []int, shift map[int]int) (runs []deflate.Run) {
	for n, i := range blocks {
		if n > 0 && blocks[n-1] == i-1 {
			runs[len(runs)-1].Blocks++
			continue
		}
		runs = append(runs, deflate.Run{Start: c.oldGzip.Blocks[i].Start + 8*shift[c.parts[i].firstChunk], Blocks: 1})
	}
	return runs
}
