package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// This file judges what a request takes to be there already: its whole scope, the
// entries that a sync keeps, and the files that a revert restores.

// checkExpected refuses a request whose scope has changed since its publisher looked at all of it.
func (p *publication) checkExpected(ctx context.Context, head manifest.Tree) error {
	if p.Expect == nil {
		return nil
	}
	folder, err := head.Folder(ctx, string(p.Scope))
	if err != nil {
		return err
	}
	for c, err := range manifest.Diff(ctx, p.replica.store.Nodes(), *p.Expect, folder) {
		if err != nil { // the expected folder may have expired
			return cmp.Or(ctx.Err(), fail.As(control.ErrHeadMoved, "another publish has changed %q meanwhile", "/"+p.Scope))
		}
		if !p.excepts(c) {
			return fail.As(control.ErrHeadMoved, "another publish has changed %q meanwhile", manifest.Join(string(p.Scope), c.Path))
		}
	}
	return nil
}

// excepts reports whether a change is in one of the request's exceptions, or to a folder on the way to one.
func (p *publication) excepts(c manifest.Change) bool {
	onlyFolders := (c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent) || (c.Old.Kind == manifest.Absent && c.New.Kind == manifest.Dir)
	return slices.ContainsFunc(p.Except, func(except control.Path) bool {
		return manifest.Within(c.Path, string(except)) || (onlyFolders && manifest.Within(string(except), c.Path))
	})
}

// keeps reports whether a change only names an entry of the base, as a sync must for it to stay.
func (p *publication) keeps(ctx context.Context, c manifest.Change) (bool, error) {
	if !p.Sync || p.base == nil || c.New.Kind == manifest.Absent {
		return false, nil
	}
	held, err := manifest.Tree{Nodes: retainedLoader{p.replica.store.Nodes()}, Root: *p.base}.Find(ctx, c.Path)
	sameObjects := held.Kind != manifest.File || (held.Tree == c.New.Tree && held.Size == c.New.Size)
	return held.Same(c.New) && sameObjects, err
}

// changesToCheck leaves out the kept files that a takedown has erased. They were checked
// when they were published, and nobody need have their bytes.
func (p *publication) changesToCheck(ctx context.Context) changeSeq {
	erased := map[object.ID]bool{}
	for _, order := range p.replica.takedowns().Orders {
		erased[order.File] = true
	}
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range p.changes(ctx) {
			kept := false
			if err == nil && erased[c.New.Sum] {
				kept, err = p.keeps(ctx, c)
			}
			if (err != nil || !kept) && !yield(c, err) {
				return
			}
		}
	}
}

// refuseErased refuses a revert that restores a file which a takedown has erased. Lifting
// the order brings no bytes back, and a revert uploads none.
func (p *publication) refuseErased(orders trust.Takedowns, c manifest.Change) error {
	restored := (p.Revert != 0 || p.Undoes != "") && c.New.Kind == manifest.File && c.New.Stamp > 0
	if !restored {
		return nil
	}
	erased := orders.Explain(c.New.Sum, c.New.Stamp, nil)
	if erased == nil {
		return nil
	}
	present, err := p.replica.store.Has(c.New.Sum)
	if !c.New.Tree.IsZero() {
		present, err = p.replica.store.Whole(c.New.Tree)
	}
	if present || err != nil {
		return err
	}
	return fmt.Errorf("%q can't be restored: its bytes were %w", c.Path, erased)
}
