package transfer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// maxSealers bounds the steps that are sealed at once.
const maxSealers = 4

// step is a stretch of the walk: a batch of blobs, and the nodes that are
// complete once it and every earlier step have arrived.
type step struct {
	blobs   []object.ID
	bytes   uint64
	full    bool        // the batch is as large as it may be
	seals   []object.ID // children first
	arrived chan struct{}
	retry   context.CancelFunc // ends the first request, if it still runs, for a second
}

// walker makes one pass over a tree.
type walker struct {
	supply
	nodes   *scouted
	lanes   *lanes
	fetched *atomic.Uint64
	stop    *atomic.Bool
	cutoff  int64
	later   func(object.ID) bool // nil in the last pass

	group   *errgroup.Group
	next    step
	limit   batchLimit // of next
	opened  bool       // more than the least lanes are, so the link is fast or long and cores are idle
	readers errgroup.Group
	steps   chan step
	open    atomic.Int32 // steps that are being fetched

	mu sync.Mutex
	// promised holds the references in steps that the sealer hasn't finished.
	// An object may be both a file's content and a node, so the role is in the key.
	promised map[promise]bool
}

type promise struct {
	id   object.ID
	node bool
}

func (w *walker) run(ctx context.Context, tree object.ID) error {
	w.group, ctx = errgroup.WithContext(ctx)
	w.readers.SetLimit(maxReaders)
	defer w.readers.Wait() //nolint:errcheck // they never fail
	w.limit = w.lanes.limit()
	w.steps, w.promised = make(chan step, maxSteps), map[promise]bool{}
	w.group.Go(func() error { return w.sealSteps(ctx) })
	w.group.Go(func() error {
		defer close(w.steps)
		if _, err := w.visit(ctx, manifest.Ref{ID: tree, Node: true}); err != nil {
			return err
		}
		return w.flush(ctx)
	})
	return w.group.Wait()
}

// visit plans the transfer of ref. It reports whether the plan covers all of
// it, which it doesn't if the cutoff leaves something out.
func (w *walker) visit(ctx context.Context, ref manifest.Ref) (covered bool, err error) {
	w.mu.Lock()
	promised := w.promised[promise{ref.ID, ref.Node}]
	w.mu.Unlock()
	if promised {
		return true, nil
	}
	if !ref.Node && ref.Stamp > w.cutoff || w.later != nil && w.later(ref.ID) {
		return false, nil
	}
	if held, err := holds(w.store, ref); held || err != nil {
		return held, err
	}

	if ref.Node {
		if covered, err := w.visitChildren(ctx, ref); !covered {
			return false, err
		}
		w.next.seals = append(w.next.seals, ref.ID)
	} else {
		w.next.blobs = append(w.next.blobs, ref.ID)
		w.next.bytes += ref.Size
	}
	w.mu.Lock()
	w.promised[promise{ref.ID, ref.Node}] = true
	w.mu.Unlock()
	w.next.full = w.next.bytes >= w.limit.bytes || len(w.next.blobs) >= w.limit.blobs
	if w.next.full || len(w.next.seals) >= fetch.MaxBatch {
		return true, w.flush(ctx)
	}
	return true, nil
}

func (w *walker) visitChildren(ctx context.Context, parent manifest.Ref) (covered bool, err error) {
	node, err := w.nodes.load(ctx, parent.ID, func() error { return w.flush(ctx) })
	if err != nil {
		return false, err
	}
	if w.opened {
		w.readAhead(ctx, node)
	}
	covered = true
	for ref := range children(node, parent) {
		ok, err := w.visit(ctx, ref)
		if err != nil {
			return false, err
		}
		covered = covered && ok
	}
	return covered, nil
}

// children yields a node's references, each with the stamp that applies to it.
func children(node *manifest.Node, parent manifest.Ref) iter.Seq[manifest.Ref] {
	return func(yield func(manifest.Ref) bool) {
		for ref := range node.Refs() {
			if ref.Stamp = cmp.Or(ref.Stamp, parent.Stamp); !yield(ref) {
				return
			}
		}
	}
}

// holds reports whether the store has all of ref.
func holds(s *store.Store, ref manifest.Ref) (bool, error) {
	if ref.Node {
		return s.Whole(ref.ID)
	}
	return s.Has(ref.ID)
}

// flush requests the blobs gathered so far, and hands the step to the sealer.
func (w *walker) flush(ctx context.Context) error {
	s := w.next
	if len(s.blobs)+len(s.seals) == 0 {
		return nil
	}
	w.next, s.arrived = step{}, make(chan struct{})
	if err := w.lanes.enter(ctx, s); err != nil {
		return err
	}
	w.opened, w.limit = w.lanes.opened(), w.lanes.limit()
	var first context.Context
	first, s.retry = context.WithCancel(ctx)
	w.steps <- s // the lanes leave room for it
	w.open.Add(1)
	w.group.Go(func() error { return w.fetchStep(ctx, first, s) })
	return nil
}

// fetchStep fetches a step's blobs. If first ends before ctx, it asks again for the rest.
func (w *walker) fetchStep(ctx, first context.Context, s step) error {
	defer s.retry()
	start := time.Now()
	err := w.fetchEach(w.lanes.timing(first, s), s.blobs, w.count)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = w.fetchEach(ctx, slices.DeleteFunc(slices.Clone(s.blobs), func(id object.ID) bool {
			held, _ := w.store.Has(id) // storing it would fail in the same way
			return held
		}), w.count)
	}
	switch last := w.open.Add(-1) == 0; {
	case err != nil && !errors.Is(err, ErrStopped):
		return err
	case w.stop.Load() && last:
		return ErrStopped
	case w.stop.Load():
		return nil // an error would cancel the other steps
	}
	w.lanes.leave(s, time.Since(start))
	close(s.arrived)
	return nil
}

func (w *walker) count(blob object.Object) error {
	if w.fetched.Add(uint64(blob.Size)); w.stop.Load() {
		return ErrStopped
	}
	return nil
}

// sealSteps starts on each step once it and all before it have arrived. Steps
// may then overlap, since a seal takes in whatever beneath it is not yet sealed.
func (w *walker) sealSteps(ctx context.Context) error {
	sealers := make(chan struct{}, min(runtime.GOMAXPROCS(0), maxSealers))
	for s := range w.steps {
		w.lanes.await(s)
		select {
		case <-s.arrived:
		case <-ctx.Done():
			return ctx.Err()
		}
		sealers <- struct{}{}
		w.group.Go(func() error {
			defer func() { <-sealers }()
			return w.sealStep(ctx, s)
		})
	}
	return nil
}

func (w *walker) sealStep(ctx context.Context, s step) error {
	for _, id := range s.seals {
		if err := w.seal(ctx, id); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range s.blobs {
		delete(w.promised, promise{id, false})
	}
	for _, id := range s.seals {
		delete(w.promised, promise{id, true})
	}
	w.lanes.sealed(s)
	return nil
}
