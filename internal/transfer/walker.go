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
	steps   chan step
	open    atomic.Int32 // steps that are being fetched
	arrived atomic.Int64 // steps that have arrived, with all before them

	// The rest belongs to the goroutine that walks.
	next     step
	limit    batchLimit // of next
	opened   bool       // more than the least lanes are, so the link is fast or long and cores are idle
	promises promises
	visited  int // references
	readers  sync.WaitGroup
	sketches int // that readers have been given, and the walk has yet to reach
}

func (w *walker) run(ctx context.Context, tree object.ID) error {
	w.group, ctx = errgroup.WithContext(ctx)
	defer w.readers.Wait()
	w.limit = w.lanes.limit()
	w.steps, w.promises.made = make(chan step, maxSteps), map[promise]bool{}
	w.group.Go(func() error { return w.sealSteps(ctx) })
	w.group.Go(func() error {
		defer close(w.steps)
		if _, err := w.visit(ctx, &sketch{Ref: manifest.Ref{ID: tree, Node: true}}, 0); err != nil {
			return err
		}
		return w.flush(ctx)
	})
	return w.group.Wait()
}

// visit plans the transfer of a reference. It reports whether the plan covers all
// of it, which it doesn't if the cutoff leaves something out. What the sketch says
// was so once asOf steps had arrived.
func (w *walker) visit(ctx context.Context, s *sketch, asOf int64) (covered bool, err error) {
	w.visited++
	ref := s.Ref
	if asOf = w.collect(s, asOf); w.promises.made[promise{ref.ID, ref.Node}] {
		return true, nil
	}
	if !ref.Node && ref.Stamp > w.cutoff || w.later != nil && w.later(ref.ID) {
		return false, nil
	}
	// What the store lacked may since have come with a step that is forgotten.
	if !s.asked || asOf < w.promises.forgotten {
		s.children = nil
		s.held, err = holds(w.store, ref)
	}
	if s.held || err != nil {
		return s.held, err
	}

	if ref.Node {
		if covered, err := w.visitChildren(ctx, s, asOf); !covered {
			return false, err
		}
		w.next.seals = append(w.next.seals, ref.ID)
	} else {
		w.next.blobs = append(w.next.blobs, ref.ID)
		w.next.bytes += ref.Size
	}
	w.promises.made[promise{ref.ID, ref.Node}] = true
	w.next.full = w.next.bytes >= w.limit.bytes || len(w.next.blobs) >= w.limit.blobs
	if w.next.full || len(w.next.seals) >= fetch.MaxBatch {
		return true, w.flush(ctx)
	}
	return true, nil
}

func (w *walker) visitChildren(ctx context.Context, parent *sketch, asOf int64) (covered bool, err error) {
	if parent.children == nil {
		node, err := w.nodes.load(ctx, parent.ID, func() error { return w.flush(ctx) })
		if err != nil {
			return false, err
		}
		parent.children = sketchChildren(node, parent.Ref)
	}
	covered = true
	for i := range parent.children {
		before := w.visited
		ok, err := w.visit(ctx, &parent.children[i], asOf)
		if err != nil {
			return false, err
		}
		covered, parent.children[i] = covered && ok, sketch{}
		w.readAhead(ctx, parent.children[i+1:], w.visited-before)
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
	w.promises.advance(s, w.arrived.Load(), w.opened)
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
		w.arrived.Add(1)
		sealers <- struct{}{}
		w.group.Go(func() error {
			defer func() { <-sealers }()
			return w.sealStep(ctx, s)
		})
	}
	return nil
}

func (w *walker) sealStep(ctx context.Context, s step) error {
	left, err := w.store.SealReady(ctx, s.seals)
	if err != nil {
		return err
	}
	for _, id := range left {
		if err := w.seal(ctx, id); err != nil {
			return err
		}
	}
	w.lanes.sealed(s)
	return nil
}
