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
	// Dividing the ring anew moves every arc. A region that has more strong relays than
	// seeds does so at once if it has worthDividing times as many, or else after divideEvery.
	worthDividing = 1.5
	divideEvery   = 30 * time.Second
	// A region that keeps losing seeds holds back one strong relay in spareEvery.
	spareEvery = 16
	// farthestMove is the most arcs that a seed covers on its way from one to another.
	farthestMove = 4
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
	g.division.places = len(g.seeds)
}

// division is how many seeds a region has room for, and since when.
type division struct {
	places int
	since  time.Time
}

// revise follows the number of seeds that the region could have: down at once, and up
// with a delay. The relays that come and go meanwhile take each other's places.
// A region too small for a spare doesn't delay, since each of its arcs is a large part of the ring.
func (d *division) revise(possible int, now time.Time) {
	recent := now.Sub(d.since) < divideEvery && possible >= spareEvery
	switch {
	case possible < d.places && recent:
		*d = division{possible - possible/spareEvery, now}
	case possible != d.places && !recent, float64(possible) >= worthDividing*float64(d.places):
		*d = division{possible, now}
	}
}

// chooseSeeds shares out the arcs of the region's groups among its strong
// relays, and moves as few as it can.
func (g *region) chooseSeeds(groupSize int, now time.Time) {
	g.division.revise(min(len(g.strong), groupSize*len(g.groups)), now)
	count := g.division.places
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
// costs less than one that nobody fetches. It does so only for so long at a
// stretch, or a run of moves would leave every seed with the whole ring.
func (g *region) shareFor(m *member, now time.Time) Share {
	if m.assigned.covers(m.Share) || m.assigned.covers(m.given) {
		m.keepingSince = now
	}
	if now.Sub(m.keepingSince) >= handoverTime {
		return m.assigned
	}
	for _, heir := range g.seeds {
		if heir != m && heir.takingOver(now) && m.Share.overlap(heir.assigned) > rounding {
			return m.bothArcs()
		}
	}
	return m.assigned
}

// bothArcs returns a share that covers what m holds and what it is assigned. If
// too much of the ring lies between them, the new arc waits until the old is handed over.
func (m *member) bothArcs() Share {
	both := m.assigned.span(m.Share)
	if both.Width > max(m.Share.Width, farthestMove*m.assigned.Width) {
		return m.Share
	}
	return both
}

// takingOver reports whether a seed has yet to say that it holds its new arc.
func (m *member) takingOver(now time.Time) bool {
	return !m.Share.covers(m.assigned) && now.Sub(m.assignedAt) < handoverTime
}
