package origin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
)

// fetchAheadCall has a follower fetch what the leader is about to propose, so
// that its entry won't hold up the log.
const fetchAheadCall control.Call[fetchOrder, control.None] = "/v1/peer/fetch"

// chainWait is how long a follower waits for the one before it to get an object.
const chainWait = 200 * time.Millisecond

type fetchOrder struct {
	Upload string `json:"upload"` // names the lease
	// Objects are fetched first. With a Tree, they save a round trip for each of its levels.
	Objects []object.ID `json:"objects,omitempty"`
	Tree    object.ID   `json:"tree,omitzero"`
	// From are the members to ask, in order. The first may still be fetching too,
	// and the last is the leader.
	From []uint64 `json:"from"`
	// Takedowns is the serial of the orders that Tree was judged under.
	Takedowns uint64 `json:"takedowns,omitempty"`
}

// chain lists the followers in the order in which bytes pass through them.
func (n *node) chain() (chain []consensus.Member) {
	for _, m := range n.standing.Load().Members {
		if m.ID != n.config.ID && m.Reachable && m.Proven && m.Voter {
			chain = append(chain, m.Member)
		}
	}
	return chain
}

// spread has the followers fetch the rest of a tree, each from the one before it,
// so that the leader's link carries one copy. It returns true once enough of them
// for a majority hold it, and the rest go on a little past ctx. No promise depends on it.
func (f *forwarder) spread(ctx context.Context, tree object.ID, newNodes []object.ID) (enough bool) {
	n := f.node
	defer n.busy()()
	ordering := outlast(f.term, ctx)
	chain := n.chain()
	objects := append(f.handOver(), newNodes...)
	counts := make(chan bool, len(chain))
	from := []uint64{n.config.ID}
	for _, m := range chain {
		order := fetchOrder{Upload: f.upload, Objects: objects, Tree: tree, From: from, Takedowns: n.takedowns().Serial}
		from = []uint64{m.ID, n.config.ID}
		go func() {
			f.awaitParcels(ordering, m.ID)
			counts <- n.order(ordering, m, order) == nil
		}()
	}
	return awaitCount(ctx, counts, len(chain), n.majority()-1)
}

// finishTime is how long the slower followers may go on fetching once a publish
// is over. Stopping them would close their connections, and they would fetch the
// same bytes again for the entry, just when mirrors ask them for the version.
const finishTime = time.Second

// outlast returns a context that ends with the term, or finishTime after work.
func outlast(term, work context.Context) context.Context {
	ctx, cancel := context.WithCancel(term)
	context.AfterFunc(work, func() { time.AfterFunc(finishTime, cancel) })
	return ctx
}

func (n *node) order(ctx context.Context, m consensus.Member, order fetchOrder) error {
	// One that is no longer heard can't count for the entry, and may be long in failing.
	ctx, cancel := n.until(ctx, func(s consensus.Status) bool { return !hears(s, m.ID) })
	defer cancel()
	_, err := fetchAheadCall.Do(ctx, n.peers.client(m), order)
	return err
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
	defer n.leases.borrow(order.Upload)()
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
	err := n.obey(ctx, order, pool)
	if isDiskFault(err) {
		n.leases.makeRoom(order.Upload)
	}
	return control.None{}, err
}

func (n *node) obey(ctx context.Context, order fetchOrder, pool *fetch.Pool) error {
	if order.Tree.IsZero() { // it may never be published
		if err := n.checkShare(order.Upload); err != nil {
			return err
		}
		defer func() { n.leases.receive(order.Upload, int(pool.Received())) }()
	}
	if err := n.needTakedowns(ctx, order.Takedowns); err != nil {
		return err
	}
	lacking := slices.DeleteFunc(order.Objects, func(id object.ID) bool {
		held, _ := n.store.Has(id) // Put meets the same error
		return held
	})
	w := n.store.NewWriter()
	if err := cmp.Or(pool.Stream(ctx, fetch.Batch{Items: fetch.Unsized(lacking...), Wait: chainWait}, w.Put), w.Flush()); order.Tree.IsZero() {
		return err // the tree may not need them all, and its fetch says if it does
	}
	if err := n.fetchTree(ctx, order.Tree, pool, chainWait); err != nil {
		return err
	}
	n.patches.Prepare(n.head().Tree, order.Tree)
	return n.pins.pinUntil(0, order.Tree) // so the entry finds nothing left to sync but itself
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
			p.pool.BackOff(p, nil)
		}
		return each(r)
	})
}
