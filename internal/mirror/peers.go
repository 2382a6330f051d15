package mirror

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/units"
)

const (
	// A mirror has manyPeers, so that some always hold what it lacks and none
	// matters much. A link under slowLink (25 Mbit/s) is filled by fewPeers, and
	// would only spend more of itself on offers.
	manyPeers = 12
	fewPeers  = 4
	slowLink  = units.Rate(3e6)

	// farPeers may be much slower than the rest, since they join this mirror's
	// region to the others.
	farPeers = 2
	// A peer that fails twice running, or is one too many of the slow, is rested.
	failedRest = 30 * time.Second
	slowRest   = 5 * time.Minute
)

// choosePeers takes the first of the candidates. Those that are rested only fill
// places that would otherwise be empty.
func choosePeers(candidates []string, rested map[string]time.Time, rate units.Rate) (peers []string) {
	count := manyPeers
	if rate > 0 && rate < slowLink {
		count = fewPeers
	}
	byRest := func(a, b string) int { return rested[a].Compare(rested[b]) }
	for _, url := range slices.SortedStableFunc(slices.Values(candidates), byRest) {
		if len(peers) < count && !slices.Contains(peers, url) {
			peers = append(peers, url)
		}
	}
	return peers
}

// rest passes over the peers that have let the mirror down, so that other
// candidates get their places.
func (s *sources) rest(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.rested, func(_ string, until time.Time) bool { return now.After(until) })
	peers := slices.DeleteFunc(s.pool.Stats(), func(stat fetch.SourceStats) bool {
		return !slices.ContainsFunc(s.peers, named(stat.Source.String()))
	})
	for url, rest := range toRest(peers) {
		s.rested[url] = now.Add(rest)
	}
}

// toRest says which peers to rest, and for how long. Only what has arrived from
// them counts: a peer is slow if it takes over twice as long as the median one.
func toRest(peers []fetch.SourceStats) map[string]time.Duration {
	rests := map[string]time.Duration{}
	var heard []fetch.SourceStats
	for _, peer := range peers {
		switch {
		case peer.Lied || peer.Failures >= 2:
			rests[peer.Source.String()] = failedRest
		case peer.RoundTrip > 0:
			heard = append(heard, peer)
		}
	}
	slices.SortFunc(heard, func(a, b fetch.SourceStats) int { return cmp.Compare(a.Latency, b.Latency) })
	slow := 0
	for _, peer := range heard {
		if peer.Latency > 2*heard[len(heard)/2].Latency {
			slow++
		}
		if slow > farPeers {
			rests[peer.Source.String()] = slowRest
		}
	}
	return rests
}
