package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// originCopies is how many groups of holders there are. Each fetches one copy of a version from the origin.
	originCopies = 3
	// groupHolders is the size of a group. In a larger one the busiest holder has several times the mean share of a change.
	groupHolders = 8
	// The second level has holderFanOut relays for each holder, and each later one fanOut times the level before.
	holderFanOut = 2
	fanOut       = 3
	// mostCopies is how many fast mirrors there may be for each strong relay, before weaker ones must help.
	mostCopies = 6
	// fedLevel is that of a fast mirror which feeds only slow ones. Those are at [LastLevel].
	fedLevel = LastLevel - 1

	// A relay has the full weight at fullFrom of its region's best rate, and half at
	// halfFrom. It keeps either down to keptTo of that, so that noise moves nothing.
	fullWeight, halfWeight, weakWeight = 8, 4, 1
	fullFrom, halfFrom, keptTo         = 0.7, 0.5, 0.85
)

// A zone is the relays of one region.
type zone struct {
	relays []*node
	fast   int        // how many of its mirrors aren't slow, relays or not
	best   units.Rate // what its best relays send at

	feeders []*node   // those that feed fast mirrors, by level
	top     []*node   // the first two levels
	groups  [][]*node // the first level
	changed time.Time // when that last gained a holder
}

// dealGroups gives each region a group of holders, and any that are left to the largest.
func dealGroups(zones []*zone) []int {
	groups := slices.Repeat([]int{1}, len(zones))
	for range originCopies - len(zones) {
		taker := 0
		for i, z := range zones {
			if len(z.relays)*groups[taker] > len(zones[taker].relays)*groups[i] {
				taker = i
			}
		}
		groups[taker]++
	}
	return groups
}

// arrange puts the region's strong relays into levels, and moves as few as it can.
func (z *zone) arrange(groups int, due uint64, now time.Time) {
	if len(z.relays) == 0 {
		return
	}
	version := min(due, z.version())
	left := z.chooseFeeders(version, now)

	// A holder that lacked what the others hold would fetch its share of that from the origin again.
	mayHold := func(n *node) bool { return n.weight > weakWeight && (n.level == 1 || n.version >= version) }
	holders := take(&left, groups*groupHolders, 1, mayHold)
	if len(holders) == 0 {
		holders = take(&left, 1, 1, anyNode)
	}
	if slices.ContainsFunc(holders, func(n *node) bool { return n.level != 1 }) {
		z.changed = now
	}
	second := take(&left, holderFanOut*len(holders), 2, anyNode)
	z.formGroups(holders, second, min(groups, len(holders)))
	z.top = slices.Concat(holders, second)

	levels := [][]*node{holders, second}
	for len(left) > 0 {
		levels = append(levels, take(&left, fanOut*len(levels[len(levels)-1]), uint8(len(levels)+1), anyNode))
	}
	for i, level := range levels {
		for _, n := range level {
			n.moveTo(uint8(i+1), now)
		}
	}
	z.feeders = slices.Concat(levels...)
}

// version is the newest that the region holds: by the word of most of its holders, or of its best few relays.
func (z *zone) version() uint64 {
	var held []uint64
	for _, n := range z.relays {
		if n.level == 1 {
			held = append(held, n.version)
		}
	}
	version := bestFew(z.relays, func(n *node) uint64 { return n.version })
	if len(held) > 0 {
		version = max(version, median(held))
	}
	return version
}

// chooseFeeders weighs the relays, and returns the strong ones, with as many others as they
// need help from. A relay that has lacked the version for long is weak.
func (z *zone) chooseFeeders(version uint64, now time.Time) (feeders []*node) {
	var current []*node
	for _, n := range z.relays {
		if n.version >= version {
			n.currentAt = now
		}
		if n.late = now.Sub(n.currentAt) > behindAfter; !n.late {
			current = append(current, n)
		}
	}
	// An unmeasured relay passes for a typical one. While most are, the first few to be measured may not be the best.
	typical := median(mapped(current, func(n *node) units.Rate { return n.rating.rate() }))
	if typical > 0 {
		z.best = bestFew(current, func(n *node) units.Rate { return n.rating.rate() })
		for _, n := range current {
			z.best = max(z.best, min(n.rating.Proven, n.rating.rate()))
		}
	}

	var weak []*node
	needed := float64(z.fast) / mostCopies
	strength := func(n *node) float64 {
		if z.best == 0 {
			return 1
		}
		return min(float64(cmp.Or(n.rating.rate(), typical))/float64(z.best), 1)
	}
	for _, n := range z.relays {
		if n.weigh(strength(n)); n.weight == weakWeight {
			weak = append(weak, n)
		} else {
			feeders = append(feeders, n)
			needed -= strength(n)
		}
	}
	if needed > 0 {
		sortByMerit(weak, fedLevel-1)
	}
	for _, n := range weak {
		if needed > 0 {
			feeders = append(feeders, n)
			needed -= strength(n) / 2
		} else {
			n.moveTo(n.lowestLevel(), now)
		}
	}
	return feeders
}

// weigh sets the weight of a relay that has that share of its region's best rate.
func (n *node) weigh(strength float64) {
	reaches := func(from float64, weight uint16) bool {
		return strength >= from || (n.weight >= weight && strength >= from*keptTo)
	}
	switch {
	case n.late || !reaches(halfFrom, halfWeight):
		n.weight = weakWeight
	case reaches(fullFrom, fullWeight):
		n.weight = fullWeight
	default:
		n.weight = halfWeight
	}
}

func anyNode(*node) bool { return true }

// take removes and returns up to count relays for a level: the best of those that are fit for it.
func take(from *[]*node, count int, level uint8, fit func(*node) bool) (taken []*node) {
	sortByMerit(*from, level)
	*from = slices.DeleteFunc(*from, func(n *node) bool {
		if len(taken) == count || !fit(n) {
			return false
		}
		taken = append(taken, n)
		return true
	})
	return taken
}

// sortByMerit orders relays for a level. One that is there already gives way only to a greater weight.
func sortByMerit(relays []*node, level uint8) {
	slices.SortFunc(relays, func(a, b *node) int {
		return cmp.Or(
			cmp.Compare(b.weight, a.weight),
			cmp.Compare(min(max(a.level, level), level+1), min(max(b.level, level), level+1)),
			cmp.Compare(b.rating.Proven, a.rating.Proven),
			cmp.Compare(b.rating.rate(), a.rating.rate()),
			cmp.Compare(b.level, a.level), // its move leaves no other place to fill
			cmp.Compare(a.seed, b.seed),
		)
	})
}

// formGroups divides the holders into groups, and the second level among those.
func (z *zone) formGroups(holders, second []*node, count int) {
	room := make([]int, count)
	for i := range holders {
		room[i%count]++
	}
	z.groups = deal(holders, 1, room)
	for i := range room {
		room[i] = (room[i]*len(second) + len(holders) - 1) / len(holders)
	}
	deal(second, 2, room)
}

// deal puts a level's relays into groups with that much room. Those that were at the level stay where they can.
func deal(relays []*node, level uint8, room []int) [][]*node {
	groups := make([][]*node, len(room))
	var moving []*node
	for _, n := range relays {
		if n.level == level && n.group < len(room) && len(groups[n.group]) < room[n.group] {
			groups[n.group] = append(groups[n.group], n)
		} else {
			moving = append(moving, n)
		}
	}
	for i := range groups {
		for ; len(moving) > 0 && len(groups[i]) < room[i]; moving = moving[1:] {
			moving[0].group = i
			groups[i] = append(groups[i], moving[0])
		}
		slices.SortFunc(groups[i], bySeed)
	}
	return groups
}

func bySeed(a, b *node) int { return cmp.Compare(a.seed, b.seed) }

func (n *node) moveTo(level uint8, now time.Time) {
	if n.level == n.told.Level && level != n.level {
		n.movedAt = now
	}
	n.level = level
}

func (n *node) lowestLevel() uint8 {
	if n.slow {
		return LastLevel
	}
	return fedLevel
}

// median returns the middle value, or the greater of two. It sorts values.
func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}
