package manifest

import (
	"context"
	"iter"
	"strconv"

	"github.com/harborline/slipway/internal/format/object"
)

// An OverlapError is a path that matters to two sets of changes.
type OverlapError struct{ Path string }

func (e *OverlapError) Error() string { return "two changes overlap at " + strconv.Quote(e.Path) }

// Graft merges two trees that were both made from base: it gives this one whatever the other has changed.
// The work follows the other's changes, however large this tree's are. Each entry keeps its
// stamp, but for the directories that both have changed, which get the given one.
//
// It also returns how many directories both have made. Any other path that both have changed is an [OverlapError].
func (t Tree) Graft(ctx context.Context, base, other object.ID, stamp int64, put func(object.Object) error) (root Entry, madeByBoth uint64, _ error) {
	others := sequence(func(emit func(Change) error) error {
		d := differ{nodes: t.Nodes, opened: func(object.ID) error { return nil }}
		d.differs = func(c Change) error {
			own, err := t.Find(ctx, c.Path)
			if err != nil {
				return err
			}
			if own == c.Old {
				return emit(c)
			}
			if own.Kind != Dir || c.New.Kind != Dir || c.Old.Kind == File || c.Old.Kind == Symlink {
				return &OverlapError{c.Path}
			}
			if c.Old.Kind == Absent {
				madeByBoth++
			}
			return d.compare(ctx, c.Path, c.Old.Tree, c.New.Tree)
		}
		return d.compare(ctx, "", base, other)
	})
	result, err := t.Apply(ctx, others, ApplyOptions{Stamp: stamp, Put: put, verbatim: true})
	return result.Root, madeByBoth, err
}

// Place puts each change's New in the tree as it is, with its stamp and all beneath it, and returns the root.
// The folders on the way get the given stamp.
func (t Tree) Place(ctx context.Context, changes iter.Seq2[Change, error], stamp int64, put func(object.Object) error) (Entry, error) {
	result, err := t.Apply(ctx, changes, ApplyOptions{Stamp: stamp, Overwrite: true, Put: put, verbatim: true})
	result.Root.Stamp = stamp
	return result.Root, err
}
