package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// A holder pings the origin's nodes every checkNodesEvery, and leaves one that has missed silentAfter pings running.
	checkNodesEvery = time.Second
	silentAfter     = 2
	// A node that comes back has no bundles until it has caught up. It is used again after backAfter more rounds.
	backAfter = 5
)

// nodeChecks finds the origin's nodes that are frozen or cut off, before a version needs them. A whole region
// waits for a holder, whose long poll and streams at such a node would only look idle.
type nodeChecks struct {
	mu     sync.Mutex
	missed map[*wire.Client]int // pings in a row, while another node answered
	owed   map[*wire.Client]int // rounds until it is used again
}

// answering returns the nodes that aren't silent. It leaves out those that lately were, unless there is no other.
func (c *nodeChecks) answering(nodes []*wire.Client) []*wire.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if steady := slices.DeleteFunc(slices.Clone(nodes), func(node *wire.Client) bool { return c.owed[node] > 0 }); len(steady) > 0 {
		return steady
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node *wire.Client) bool { return c.missed[node] >= silentAfter })
}

// run pings the nodes while the mirror is a holder, until ctx ends.
func (c *nodeChecks) run(ctx context.Context, s *sources) {
	for delay.Beat(ctx, checkNodesEvery) {
		nodes := s.origins()
		if len(nodes) < 2 || !s.holds() {
			nodes = nil
		}
		c.record(s, nodes, pingAll(ctx, nodes, announcingTime+3*s.pool.RoundTrip()))
	}
}

// record takes a round of pings, and tells the pool. If no node answers, the fault may be the mirror's.
func (c *nodeChecks) record(s *sources, nodes []*wire.Client, errs []error) {
	c.mu.Lock()
	before := c.missed
	missed, owed := map[*wire.Client]int{}, map[*wire.Client]int{}
	for i, node := range nodes {
		if errs[i] != nil && slices.Contains(errs, nil) {
			missed[node] = before[node] + 1
		}
		owed[node] = max(c.owed[node]-1, 0)
		if missed[node] >= silentAfter {
			owed[node] = backAfter
		}
	}
	c.missed, c.owed = missed, owed
	c.mu.Unlock()

	for i, node := range nodes {
		switch {
		case missed[node] >= silentAfter:
			s.pool.BackOff(node, errs[i])
			s.reviewWatch()
		case errs[i] == nil && before[node] >= silentAfter:
			s.pool.Recovered(node)
		}
	}
}

// pingAll returns why each node didn't answer in time, if only with "busy".
func pingAll(ctx context.Context, nodes []*wire.Client, timeout time.Duration) []error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs := make([]error, len(nodes))
	var pings sync.WaitGroup
	for i, node := range nodes {
		pings.Go(func() {
			if err := node.Ping(ctx); !errors.Is(err, wire.ErrBusy) {
				errs[i] = err
			}
		})
	}
	pings.Wait()
	return errs
}

// holds reports whether the mirror's plan gives it a share.
func (s *sources) holds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan.Share() > 0
}
