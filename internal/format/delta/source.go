package delta

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// minUse is the least that must be copied from a part for it to be worth naming
// and reading.
const minUse = 64

// A source is all that a file's segments may copy from. Each segment takes only
// the parts that it needs: chunks, or the blocks of a compressed file.
type source struct {
	*index
	base  *content
	parts []part // in order, covering the index's bytes
	limit int    // on the bytes of one segment's parts
}

// A part is bytes from:to of a source, which come from the base's chunks
// firstChunk to lastChunk.
type part struct {
	from, to              int
	firstChunk, lastChunk int
}

// A selection is the parts that one segment copies from.
type selection struct {
	parts  []int   // in order
	chunks []int   // that hold them, in order
	copies []match // from the parts, end to end
}

// choose finds what target can copy from the source within a segment's limits.
func (s *source) choose(target []byte) selection {
	pieces := s.splitByPart(s.matches(target))
	use := map[int]int{}
	for _, p := range pieces {
		use[p.part] += p.length
	}
	sel := s.mostUsed(use)

	shift := map[int]int{} // from a part's place in the source to that in the selection
	size := 0
	for _, i := range sel.parts {
		shift[i] = size - s.parts[i].from
		size += s.parts[i].to - s.parts[i].from
	}
	for _, p := range pieces {
		if by, chosen := shift[p.part]; chosen {
			sel.copies = appendCopy(sel.copies, match{p.at, p.from + by, p.length})
		}
	}
	return sel
}

// A piece is a match that lies within one part.
type piece struct {
	match
	part int
}

func (s *source) splitByPart(matches []match) (pieces []piece) {
	for _, m := range matches {
		for m.length > 0 {
			i := sort.Search(len(s.parts), func(i int) bool { return s.parts[i].to > m.from })
			length := min(m.length, s.parts[i].to-m.from)
			pieces = append(pieces, piece{match{m.at, m.from, length}, i})
			m = match{m.at + length, m.from + length, m.length - length}
		}
	}
	return pieces
}

// mostUsed selects as many parts as fit, given the bytes that each would supply.
func (s *source) mostUsed(use map[int]int) (sel selection) {
	byUse := slices.SortedFunc(maps.Keys(use), func(a, b int) int { return cmp.Or(use[b]-use[a], a-b) })
	chunks := map[int]bool{}
	var baseSize, size int
	for _, i := range byUse {
		p := s.parts[i]
		var more []int
		moreSize := 0
		for chunk := p.firstChunk; chunk <= p.lastChunk; chunk++ {
			if !chunks[chunk] {
				more = append(more, chunk)
				moreSize += int(s.base.chunks[chunk].Size)
			}
		}
		worthwhile := use[i] >= max(minUse, moreSize/1024) || use[i] == p.to-p.from
		fits := baseSize+moreSize <= maxBases && size+p.to-p.from <= s.limit && len(sel.parts) < maxBlocks
		if !worthwhile || !fits {
			continue
		}
		for _, chunk := range more {
			chunks[chunk] = true
		}
		baseSize += moreSize
		size += p.to - p.from
		sel.parts = append(sel.parts, i)
	}
	slices.Sort(sel.parts)
	sel.chunks = slices.Sorted(maps.Keys(chunks))
	return sel
}

// appendCopy lengthens the last copy if the next continues it.
func appendCopy(copies []match, next match) []match {
	if len(copies) > 0 {
		last := &copies[len(copies)-1]
		if last.at+last.length == next.at && last.from+last.length == next.from {
			last.length += next.length
			return copies
		}
	}
	return append(copies, next)
}
