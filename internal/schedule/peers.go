package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// A mirror has manyPeers, so that some always hold what it lacks and none
	// matters much. A link under slowLink (25 Mbit/s) is filled by fewPeers, and
	// would only spend more of itself on offers.
	manyPeers = 9
	fewPeers  = 4
	slowLink  = units.Rate(3e6)

	// farPeers may be much slower than the rest, since they join this mirror's
	// region to the others.
	farPeers = 2
	// A peer that fails twice running, or is one too many of the slow, is rested.
	failedRest = 30 * time.Second
	slowRest   = 5 * time.Minute
	// A liar spoils all that is under way before it is found, so it rests for many publishes.
	liarRest = time.Hour
)

// Peers chooses a mirror's peers among its candidates. The zero value is ready to use.
type Peers struct {
	rested map[string]time.Time // candidates that are passed over, and until when
}

// Choose takes the first of the candidates, for a link of that rate. Those that are
// rested only fill places that would otherwise be empty.
func (p *Peers) Choose(candidates []string, rate units.Rate) (peers []string) {
	count := manyPeers
	if rate > 0 && rate < slowLink {
		count = fewPeers
	}
	byRest := func(a, b string) int { return p.rested[a].Compare(p.rested[b]) }
	for _, name := range slices.SortedStableFunc(slices.Values(candidates), byRest) {
		if len(peers) < count && !slices.Contains(peers, name) {
			peers = append(peers, name)
		}
	}
	return peers
}

// Rested reports whether a candidate is being passed over.
func (p *Peers) Rested(name string) bool {
	_, rested := p.rested[name]
	return rested
}

// Cramped reports whether the source allows so few connections that none can be
// spared for anything but objects and offers.
func (s *Source) Cramped(now time.Time) bool {
	return s.refusals > 0 || s.mostRequests(now) < firstLimit
}

// Standing is how one peer has done.
type Standing struct {
	name    string
	lied    bool
	failing bool
	latency time.Duration // zero until it has been heard from
}

// Standings describes the peers, for [Peers.Review].
func (s *Scheduler) Standings(now time.Time) (standings []Standing) {
	for _, source := range s.sources {
		if source.Role != Peer {
			continue
		}
		standing := Standing{name: source.Name, lied: source.Banned(now), failing: source.failures >= 2}
		if source.RoundTrip() > 0 {
			standing.latency = source.Latency(now)
		}
		standings = append(standings, standing)
	}
	return standings
}

// Review rests the peers that have let the mirror down, so that other candidates
// get their places. Only what has arrived from them counts: a peer is slow if it
// takes over twice as long as the median one.
func (p *Peers) Review(standings []Standing, now time.Time) {
	if p.rested == nil {
		p.rested = map[string]time.Time{}
	}
	maps.DeleteFunc(p.rested, func(_ string, until time.Time) bool { return now.After(until) })
	var heard []Standing
	for _, peer := range standings {
		switch {
		case peer.lied:
			p.rested[peer.name] = now.Add(liarRest)
		case peer.failing:
			p.rested[peer.name] = now.Add(failedRest)
		case peer.latency > 0:
			heard = append(heard, peer)
		}
	}
	slices.SortStableFunc(heard, func(a, b Standing) int { return cmp.Compare(a.latency, b.latency) })
	slow := 0
	for _, peer := range heard {
		if peer.latency > 2*heard[len(heard)/2].latency {
			slow++
		}
		if slow > farPeers {
			p.rested[peer.name] = now.Add(slowRest)
		}
	}
}
