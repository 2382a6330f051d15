package origin

import (
	"context"
	"slices"
	"time"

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
	voters, asked, from := 0, 0, []uint64{n.config.ID}
	for _, m := range members {
		if m.Voter {
			voters++
		}
		if m.ID == n.config.ID || !m.Reachable || !m.Proven {
			continue
		}
		order := fetchOrder{tree, from}
		asked, from = asked+1, []uint64{m.ID, n.config.ID}
		go func() {
			_, err := fetchAheadCall.Do(ctx, n.peers.client(m.Member), order)
			counts <- err == nil && m.Voter
		}()
	}
	return awaitCount(counts, asked, voters/2)
}

func (n *node) fetchAhead(ctx context.Context, from control.Caller, order fetchOrder) (control.None, error) {
	if whole, err := n.store.Whole(order.Tree); whole || err != nil {
		return control.None{}, err
	}
	defer n.leases.use(order.Tree.String())()
	defer n.busy()()
	defer reportProgress(from, n.work)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// A deposed leader may never answer or hang up, and its successor often
		// makes the same tree, whose fetch would wait behind this one.
		n.awaitLeaderBesides(ctx, order.From)
		cancel()
	}()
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

// awaitLeaderBesides returns once a member leads that isn't the last of these, or ctx ends.
func (n *node) awaitLeaderBesides(ctx context.Context, members []uint64) {
	for ctx.Err() == nil {
		changed := n.raft.Changed()
		if leader := n.raft.Status().Leader.ID; leader != 0 && slices.Index(members, leader) != len(members)-1 {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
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
