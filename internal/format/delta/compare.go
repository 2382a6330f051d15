package delta

import (
	"sort"

	"github.com/harborline/slipway/internal/format/object"
)

// A comparison makes the segments that rebuild some of one content from another.
// It is safe for concurrent use.
type comparison struct {
	source
	goal  *content
	layer layer // nil if the contents are compared by their bytes
}

// A layer is the tokens under two compressed contents. The source's parts are the
// base's blocks. Its methods are about the blocks that hold bytes from:to of the goal.
type layer interface {
	// target returns their tokens, or nil if no segment can make them.
	target(from, to int) []byte
	// steps returns what a segment needs besides its edits. shift leads from a
	// selected block's place in the base to that among the segment's bases.
	steps(from, to int, sel selection, shift func(block int) int) steps
}

func compareBytes(base, goal *content) *comparison {
	c := &comparison{source: source{index: newIndex(base.bytes), base: base, limit: maxBases}, goal: goal}
	for i := range base.chunks {
		c.parts = append(c.parts, part{base.starts[i], base.starts[i+1], i, i})
	}
	return c
}

func (c *content) chunkAt(offset int) int { return sort.SearchInts(c.starts, offset+1) - 1 }

// A span is the chunks first:end of a content.
type span struct{ first, end int }

// segment makes the segment for a span of the goal, or nothing if it would save less than a quarter.
func (c *comparison) segment(chunks span) made {
	from := c.goal.starts[chunks.first]
	to := c.goal.starts[chunks.end]
	output := c.goal.bytes[from:to]
	target := output
	if c.layer != nil {
		target = c.layer.target(from, to)
	}
	sel := c.choose(target)
	lost := longestGap(sel.copies, len(target)) > minLost
	if len(sel.copies) == 0 {
		return made{lost: lost}
	}
	s := new(segment)
	s.setEdits(target, sel.copies)

	shift := map[int]int{} // from a chunk's place in the base to that among the segment's bases
	for _, i := range sel.chunks {
		shift[i] = s.baseSize - c.base.starts[i]
		s.bases = append(s.bases, c.base.chunks[i].ID)
		s.baseSize += int(c.base.chunks[i].Size)
	}
	if c.layer != nil {
		s.steps = c.layer.steps(from, to, sel, func(block int) int { return shift[c.parts[block].firstChunk] })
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
	_, pastALimit := decodeSegment(encoded)
	if sent > stored-stored/4 || len(encoded) > maxEncoded || pastALimit != nil {
		return made{lost: lost}
	}
	return made{encoded, Stats{Replaces: uint64(stored), Work: s.work()}, lost}
}

// longestGap returns the most bytes in a row, of so many, that no copy covers.
func longestGap(copies []match, size int) (longest int) {
	covered := 0
	for _, c := range copies {
		longest = max(longest, c.at-covered)
		covered = c.at + c.length
	}
	return max(longest, size-covered)
}
