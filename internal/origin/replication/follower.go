package replication

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// pushWait is the longest that a request waits for what was pushed, before it fetches that.
const pushWait = 4 * time.Second

// wholeBytes is the most that an object's size may be guessed at, since a larger one is asked for in parts.
const wholeBytes = 14_000

// Follower is the receiving side of the two prefetches.
type Follower struct {
	Members *peer.Membership
	Fetcher *Fetcher
	Inbox   *Inbox
	Leases  *lease.Table
	// Keep is given each request whose tree has become whole, and makes that durable.
	Keep func(Request) error

	tooLarge sync.Map // of refusedUpload, by publisher
}

// A refusedUpload is a publisher's last that passed its quota, and the room that there was for it.
type refusedUpload struct {
	name string
	room uint64
}

// Prefetch carries out the leader's request.
func (f *Follower) Prefetch(ctx context.Context, request Request) error {
	defer f.Leases.UseForLeader(request.Upload)()
	// A deposed leader may never answer or hang up, and its successor often
	// makes the same tree, whose fetch would wait behind this one.
	ctx, cancel := f.Members.Until(ctx, func(s consensus.Status) bool {
		senderLeads := slices.Index(request.From, s.Leader.ID) == len(request.From)-1
		return s.Leader.ID != 0 && !senderLeads
	})
	defer cancel()

	if !request.Staged {
		f.Inbox.Priority.PauseFor(request.PushedBytes)
	}
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	arrived := func(bytes int) {
		if err := f.chargeRest(request, bytes); err != nil {
			refuse(err)
		}
	}
	var sources []fetch.Source
	for _, id := range request.From {
		if m, known := f.Members.Lookup(id); known {
			sources = append(sources, member{f.Fetcher.Clients.Reader(m), request.Staged, arrived})
		}
	}
	pool := newChainPool(sources)
	defer f.Fetcher.Clients.CountFetched(pool)

	var err error
	if request.Tree.IsZero() {
		err = f.fetchBatch(ctx, request, pool)
	} else {
		err = f.fetchTree(ctx, request, pool)
	}
	if refusal := context.Cause(ctx); err != nil && errors.Is(refusal, store.ErrFull) {
		err = refusal
	}
	if disk.IsFault(err) {
		f.Leases.Evict(request.Upload)
	}
	return err
}

// checkQuota remembers a refusal, so that the upload's tree is refused too.
func (f *Follower) checkQuota(upload string) error {
	err := f.Leases.CheckQuota(upload)
	if own, held := f.Leases.Charged(upload); err != nil && own > 0 {
		f.tooLarge.Store(lease.PublisherOf(upload), refusedUpload{upload, f.Leases.Free() + held})
	}
	return err
}

// chargeRest counts what a tree's fetch brings in place of batches that this node was too slow for.
// It checks the quota as often as those would have.
func (f *Follower) chargeRest(request Request, bytes int) error {
	if request.UploadBytes == 0 {
		return nil
	}
	defer f.Leases.UseForLeader(request.Upload)() // a reply may outlast its request
	own, _ := f.Leases.Charged(request.Upload)
	if own >= request.UploadBytes {
		return nil
	}
	f.Leases.Charge(request.Upload, bytes)
	if own%BatchBytes+uint64(bytes) < BatchBytes {
		return nil
	}
	return f.checkQuota(request.Upload)
}

// fetchBatch counts against the publisher's quota, as the upload may never be published.
func (f *Follower) fetchBatch(ctx context.Context, request Request, pool *fetch.Pool) error {
	if err := f.checkQuota(request.Upload); err != nil {
		return err
	}
	f.Inbox.Await(ctx, pushWait, request.Pushed...)
	err := f.fetchObjects(ctx, request, pool)
	f.Leases.Charge(request.Upload, max(request.PushedBytes, int(pool.Received())))
	return err
}

func (f *Follower) fetchTree(ctx context.Context, request Request, pool *fetch.Pool) error {
	last, _ := f.tooLarge.Load(lease.PublisherOf(request.Upload))
	if refused, ok := last.(refusedUpload); ok && refused.name == request.Upload && f.Leases.Free() <= refused.room+refused.room/8 {
		return fail.As(store.ErrFull, "no space left for this publisher") // the tree would bring all that the batches were refused
	}
	if err := f.Fetcher.RequireTakedowns(ctx, request.Takedowns); err != nil {
		return err
	}
	unlock, err := f.Fetcher.inFlight.Lock(ctx, request.Tree) // or the tree's entry would fetch what is on its way
	if err != nil {
		return err
	}
	f.Inbox.Await(ctx, pushWait, request.Pushed...)
	f.finishPush(ctx, request)
	unlock()
	_ = f.fetchObjects(ctx, request, pool) // the tree may not need them all, and its fetch says if it does
	if f.Fetcher.TakeWithHole(ctx, request.Tree, request.Extends, pool) {
		return f.Keep(request)
	}
	if err := f.Fetcher.tree(ctx, request.Tree, pool, chainWait); err != nil {
		return err
	}
	return f.Keep(request)
}

func (f *Follower) fetchObjects(ctx context.Context, request Request, pool *fetch.Pool) error {
	var lacking []fetch.Item
	for _, id := range request.Objects {
		if held, _ := f.Fetcher.Store.Has(id); !held { // Put meets the same error
			lacking = append(lacking, fetch.Item{ID: id, Size: min(request.ObjectBytes, wholeBytes)})
		}
	}
	w := f.Fetcher.Store.NewWriter()
	err := pool.Stream(ctx, fetch.Batch{Items: lacking, Wait: chainWait}, w.Put)
	return cmp.Or(err, w.Flush())
}

// newChainPool returns a pool for one request, so that no member is passed over
// for having failed in another place in the chain.
func newChainPool(sources []fetch.Source) *fetch.Pool {
	pool := fetch.NewPool(fetch.PoolOptions{})
	if len(sources) > 1 {
		sources[0] = predecessor{sources[0], pool}
	}
	pool.SetSources(sources)
	return pool
}

// A member is another node, which is told whether the objects are a stage's.
type member struct {
	fetch.Source
	staged  bool
	arrived func(bytes int)
}

func (m member) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	return m.Source.Objects(wire.Spreading(ctx, wire.Spread{Stage: m.staged}), ids, wait, func(r object.Record) error {
		m.arrived(len(r.Data))
		return each(r)
	})
}

// A predecessor is the follower before this one in the chain. The pool backs off from
// it as soon as it lacks an object even after the wait. Otherwise one that can't
// fetch would cost chainWait at each level of the tree.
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
