package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// seedGroups is how many copies of each version the origin sends. Each group
	// of seeds fetches one between them.
	seedGroups = 3
	// maxGroupSize is the most seeds in a group: about one for each object of a routine
	// change. With fewer, the seeds' uplinks hold a large region up.
	maxGroupSize = 64
	// handoverTime is the longest that a seed keeps an arc for the sake of one
	// that has yet to take it up.
	handoverTime = 3 * checkInEvery / 2
)

// arcsOf divides the ring equally among a group of that size. Each group is
// turned by an irrational amount, so that no two break at the same place.
func arcsOf(group, size int) []Share {
	arcs := make([]Share, size)
	for i := range arcs {
		arcs[i] = Share{onRing(float64(group)/math.Phi + float64(i)/float64(size)), 1 / float64(size)}
	}
	return arcs
}

// keepSeeds leaves the shares as the relays report them.
func (g *region) keepSeeds() {
	for _, m := range g.relays {
		m.assigned = m.Share
		if !m.assigned.Empty() {
			g.seeds = append(g.seeds, m)
		}
	}
}

// chooseSeeds shares out the arcs of the region's groups among its strong
// relays, and moves as few as it can.
func (g *region) chooseSeeds(groupSize int, now time.Time) {
	count := min(len(g.strong), groupSize*len(g.groups))
	var arcs []Share
	for i, group := range g.groups {
		size := (count + len(g.groups) - 1 - i) / len(g.groups)
		arcs = append(arcs, arcsOf(group, size)...)
	}

	// Seeds stay. A free place goes to whoever will hear of it first, and is
	// free until they have.
	for _, m := range g.strong {
		if m.given.Empty() {
			m.assigned = Share{}
		}
	}
	candidates := slices.Clone(g.strong)
	slices.SortStableFunc(candidates, func(a, b *member) int {
		return cmp.Or(cmp.Compare(b.assigned.Width, a.assigned.Width), a.expected.Compare(b.expected))
	})

	chosen := make(map[*member]Share, count)
	var vacant []Share
	for _, arc := range arcs {
		i := slices.IndexFunc(candidates, func(m *member) bool { return m.assigned == arc })
		if i < 0 {
			vacant = append(vacant, arc)
			continue
		}
		chosen[candidates[i]] = arc
		candidates = slices.Delete(candidates, i, i+1)
	}
	for _, m := range candidates[:len(vacant)] {
		arc := slices.MaxFunc(vacant, func(a, b Share) int { return cmp.Compare(a.overlap(m.assigned), b.overlap(m.assigned)) })
		vacant = slices.DeleteFunc(vacant, func(other Share) bool { return other == arc })
		chosen[m] = arc
		m.assignedAt = now
	}

	for _, m := range g.relays {
		m.assigned = chosen[m]
		if !m.assigned.Empty() {
			g.seeds = append(g.seeds, m)
		}
	}
}

// shareFor returns the share to advise. A relay keeps what it holds until the
// seeds that take it over say that they have: an object that is fetched twice
// costs less than one that nobody fetches.
func (g *region) shareFor(m *member, now time.Time) Share {
	for _, heir := range g.seeds {
		if heir != m && heir.takingOver(now) && m.Share.overlap(heir.assigned) > rounding {
			return m.assigned.span(m.Share)
		}
	}
	return m.assigned
}

// takingOver reports whether a seed has yet to say that it holds its new arc.
func (m *member) takingOver(now time.Time) bool {
	return !m.Share.covers(m.assigned) && now.Sub(m.assignedAt) < handoverTime
}
