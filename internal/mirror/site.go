package mirror

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const (
	// The origin's nodes are timed at once, and then at doubling intervals up to timeNodesEvery.
	timeNodesEvery = 10 * time.Minute
	timeNodeWithin = 5 * time.Second
)

// A site says where a mirror is, if the origin's nodes are far apart. Its distance to the leader
// won't do, since every election would then move it. The zero value is for nodes that are side by side.
type site struct {
	Node      int           `json:"node"` // see [fleet.Report.Site]
	RoundTrip time.Duration `json:"round_trip"`
}

// siteAt returns the site at these distances from the origin's nodes. While some are
// zero, for unknown, it keeps the last one: the nearest node may be down.
func siteAt(distances []time.Duration, last site) site {
	known := slices.DeleteFunc(slices.Clone(distances), func(d time.Duration) bool { return d == 0 })
	if len(known) == 0 || (len(known) < len(distances) && last != site{}) {
		return last
	}
	least := slices.Min(known)
	if !schedule.MuchFurther(slices.Max(known), least) {
		return site{}
	}
	near := func(d time.Duration) bool { return d > 0 && !schedule.MuchFurther(d, least) }
	return site{slices.IndexFunc(distances, near), least.Round(time.Millisecond) + time.Millisecond}
}

// locate returns the mirror's site, given its last.
func (s *sources) locate(last site) site {
	s.mu.Lock()
	defer s.mu.Unlock()
	nodes := s.listed
	if len(nodes) == 0 {
		nodes = s.repo.OriginURLs()
	}
	byURL := map[string]time.Duration{}
	for _, stat := range s.pool.Stats() {
		if url := stat.Source.String(); slices.Contains(nodes, url) {
			byURL[url] = stat.Distance
		}
	}
	var distances []time.Duration
	for _, url := range slices.Sorted(maps.Keys(byURL)) {
		distances = append(distances, byURL[url])
	}
	return siteAt(distances, last)
}

// timeNodes tells the pool how far away each of the origin's nodes is, until ctx ends.
func (m *Mirror) timeNodes(ctx context.Context) {
	for wait := time.Duration(0); delay.For(ctx, wait); wait = min(2*wait+time.Second, timeNodesEvery) {
		nodes := m.sources.origins()
		if len(nodes) < 2 {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, timeNodeWithin)
		var pings sync.WaitGroup
		for _, node := range nodes {
			pings.Go(func() { _ = node.Ping(m.timing(limited, node)) }) // one that is down stays unknown
		}
		pings.Wait()
		cancel()
		m.sources.reviewWatch()
	}
}
