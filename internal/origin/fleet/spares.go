package fleet

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// spareCount is how many relays a mirror is told of, apart from its plan.
	spareCount = 12
	// One spare in farEvery is from another region, which joins the regions up while the origin is down.
	farEvery = 6
)

// SumOf tells two lists of spares apart in a few bytes.
func SumOf(spares []string) uint64 { return hashOf(strings.Join(spares, " ")) }

// sparesFor lists the relays for n to try if its plan fails it, best first.
func (p *planner) sparesFor(n *node) []string {
	home := p.regions[p.centres.nearest(n.roundTrip)]
	var elsewhere []*node
	for _, g := range p.regions {
		if g != home {
			elsewhere = append(elsewhere, n.draw(g.spares, spareCount)...)
		}
	}
	spares := n.draw(home.spares, spareCount)
	for i, far := range n.draw(elsewhere, spareCount) {
		spares = slices.Insert(spares, min((i+1)*farEvery-1, len(spares)), far)
	}
	return mapped(spares[:min(len(spares), spareCount)], func(relay *node) string { return relay.url })
}

// draw picks up to count relays by weighted rendezvous hashing. Each mirror ranks them in an
// order of its own, so followers spread evenly, and a relay that comes or goes changes one place in a list.
func (n *node) draw(relays []*node, count int) []*node {
	type scored struct {
		relay *node
		score float64
	}
	best := make([]scored, 0, count+1)
	for _, relay := range relays {
		if len(best) == count && 1-uniform(n.seed, relay.seed) >= best[count-1].score*fullWeight {
			continue // its score is no less than that, and a logarithm would double the register's work
		}
		own := score(n.seed, relay.seed, float64(relay.weight))
		if relay.slow {
			own *= fullWeight
		}
		if (len(best) == count && own >= best[count-1].score) || relay.url == n.url || n.aheadOf(relay) {
			continue
		}
		at, _ := slices.BinarySearchFunc(best, own, func(s scored, own float64) int { return cmp.Compare(s.score, own) })
		best = slices.Insert(best, at, scored{relay, own})
		best = best[:min(len(best), count)]
	}
	return mapped(best, func(s scored) *node { return s.relay })
}
