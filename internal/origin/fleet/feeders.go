package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// feedersEach is how many feeders a fast mirror has. A slow one has one, since more connections would overrun its link's queue.
	feedersEach  = 4
	standbyEach  = 2
	partnersEach = 3
	// trialFollowers are enough for a relay to show that it is strong, or that it isn't.
	trialFollowers = 6
	// holderLoad is what a holder's load counts for. In a long transfer its followers take more than their
	// part, since it has everything first, and the whole region goes at the pace that they leave it.
	// It is spared only while the other relays send under fullCopies.
	holderLoad = 1.25
	fullCopies = 3.75
	// A mirror is slow if it receives at under slowRate, and under a slowFactor'th of what its
	// region's typical relay does. So a fleet that is slow all over has no slow mirrors.
	slowRate   = units.Rate(2e6)
	slowFactor = 3
	// slowEach is how many slow mirrors a weak relay feeds at most.
	slowEach = 3
)

// classify decides whether n is slow. It stays so until it receives half as fast again.
func (n *node) classify(typical units.Rate, now time.Time) {
	limit := min(slowRate, typical/slowFactor)
	if n.slow {
		limit += limit / 2
	}
	starvedRelay := n.relay && n.peak.Down > 2*slowRate
	n.slow = n.down > 0 && n.down < limit && !starvedRelay
	if n.level >= fedLevel {
		n.moveTo(n.lowestLevel(), now)
	}
}

// dividesFor reports whether n is to ask each holder for its share. That saves a hop, and
// so is for every fast mirror if a few holders are all the feeders that there are.
// Among more, the largest share would be too much to send to every mirror.
func (g *region) dividesFor(n *node, level uint8) bool {
	switch {
	case len(g.groups) == 0:
		return false
	case g.starved: // a feeder would have nothing to give for a minute
		return true
	case level > holderLevel && !g.groups[0][0].likelyStrong(): // with feeders, a weak holder holds up only the others
		return false
	}
	return level < firstFedLevel || (len(g.groups[0]) == len(g.feeders) && len(g.feeders) <= fewHolders && !n.slow)
}

// feedersFor returns the feeders for n to have at a level.
func (g *region) feedersFor(n *node, level uint8, balance bool) []*node {
	if level != LastLevel {
		return n.choose(g.feedersAbove(n, level), feedersEach, g.trialsEach(), balance)
	}
	if weak := g.weakRelaysFor(n); len(weak) > 0 {
		return n.choose(weak, 1, 1, false)
	}
	return n.choose(g.feedersAbove(n, level), 1, 1, false)
}

// trialsEach is how many of a mirror's feeders may be on trial: one, which its others can make up for,
// or two if each trial would otherwise have too few followers.
func (g *region) trialsEach() int {
	trials := countOnTrial(g.feeders)
	if proven := len(g.feeders) - trials; proven < feedersEach || proven*mostCopies < g.fast {
		return feedersEach
	}
	return min(1+trials*trialFollowers/max(g.fast, 1), feedersEach/2)
}

// onTrial reports whether n's uplink has yet to be shown strong. A burst can mislead
// its followers, so its own measure decides if it has one.
func (n *node) onTrial() bool {
	if n.rating.measures {
		return n.peak.Sent < ampleRate
	}
	return !n.rating.proven()
}

func countOnTrial(relays []*node) (count int) {
	for _, n := range relays {
		if n.onTrial() {
			count++
		}
	}
	return count
}

// feedersAbove returns the feeders above a level, without those that lack a version which n has long held.
func (g *region) feedersAbove(n *node, level uint8) []*node {
	above := slices.DeleteFunc(slices.Clone(g.feeders), func(f *node) bool { return f.level >= level })
	if current := slices.DeleteFunc(slices.Clone(above), n.aheadOf); len(current) > 0 {
		return current
	}
	return above
}

// weakRelaysFor returns the relays that feed no fast mirror, and can feed the slow mirror n.
func (g *region) weakRelaysFor(n *node) (weak []*node) {
	for _, relay := range g.relays {
		others := len(relay.followers)
		if slices.Contains(n.sources, relay) {
			others--
		}
		// A rating is about twice what a relay has sent at.
		room := others < slowEach && relay.rating.rate() >= 2*slowRate*units.Rate(others+1)
		if room && relay.level == fedLevel && !n.aheadOf(relay) {
			weak = append(weak, relay)
		}
	}
	return weak
}

// partnersFor draws some weak relays for n, if it is fast and feeds no fast mirror.
func (g *region) partnersFor(n *node, level uint8) []*node {
	if level != fedLevel || g.starved {
		return nil
	}
	unfit := func(relay *node) bool { return relay.level != fedLevel || relay.told.Level != fedLevel }
	return n.draw(slices.DeleteFunc(slices.Clone(g.relays), unfit), partnersEach)
}

func (n *node) aheadOf(relay *node) bool { return relay.late && relay.version < n.version }

// choose returns up to count of the candidates, of which so many may be on trial: those that n has, and
// then the least loaded. To balance them, it swaps one that is far more loaded than another would be.
func (n *node) choose(candidates []*node, count, trials int, balance bool) []*node {
	var chosen, others []*node
	oneTooMany := func(c *node) bool { return trials < count && c.onTrial() && countOnTrial(chosen) >= trials }
	for _, c := range candidates {
		if len(chosen) < count && slices.Contains(n.sources, c) && !oneTooMany(c) {
			chosen = append(chosen, c)
		} else {
			others = append(others, c)
		}
	}
	for len(chosen) < count || balance {
		if others = slices.DeleteFunc(others, oneTooMany); len(others) == 0 {
			break
		}
		idlest := slices.MinFunc(others, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.loadWith(1), b.loadWith(1)), cmp.Compare(n.affinity(a), n.affinity(b)))
		})
		if len(chosen) == count {
			busiest := slices.MaxFunc(chosen, func(a, b *node) int { return cmp.Compare(a.loadWith(0), b.loadWith(0)) })
			if busiest.loadWith(-1) <= idlest.loadWith(1) {
				break
			}
			chosen = slices.DeleteFunc(chosen, func(c *node) bool { return c == busiest })
		}
		chosen = append(chosen, idlest)
		others = slices.DeleteFunc(others, func(c *node) bool { return c == idlest })
	}
	slices.SortFunc(chosen, bySeed)
	return chosen
}

// loadWith is how many copies a relay would send for each unit of its weight, if it were a feeder of so many more fast mirrors.
func (n *node) loadWith(more int) float64 {
	copies := n.copies + float64(more)/feedersEach
	if n.level == holderLevel {
		copies = max(copies, min(holderLoad*copies, fullCopies))
	}
	return copies / float64(n.weight)
}

// affinity gives each mirror a lasting order of the relays that is its own.
func (n *node) affinity(relay *node) uint64 { return mix(n.seed ^ mix(relay.seed)) }

// follow replaces n's sources.
func (n *node) follow(sources []*node) {
	for _, source := range n.sources {
		source.followers = slices.DeleteFunc(source.followers, func(other *node) bool { return other == n })
		source.copies -= n.demand()
	}
	n.sources = sources
	for _, source := range n.sources {
		source.followers = append(source.followers, n)
		source.copies += n.demand()
	}
	n.crowds = mapped(sources, (*node).witnesses)
}

// demand is the part of a copy that n takes from each source. It is a multiple of 1/64, so that sums are exact.
func (n *node) demand() float64 { return float64(64/max(len(n.sources), feedersEach)) / 64 }
