package store

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// The refCounter keeps the counts and seals true: a sealed node's children are all present, and it
// counts each of them once. An entry that has been taken down has no child.
type refCounter struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	space       *diskSpace
	checkpoints *checkpointer
	discloser   *discloser
	withholder  *withholder
	log         *slog.Logger
	index       *index.Index
	refs        *refs.List

	helpers chan struct{}                                // a token for each goroutine that Seal may add
	warn    atomic.Pointer[func(context.Context, int64)] // see [Store.BeforeRecount]
}

// count seals a held tree and gives its root the one reference that it gets for
// being held.
func (rc *refCounter) count(ctx context.Context, tree object.ID) error {
	if tree.IsZero() {
		return nil
	}
	rc.reader.Expect(tree)
	if err := rc.seal(ctx, tree); err != nil {
		return err
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	if rc.entries.refetch != nil {
		return errRefetching
	}
	if !rc.entries.counted.has(tree) {
		found, err := rc.index.Get(tree)
		if err != nil {
			return err
		}
		if !found.Sealed {
			return &MissingError{[]object.ID{tree}} // freed since it was sealed
		}
		rc.entries.addRef(found.Item)
		rc.entries.counted.add(tree)
	}
	rc.refs.SetIncomplete(tree, false)
	return nil
}

// uncountTree takes the reference from one tree, unless it is held. The caller holds mu.
func (rc *refCounter) uncountTree(tree object.ID) error {
	if !rc.entries.counted.has(tree) || rc.refs.IsHeld(tree) {
		return nil
	}
	found, err := rc.index.Get(tree)
	if err != nil {
		return err
	}
	rc.entries.dropRef(found.Item)
	rc.entries.counted.remove(tree)
	rc.reader.overlap.Load().Compare(tree, rc.refs.OldestTree(rc.entries.counted.has))
	return nil
}

// delete removes an entry, and lowers the counts of the objects that it counts. The caller holds mu.
func (rc *refCounter) delete(item index.Item, counted []child) error {
	if err := rc.entries.refresh(counted); err != nil {
		return err
	}
	for _, c := range counted {
		if c.base != nil {
			rc.index.Add(c.ID, -1, 0) // the base counts it too
		} else {
			rc.entries.dropRef(c.Item)
		}
	}
	if item.Sealed {
		rc.entries.freedNodes++
	}
	rc.entries.set(item, index.Entry{})
	rc.reader.nodes.Forget(item.ID)
	delete(rc.entries.aboveWithheld, item.ID)
	delete(rc.entries.unrecounted, item.ID)
	return nil
}
