package manifest

import (
	"context"
	"iter"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
)

// With about 300 bytes a change, a parallel diff holds at most 5 MB of them.
const (
	diffBatchEntries = 1024
	diffBatchesAhead = 8
)

// ParallelDiff yields what [Diff] does, but compares several small directories at once, since loading
// their nodes is most of a large diff's time. nodes must be safe for concurrent use.
func ParallelDiff(ctx context.Context, nodes Loader, from, to object.ID) iter.Seq2[Change, error] {
	return sequence(func(emit func(Change) error) error {
		ctx, cancel := context.WithCancel(ctx)
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()

		var started []*diffBatch
		var emitErr error
		filling := newDiffBatch()
		d := differ{nodes: nodes, opened: ignoreNode}
		d.differs = func(c Change) error {
			if filling.add(c); filling.entries >= diffBatchEntries {
				full := filling
				workers.Go(func() { full.expand(ctx, nodes) })
				started, filling = append(started, full), newDiffBatch()
			}
			if len(started) > diffBatchesAhead {
				emitErr, started = started[0].emit(emit), started[1:]
			}
			if emitErr != nil || fitsInBatch(c) {
				return emitErr
			}
			return d.compare(ctx, c.Path, c.Old.subtree(), c.New.subtree())
		}
		err := d.compare(ctx, "", from, to)
		if emitErr != nil {
			return emitErr
		}
		filling.expand(ctx, nodes)
		for _, batch := range append(started, filling) {
			if err := batch.emit(emit); err != nil {
				return err
			}
		}
		return err
	})
}

// A diffBatch is a run of names whose entries differ. It takes in what is beneath those that fit.
type diffBatch struct {
	names   []Change
	entries uint64 // the most changes that it can have

	expanded chan struct{}
	changes  []Change
	err      error // follows the changes
}

func newDiffBatch() *diffBatch { return &diffBatch{expanded: make(chan struct{})} }

func fitsInBatch(c Change) bool { return c.Old.Count+c.New.Count < diffBatchEntries }

func (b *diffBatch) add(c Change) {
	b.names = append(b.names, c)
	b.entries++
	if fitsInBatch(c) {
		b.entries += c.Old.Count + c.New.Count
	}
}

func (b *diffBatch) expand(ctx context.Context, nodes Loader) {
	defer close(b.expanded)
	d := differ{nodes: nodes, opened: ignoreNode}
	d.differs = func(c Change) error {
		if !c.Old.Same(c.New) {
			b.changes = append(b.changes, c)
		}
		if !fitsInBatch(c) {
			return nil
		}
		return d.compare(ctx, c.Path, c.Old.subtree(), c.New.subtree())
	}
	for _, c := range b.names {
		if b.err = d.differs(c); b.err != nil {
			return
		}
	}
}

func (b *diffBatch) emit(emit func(Change) error) error {
	<-b.expanded
	for _, c := range b.changes {
		if err := emit(c); err != nil {
			return err
		}
	}
	return b.err
}
