package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A Fetcher fills a node's store from the other nodes. Its callers must hold a
// lease, or the collector may free what it has fetched.
type Fetcher struct {
	Store   *store.Store
	Board   *bulletin.Board
	Clients *peer.Clients

	inFlight keylock.Set[object.ID] // trees: an entry often arrives while its prefetch still runs
}

// Tree makes a tree whole in the store.
func (f *Fetcher) Tree(ctx context.Context, tree object.ID, pool *fetch.Pool) error {
	return f.tree(ctx, tree, pool, 0)
}

// HasMissed reports whether even a tree's top is lacking, once any prefetch has had what was pushed.
func (f *Fetcher) HasMissed(ctx context.Context, tree object.ID) bool {
	unlock, err := f.inFlight.Lock(ctx, tree)
	if err != nil {
		return false
	}
	defer unlock()
	return !f.Store.Holds(tree)
}

// tree is Tree with a time for which a source may wait for an object that it lacks.
func (f *Fetcher) tree(ctx context.Context, tree object.ID, pool *fetch.Pool, wait time.Duration) error {
	unlock, err := f.inFlight.Lock(ctx, tree)
	if err != nil {
		return err
	}
	defer unlock()
	err = transfer.Sync(ctx, f.Store, pool, tree, transfer.SyncOptions{Wait: wait})
	// The others may lack a file because it has been taken down. A node that is
	// behind meets the entries that name a file before the one that withdraws it.
	if Refusals(err) > 0 && f.updateTakedowns(ctx, f.Board.State().Takedowns.Serial+1) {
		_ = f.Board.SaveTakedowns() // or the sync fails again
		return transfer.Sync(ctx, f.Store, pool, tree, transfer.SyncOptions{Wait: wait})
	}
	return err
}

// Refusals returns how many sources answered that they lack what a fetch failed to get.
func Refusals(err error) int {
	incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
	if !ok {
		return 0
	}
	return incomplete.Refusals
}

// RequireTakedowns gets the takedown orders up to a serial. Call it before fetching a
// tree that was checked against them: an order that came afterwards could erase a
// file which was published after that order was lifted.
func (f *Fetcher) RequireTakedowns(ctx context.Context, serial uint64) error {
	if f.Board.State().Takedowns.Serial < serial {
		f.updateTakedowns(ctx, serial)
	}
	if f.Board.State().Takedowns.Serial < serial {
		return fail.As(fail.ErrUnavailable, "no other member gave the takedown orders")
	}
	_ = f.Board.SaveTakedowns() // the erasure tries again, and reports it
	return nil
}

// updateTakedowns asks the other members for their orders, and reports whether they reach that
// serial. It asks them all at once, or a silent one would use up the time of the rest.
func (f *Fetcher) updateTakedowns(ctx context.Context, serial uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	var reached atomic.Bool
	var requests sync.WaitGroup
	for _, source := range f.Clients.Readers() {
		requests.Go(func() {
			if f.Board.FetchTakedowns(ctx, source) == nil && f.Board.State().Takedowns.Serial >= serial {
				reached.Store(true)
				cancel()
			}
		})
	}
	requests.Wait()
	return reached.Load()
}

// InterruptedUpload makes a tree whole on a new leader, from what the other members
// received of an upload of the given size under the last one. That spares the
// publisher sending it again, which one that reads from a pipe can't do.
func (f *Fetcher) InterruptedUpload(ctx context.Context, members *peer.Membership, tree object.ID, bytes uint64) error {
	// The last leader is asked even if it is unreachable, but last: it may have lost its place to
	// a clogged link. Each other silent member would only add to the publisher's wait.
	var reachable, unreachable []fetch.Source
	last := members.LastFollowed()
	for _, m := range members.Status().Members {
		if !m.Reachable && (m.ID == last || last == 0) {
			unreachable = append(unreachable, f.Clients.Reader(m.Member))
		} else if m.Reachable && m.ID != members.Self {
			reachable = append(reachable, f.Clients.Reader(m.Member))
		}
	}
	pool := fetch.NewPool(fetch.PoolOptions{IdleTimeout: timeToResend(bytes)})
	pool.SetSources(append(reachable, unreachable...))
	defer f.Clients.CountFetched(pool)
	// Not f.Tree, which would wait again for a silent member, to ask it for takedown orders that a leader has.
	return transfer.Sync(ctx, f.Store, pool, tree, transfer.SyncOptions{})
}

// timeToResend estimates how long a publisher needs to upload so many bytes again.
// A silent member is not worth a longer wait.
func timeToResend(bytes uint64) time.Duration {
	const (
		bytesPerMillisecond = 100_000
		leastMilliseconds   = 700
		mostMilliseconds    = 20_000
	)
	return time.Duration(min(leastMilliseconds+bytes/bytesPerMillisecond, mostMilliseconds)) * time.Millisecond
}
