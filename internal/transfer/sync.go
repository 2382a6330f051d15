// Package transfer fills a store from a pool of sources. Mirrors and origin nodes use it alike,
// to copy trees and to repair damage.
//
// [Sync] is a pipeline of three stages:
//
//  1. The prefetcher fetches manifest nodes, as far ahead as it can (prefetch.go).
//  2. The walker follows in strict tree order, and requests the blobs that the store lacks
//     (walker.go). Every mirror thus wants the same bytes in the same order, and can be fed by
//     one that is still receiving them. On a fast link, idle cores look up the subtrees that it
//     is about to reach (readahead.go).
//  3. The sealer seals each node once everything before it has arrived.
//
// A subtree is skipped only if the store has sealed it: holding a node proves nothing about its
// children. All progress is in the store, so a sync may be stopped at any point and resumed
// towards the same tree or another. Memory depends on the depth of the tree and not on its
// size.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// SyncOptions tunes a Sync. The zero value is ready to use.
type SyncOptions struct {
	// Version, unless 0, is that of the tree, which the pool's peers may still be
	// receiving. Each object is then asked for along the pool's routes.
	Version uint64
	// Priority is [fetch.Staging] for a tree that spreads in the same way before it is a version.
	// Such a sync stands aside, at once, while the pool fetches any version.
	Priority fetch.Priority
	// Wait lets a source hold a request open that long for objects that it is
	// still receiving.
	Wait time.Duration
	// Cutoffs are rising stamps. Each makes a pass that fetches only the files
	// stamped no later, so that those least likely to change are fetched first.
	Cutoffs []int64
	// InOrder is for a copy so long that the tree changes meanwhile. Once Later has named a
	// file, few batches are planned ahead. That saves bytes which are about to be replaced. It is
	// off for updates, in which one slow relay would then hold up the rest. See journal/skip-ahead.md.
	InOrder bool
	// Later, unless nil, names files to leave until all else has arrived, by the ID
	// in their entry. It may change its mind.
	Later func(object.ID) bool
	// BeforeLast, unless nil, must be closed before the files left for later are
	// fetched. Meanwhile someone else may put their objects in the store.
	BeforeLast <-chan struct{}
	// BeforeBlobs, unless nil, is called before any blob is asked for, while the nodes are
	// fetched. It may put objects in the store.
	BeforeBlobs func(context.Context)
	// Fetched, unless nil, grows by the size of each blob that arrives.
	Fetched *atomic.Uint64
	// Prefetched, unless nil, is called once Sync has stopped fetching nodes ahead.
	// A [ScanMissing] begun sooner would ask for the same ones.
	Prefetched func()
}

// Sync fetches whatever the store lacks of a tree, and seals it. The caller
// holds a lease on the store meanwhile, and makes the result durable by
// giving the tree a ref.
func Sync(ctx context.Context, s *store.Store, p *fetch.Pool, tree object.ID, o SyncOptions) error {
	whole, err := s.Whole(tree)
	if err != nil {
		return err
	}
	if whole {
		return nil
	}
	s.Expect(tree)
	o.Fetched = cmp.Or(o.Fetched, new(atomic.Uint64))
	from := fetcher{store: s, pool: p, version: o.Version, priority: o.Priority, wait: o.Wait}
	return from.withPrefetch(ctx, tree, func(ctx context.Context, nodes *nodeLoader) error {
		if o.Prefetched != nil {
			defer context.AfterFunc(nodes.running, o.Prefetched)()
		}
		if o.BeforeBlobs != nil {
			o.BeforeBlobs(ctx)
		}
		cutoffs := slices.Concat(o.Cutoffs, []int64{math.MaxInt64})
		if o.Later != nil {
			cutoffs = append(cutoffs, math.MaxInt64)
		}
		for i, cutoff := range cutoffs {
			w := &walker{fetcher: from, nodes: nodes, ahead: newLookahead(from.window, o), fetched: o.Fetched, cutoff: cutoff, inOrder: o.InOrder}
			if i < len(cutoffs)-1 {
				w.later = o.Later
			} else if o.BeforeLast != nil {
				select {
				case <-o.BeforeLast:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			if err := w.run(ctx, tree); err != nil {
				return err
			}
			if s.Sealed(tree) { // so nothing was left for later, as after a revert
				break
			}
		}
		return nil
	})
}

// fetcher is a store and the sources that fill it.
type fetcher struct {
	store    *store.Store
	pool     *fetch.Pool
	version  uint64
	priority fetch.Priority
	wait     time.Duration
}

// window is how much of the pool's window the walk must keep full. A near source's is wide only by
// its speed, and planning for all of it would take the memory that the copy needs.
func (s fetcher) window() int {
	const nearWindow = 48 << 20
	window := s.pool.Window()
	if window > nearWindow && s.near() {
		return nearWindow
	}
	return window
}

func (s fetcher) near() bool { return s.pool.RoundTrip() < 10*time.Millisecond }

func (s fetcher) fetch(ctx context.Context, ids ...object.ID) error {
	return s.fetchEach(ctx, fetch.Batch{Items: fetch.Unsized(ids...)}, func(object.Object) error { return nil })
}

// fetchEach calls stored after each object, one at a time. An error from that ends the fetch.
func (s fetcher) fetchEach(ctx context.Context, batch fetch.Batch, stored func(object.Object) error) error {
	var mu sync.Mutex
	return s.enqueue(ctx, batch, func() {}, func(o object.Object) error {
		mu.Lock()
		defer mu.Unlock()
		return stored(o)
	})
}

// enqueue is fetchEach that says when the items have their place in the pool's line, and calls stored concurrently.
func (s fetcher) enqueue(ctx context.Context, batch fetch.Batch, queued func(), stored func(object.Object) error) error {
	batch.Version, batch.Priority, batch.Wait = s.version, s.priority, s.wait
	return s.pool.Enqueue(ctx, batch, queued, func() fetch.Receiver { return replyWriter{s.store.NewWriter(), stored} })
}

// A replyWriter stores one reply's objects as a stream of their own, which keeps each file together.
type replyWriter struct {
	*store.Writer
	stored func(object.Object) error
}

func (w replyWriter) Put(o object.Object) error {
	if err := w.Writer.Put(o); err != nil {
		return err
	}
	return w.stored(o)
}

// seal seals a node, first fetching again whatever the store turns out to lack.
func (s fetcher) seal(ctx context.Context, node object.ID) error {
	var refetched []object.ID
	for {
		err := s.store.Seal(ctx, node)
		missing, ok := errors.AsType[*store.MissingError](err)
		if !ok || slices.Equal(missing.IDs, refetched) {
			return err
		}
		refetched = missing.IDs
		if err := s.fetch(ctx, refetched...); err != nil {
			return err
		}
	}
}
