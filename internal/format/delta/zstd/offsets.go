package zstd

import (
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// recentOffsets is how many offsets stand for recent ones. The others are that much over their distance.
	recentOffsets = 3
	// minAgreeing matches in a row must show a shift for it to be cheaper than correcting them.
	minAgreeing = 4
)

// A Copy says that target[At:At+Length] is source[From:From+Length], in bytes of tokens.
type Copy struct{ At, From, Length int }

// Offsets gives those of a target whose tokens were mostly copied from a source.
//
// A match whose token ends where one of the source's did is expected to repeat the
// same text as that one. So its offset follows from how far that text has moved.
type Offsets struct {
	Shifts []Shift // in order
	// Corrections has two uvarints for each match that is not as expected: how
	// many came since the last such, and its offset.
	Corrections []byte
}

// A Shift leads from the place of some old text to its place in the new, from an old place
// on. The first also holds before that. The target's text begins at 0, and places wrap around.
type Shift struct{ From, By uint32 }

// A match has the end of its token, and its own place in the text.
type match struct{ end, place uint32 }

// appendMatches reads tokens[i:], whose text begins at a place, up to any that is malformed.
func appendMatches(matches []match, tokens []byte, i int, place uint32) []match {
	for {
		literals, length, next := splitToken(tokens, i)
		if next == 0 {
			return matches
		}
		place += uint32(len(literals))
		if length > 0 {
			matches = append(matches, match{uint32(next), place})
		}
		place += length
		i = next
	}
}

// A Predictor is the memory for working out offsets.
type Predictor struct {
	matches []match // the target's
	// For each of them: its counterpart's offset, or 0 if it has none, and the old place of the text that it repeats.
	offsets, repeats []uint32
	votes            []uint64 // each an old place above a shift
}

// pair finds the counterparts of a target's matches.
func (p *Predictor) pair(source *Source, target []byte, copies []Copy) {
	p.matches = appendMatches(p.matches[:0], target, 0, 0)
	p.offsets = append(p.offsets[:0], make([]uint32, len(p.matches))...)
	p.repeats = slices.Grow(p.repeats[:0], len(p.matches))[:len(p.matches)]
	older, i := source.matches, 0
	for _, c := range copies {
		j := sort.Search(len(older), func(j int) bool { return int(older[j].end) > c.From })
		for ; i < len(p.matches) && int(p.matches[i].end) <= c.At+c.Length; i++ {
			end := int(p.matches[i].end) - c.At + c.From
			for j < len(older) && int(older[j].end) < end {
				j++
			}
			if j < len(older) && int(older[j].end) == end {
				p.offsets[i] = source.Offsets[j]
				p.repeats[i] = older[j].place - (source.Offsets[j] - recentOffsets)
			}
		}
	}
}

// expect turns the counterparts' offsets into those that the shifts lead to.
func (p *Predictor) expect(shifts []Shift) {
	if len(shifts) == 0 {
		return
	}
	for i, offset := range p.offsets {
		if offset <= recentOffsets {
			continue
		}
		repeats := p.repeats[i]
		shift := sort.Search(len(shifts)-1, func(j int) bool { return shifts[j+1].From > repeats })
		p.offsets[i] = p.matches[i].place - (repeats + shifts[shift].By) + recentOffsets
	}
}

// Describe returns what Resolve needs to find a target's offsets.
func (p *Predictor) Describe(source *Source, target Stream, copies []Copy) Offsets {
	p.pair(source, target.Tokens, copies)
	o := Offsets{Shifts: p.findShifts(target.Offsets)}
	p.expect(o.Shifts)
	next := 0
	for i, offset := range target.Offsets {
		if offset != p.offsets[i] {
			o.Corrections = binary.AppendUvarint(binary.AppendUvarint(o.Corrections, uint64(i-next)), uint64(offset))
			next = i + 1
		}
	}
	return o
}

// findShifts has each match with a counterpart say how far the text that it repeats has moved.
func (p *Predictor) findShifts(offsets []uint32) (shifts []Shift) {
	votes := p.votes[:0]
	for i, offset := range offsets {
		if offset > recentOffsets && p.offsets[i] > recentOffsets {
			by := p.matches[i].place - (offset - recentOffsets) - p.repeats[i]
			votes = append(votes, uint64(p.repeats[i])<<32|uint64(by))
		}
	}
	p.votes = votes
	votes = thinOut(votes)
	slices.Sort(votes)
	for from, to := 0, 0; from < len(votes); from = to {
		by := uint32(votes[from])
		for to < len(votes) && uint32(votes[to]) == by {
			to++
		}
		if to-from >= minAgreeing && (len(shifts) == 0 || shifts[len(shifts)-1].By != by) {
			shifts = append(shifts, Shift{uint32(votes[from] >> 32), by})
		}
	}
	return shifts
}

// thinOut spares the sorting of most votes. Of a page of the old text whose votes
// all agree it keeps just enough, and moves them to the page's start.
func thinOut(votes []uint64) []uint64 {
	const pageBits = 12
	var pages [4096]struct {
		first      uint64
		seen, kept int32
		mixed      bool
	}
	atPageStart := func(vote uint64) uint64 { return vote &^ ((1<<pageBits - 1) << 32) }
	for _, vote := range votes {
		page := &pages[vote>>(32+pageBits)%uint64(len(pages))]
		if page.seen++; page.seen == 1 {
			page.first = atPageStart(vote)
		} else if page.first != atPageStart(vote) {
			page.mixed = true
		}
	}
	kept := votes[:0]
	for _, vote := range votes {
		page := &pages[vote>>(32+pageBits)%uint64(len(pages))]
		if page.mixed {
			kept = append(kept, vote)
		} else if page.kept < minAgreeing {
			page.kept++
			kept = append(kept, page.first)
		}
	}
	return kept
}

// Resolve returns a target's offsets, in the predictor's memory.
func (p *Predictor) Resolve(source *Source, target []byte, copies []Copy, o Offsets) ([]uint32, error) {
	p.pair(source, target, copies)
	p.expect(o.Shifts)
	left := p.offsets
	for rest := o.Corrections; len(rest) > 0; {
		skipped, size := binary.Uvarint(rest)
		if size <= 0 || skipped >= uint64(len(left)) {
			return nil, ErrMalformed
		}
		offset, more := binary.Uvarint(rest[size:])
		if more <= 0 {
			return nil, ErrMalformed
		}
		left[skipped] = uint32(offset)
		left, rest = left[skipped+1:], rest[size+more:]
	}
	return p.offsets, nil
}
