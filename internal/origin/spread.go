package origin

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
)

// fetchAheadCall has a follower fetch a tree that the leader is about to
// propose, so that its entry won't hold up the log.
const fetchAheadCall control.Call[fetchOrder, control.None] = "/v1/peer/fetch"

// chainWait is how long a follower waits for the one before it to get an object.
const chainWait = 200 * time.Millisecond

type fetchOrder struct {
	Tree object.ID `json:"tree"`
	// From are the members to ask, in order. The first may still be fetching too,
	// and the last is the leader.
	From []uint64 `json:"from"`
}

// spread has the other members fetch a tree, each from the one before it, so
// that the leader's link carries one copy. It returns true once enough of them
// for a majority hold it, and the rest go on until ctx ends. No promise depends on it.
func (n *node) spread(ctx context.Context, tree object.ID) (enough bool) {
	defer n.busy()()
	members := n.standing.Load().Members
	counts := make(chan bool, len(members))
	asked, from := 0, []uint64{n.config.ID}
	for _, m := range members {
		if m.ID == n.config.ID || !m.Reachable || !m.Proven {
			continue
		}
		order := fetchOrder{tree, from}
		asked, from = asked+1, []uint64{m.ID, n.config.ID}
		go func() {
			// One that is no longer heard can't count for the entry, and may be long in failing.
			ctx, cancel := n.until(ctx, func(s consensus.Status) bool { return !hears(s, m.ID) })
			defer cancel()
			_, err := fetchAheadCall.Do(ctx, n.peers.client(m.Member), order)
			counts <- err == nil && m.Voter
		}()
	}
	return awaitCount(ctx, counts, asked, n.majority()-1)
}

func hears(s consensus.Status, id uint64) bool {
	for _, m := range s.Members {
		if m.ID == id {
			return m.Reachable
		}
	}
	return false
}

func (n *node) fetchAhead(ctx context.Context, from control.Caller, order fetchOrder) (control.None, error) {
	if whole, err := n.store.Whole(order.Tree); whole || err != nil {
		return control.None{}, err
	}
	defer n.leases.use(order.Tree.String())()
	defer n.busy()()
	defer reportProgress(from, n.work)()
	// A deposed leader may never answer or hang up, and its successor often
	// makes the same tree, whose fetch would wait behind this one.
	ctx, cancel := n.until(ctx, func(s consensus.Status) bool {
		return s.Leader.ID != 0 && slices.Index(order.From, s.Leader.ID) != len(order.From)-1
	})
	defer cancel()
	var sources []fetch.Source
	for _, id := range order.From {
		if m, known := n.member(id); known {
			sources = append(sources, n.peers.source(m))
		}
	}
	pool := newChain(sources)
	defer func() { n.peers.chained.Add(pool.Received()) }()
	if err := n.fetchTree(ctx, order.Tree, pool, chainWait); err != nil {
		return control.None{}, err
	}
	return control.None{}, n.store.Sync()
}

// until returns a context that also ends once the node's standing meets a condition.
func (n *node) until(ctx context.Context, met func(consensus.Status) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			changed := n.raft.Changed()
			if met(n.raft.Status()) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

// newChain returns a pool for one order, so that no member is passed over for
// what it did in another role.
func newChain(sources []fetch.Source) *fetch.Pool {
	pool := fetch.NewPool(fetch.PoolOptions{})
	if len(sources) > 1 {
		sources[0] = predecessor{sources[0], pool}
	}
	pool.SetSources(sources)
	return pool
}

// A predecessor is benched once it has kept its follower waiting in vain.
// Otherwise one that can't fetch would cost chainWait at each level of the tree.
type predecessor struct {
	fetch.Source
	pool *fetch.Pool
}

func (p predecessor) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	return p.Source.Objects(ctx, ids, wait, func(r object.Record) error {
		if r.Codec == object.Missing {
			p.pool.Bench(p, nil)
		}
		return each(r)
	})
}
