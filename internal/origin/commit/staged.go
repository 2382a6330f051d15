package commit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// applyStaged merges a stage's changes into the head, ahead of the request's own. Each says itself what its path held, whatever the
// request's base. The rules see those that take effect, but not what was asked or deleted: that they
// judge by what a user meant, and they did so when each change was staged. So an overwrite wins only at the
// paths that the stage names, and takes away nothing else that the head has gained.
func (t *transaction) applyStaged(ctx context.Context) (result manifest.Result, err error) {
	if t.rehearsal != nil {
		return t.applyRehearsed(ctx)
	}
	if t.Staged == nil {
		return manifest.Result{Root: manifest.Entry{Tree: t.before.Root, Count: t.Count}}, nil
	}
	changed := each(ctx, t.rules, func(r rule) hook[manifest.Change] {
		if r.ownOnly {
			return nil
		}
		return r.changed
	})
	t.overwrittenIn = pathSet{}
	missed := t.refuseMissedDeletions(&t.before)
	var doubt error // comes last, since the way on would win any other conflict too
	changes := func(yield func(manifest.Change, error) bool) {
		for c, err := range t.Staged.Changes(ctx) {
			if err == nil {
				t.result.Asked++
				err = cmp.Or(t.checkStaged(c), missed(ctx, c), t.refuseTakenOut(ctx, c))
			}
			if unseen := t.Staged.Unseen(); err == nil && unseen != (Unseen{}) && !t.overwritesStaged() {
				c.Old, err = t.heedUnseen(ctx, c, unseen, &doubt)
			}
			if err == nil {
				c.Old, err = t.expectedBy(ctx, c)
			}
			if !yield(c, err) {
				return
			}
		}
	}
	err = t.write(ctx, func(w Writer) (err error) {
		result, err = t.before.Apply(ctx, changes, manifest.ApplyOptions{
			Stamp: t.result.Stamp, KeepFilled: t.overwritesStaged(), Put: w.Put, Admit: changed, Read: t.reads.add,
		})
		return err
	})
	return result, cmp.Or(err, doubt)
}

// refuseTakenOut refuses to land a file without the revision that takes it out of the stage, which would then have no effect.
// If that is a deletion it would still work, but must not cost the head a file that its publisher never saw.
func (t *transaction) refuseTakenOut(ctx context.Context, c manifest.Change) error {
	later := t.Staged.TakenOutLater(c.Path)
	if later.Revision == 0 || c.New.Kind == manifest.Dir || (c.New.Kind == manifest.Absent && !later.Declared) {
		return nil
	}
	if later.Declared {
		return refuse(fail.ErrConflict, "conflict: nothing was published, because a later revision takes %q out of the stage; "+
			"land %s@%d or later instead", c.Path, t.FromStage.Name, later.Revision)
	}
	held, err := t.before.Find(ctx, c.Path)
	if err != nil || !isLeaf(held) {
		return err
	}
	return refuse(fail.ErrConflict, "conflict: %q is published already, and a later revision takes it out of the stage, which alone would delete it; "+
		"land %s@%d or later instead", c.Path, t.FromStage.Name, later.Revision)
}

// heedUnseen refuses to bring back a file that a revert has taken away since it was staged. It returns what a change may expect:
// nothing, if the head's entry has changed there and back. It sets doubt if either may have happened.
func (t *transaction) heedUnseen(ctx context.Context, c manifest.Change, unseen Unseen, doubt *error) (manifest.Entry, error) {
	held, err := t.before.Find(ctx, c.Path)
	bringsBack := held.Kind == manifest.Absent && isLeaf(c.New)
	replaces := isLeaf(held) && held.Same(c.Old) && !held.Same(c.New)
	switch {
	case err != nil:
	case (bringsBack || replaces && !unseen.Change) && unseen.Revert != 0: // one that a recovery lost has changed no stamp
		did := "has reverted"
		if unseen.Unsure {
			did = "may have reverted"
		}
		err = refuse(fail.ErrConflict, "conflict: nothing was published, because version %d %s %q since it was staged; take it out with stage remove, "+
			"or to bring it back stage it again with the newest --base, or land with --overwrite", unseen.Revert, did, c.Path)
	case unseen.Ended != Ended{} && !held.Same(c.New) && (isLeaf(c.New) || isLeaf(held)):
		did := "was dropped"
		if !unseen.Dropped {
			did = fmt.Sprintf("landed in version %d, whose changes have since come back", unseen.LandedIn)
		}
		err = refuse(fail.ErrConflict, "conflict: nothing was published, because the recovery missed that the staged change of %q %s; "+
			`run "slipway stage drop %s", or take it out with stage remove, or stage it again, or land with --overwrite`, c.Path, did, t.FromStage.Name)
	case replaces && unseen.Change:
		return manifest.Entry{}, nil
	case (bringsBack || replaces) && unseen.Lost && *doubt == nil:
		*doubt = refuse(fail.ErrConflict, "conflict: nothing was published, because damage or a recovery has lost the record of some versions, which may have reverted "+
			`a staged file such as %q; the stage has no other conflict, so check "slipway stage show %s", and land with --overwrite`, c.Path, t.FromStage.Name)
	}
	return c.Old, err
}

func (t *transaction) overwritesStaged() bool { return t.Overwrite || t.intent.OverwriteStaged }

// expectedBy returns the entry that a staged change may replace.
func (t *transaction) expectedBy(ctx context.Context, c manifest.Change) (manifest.Entry, error) {
	dated := isLeaf(c.Old) && c.Old.Stamp != 0
	if !dated && !t.overwritesStaged() {
		return c.Old, nil
	}
	held, err := t.before.Find(ctx, c.Path)
	switch {
	case err != nil:
		return c.Old, err
	case held.Same(c.New), held.Same(c.Old) && (!dated || held.Stamp <= c.Old.Stamp):
		return c.Old, nil
	case !t.overwritesStaged() && held.Same(c.Old): // it has changed there and back, so expect anything else
		return manifest.Entry{}, nil
	case !t.overwritesStaged():
		return c.Old, nil
	}
	for dir := c.Path; dir != ""; {
		dir = manifest.Parent(dir)
		t.overwrittenIn[dir] = true
	}
	if held.Kind == manifest.Symlink && c.Old.Kind != manifest.Symlink && c.New.Kind == manifest.Dir {
		return held, t.refuseReplacing(ctx, t.before, manifest.Item{Path: c.Path, Entry: held})
	}
	return withoutChildren(held), nil
}

// countStaged adds a stage's changes to the result's totals, in which no path counts twice.
func (t *transaction) countStaged(ctx context.Context, staged manifest.Result) error {
	totals := &t.result.Result
	if t.withStaged.Root == t.before.Root {
		return nil
	}
	staged.Root = totals.Root
	var recounted manifest.Result // what the stage had done to the paths that the request changes too
	for c, err := range manifest.Diff(ctx, t.nodes, t.withStaged.Root, t.after.Root) {
		if err != nil {
			return err
		}
		published, err := t.before.Find(ctx, c.Path)
		if err != nil {
			return err
		}
		if !published.Same(c.Old) {
			recounted.Count(published, c.Old)
		}
		if !published.Same(c.New) {
			staged.Count(published, c.New)
		}
	}
	*totals = staged
	totals.Added -= recounted.Added
	totals.Changed -= recounted.Changed
	totals.Deleted -= recounted.Deleted
	return nil
}

// checkStaged judges a staged change whether or not it takes effect.
func (t *transaction) checkStaged(c manifest.Change) error {
	if err := CheckControls(t.Grant, c); err != nil {
		return err
	}
	if c.New.Kind != manifest.File || !t.store.Withdrawn(c.New) {
		return nil
	}
	return refuse(fail.ErrTakenDown, "nothing was published: %q was taken down after it was staged; "+
		"take it out with stage remove, or replace it with publish --stage %s --overwrite", c.Path, t.FromStage.Name)
}

// CheckControls refuses a grant that is too narrow to spread, land or drop a stage which has a change.
func CheckControls(g control.Grant, c manifest.Change) error {
	if err := g.Check(control.MayRunStages); err != nil {
		return Refusal{err}
	}
	if permits(g, c) {
		return nil
	}
	// The path is left out, since this key may not read it.
	return refuse(control.ErrDenied, "the stage has changes that publisher %q may not make: it is held to %q", g.Name, g.Prefixes)
}

// MayRead reports whether a grant lets its holder see a staged change.
func MayRead(g control.Grant, c manifest.Change) bool { return permits(g, c) }

// isEmbargoed reports whether the verdict must not depend on a path, since that would tell what a stage has there.
func (t *transaction) isEmbargoed(path string) bool {
	return t.Stage != "" && !MayRead(t.Grant, manifest.Change{Path: path})
}

// resolveVisible follows a path's symlinks. It finds nothing if they lead to or through an embargoed path, and reports that.
func (t *transaction) resolveVisible(ctx context.Context, tree manifest.Tree, path string) (_ manifest.Item, embargoed bool, _ error) {
	found, err := resolveAvoiding(ctx, tree, path, func(step string) bool {
		embargoed = t.isEmbargoed(step) && !slices.ContainsFunc(t.Grant.Prefixes, func(prefix control.Path) bool { return manifest.Within(string(prefix), step) })
		return embargoed
	})
	return found, embargoed, err
}
