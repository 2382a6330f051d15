package fleet

import (
	"slices"
	"time"
)

// Mirrors that are about equally far from the same node of the origin make a region. That is
// all that the register knows of where they are. It is often wrong about two
// of them, which costs little: a mirror takes less from a feeder that proves slow.
const (
	// rttStep is the precision to which round trips are compared.
	rttStep = 5 * time.Millisecond
	// farthest caps a round trip, so that a few full links make no region.
	farthest = 250 * time.Millisecond
	// Round trips to different sites are laid end to end, on a line that reaches lastPosition.
	mostSites    = 5
	lastPosition = mostSites * farthest
	// regionGap is the least distance between the centres of two regions.
	regionGap = 30 * time.Millisecond
	// smallestRegion is the least share of the relays that makes a region. A few
	// liars or outliers would otherwise have a group of holders to themselves.
	smallestRegion = 0.1
	// centreMoves is how often each centre is placed again.
	centreMoves = 2
	// worthMoving is how much nearer new centres must be to the average relay
	// before they replace the old ones.
	worthMoving = 2 * time.Millisecond
)

// position is the mirror's place on that line, or zero if it doesn't know.
func (r Report) position() time.Duration {
	if r.OriginRTT == 0 {
		return 0
	}
	return time.Duration(r.Site)*farthest + r.OriginRTT
}

// centres are the regions' typical round trips, in rising order.
type centres []time.Duration

// nearest returns the index of the centre nearest to rtt.
func (c centres) nearest(rtt time.Duration) int {
	best := 0
	for i, centre := range c {
		if (rtt - centre).Abs() < (rtt - c[best]).Abs() {
			best = i
		}
	}
	return best
}

// rttCounts is a histogram of round trips, in steps of rttStep.
type rttCounts [lastPosition/rttStep + 1]int

// distance adds up how far each round trip is from its nearest centre.
func (h *rttCounts) distance(c centres) time.Duration {
	var total time.Duration
	for i, count := range h {
		if count > 0 {
			rtt := time.Duration(i) * rttStep
			total += time.Duration(count) * (rtt - c[c.nearest(rtt)]).Abs()
		}
	}
	return total
}

// findCentres divides the relays into at most originCopies regions, by greedy
// k-medians. It returns old if that is nearly as good, and never returns none.
func findCentres(roundTrips []time.Duration, old centres) centres {
	var counts rttCounts
	measured := 0
	for _, rtt := range roundTrips {
		if rtt > 0 {
			counts[rtt.Round(rttStep)/rttStep]++
			measured++
		}
	}
	if measured == 0 {
		return centres{0}
	}
	var found centres
	for range originCopies {
		found = counts.addCentre(found)
	}
	for range centreMoves * len(found) { // the first were placed with no regard to the others
		if moved := counts.addCentre(found[1:]); len(moved) == len(found) {
			found = moved
		}
	}
	slices.Sort(found)
	if len(old) == len(found) && counts.distance(old) <= counts.distance(found)+time.Duration(measured)*worthMoving {
		return old
	}
	return found
}

// addCentre adds the centre that shortens the distances most, if there is room for one.
func (h *rttCounts) addCentre(c centres) centres {
	best := c
	for i, count := range h {
		rtt := time.Duration(i) * rttStep
		crowded := len(c) > 0 && (rtt-c[c.nearest(rtt)]).Abs() < regionGap
		if count == 0 || crowded {
			continue
		}
		tried := append(slices.Clone(c), rtt)
		if h.shareOfLast(tried) < smallestRegion {
			continue
		}
		if len(best) == len(c) || h.distance(tried) < h.distance(best) {
			best = tried
		}
	}
	return best
}

// shareOfLast returns the share of the round trips that are nearest to the last centre.
func (h *rttCounts) shareOfLast(c centres) float64 {
	var nearest, all int
	for i, count := range h {
		all += count
		if c.nearest(time.Duration(i)*rttStep) == len(c)-1 {
			nearest += count
		}
	}
	return float64(nearest) / float64(all)
}
