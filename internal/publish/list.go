package publish

import (
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A listed path that is neither on disk nor in a record is a deletion, which says nothing of what it deletes.
// If the repository has such a path, and no base says that the publisher knew so, that is a conflict.

// checkSpellings refuses an unknown path that is a mistake for one in the tree. The origin looks in the repository.
func (t *treeSource) checkSpellings(d *draft) error {
	for c, err := range t.unknown.Without(t.deleted) {
		if err != nil {
			return err
		}
		if err := pathlist.CheckSpelling(t.name, c.Path); err != nil {
			return fmt.Errorf("the list has %w", err)
		}
		d.noteSpellings(t.name, c.Path)
	}
	return nil
}

// deleteUnknown adds the deletions, but for those that an interrupted run has made.
func (t *treeSource) deleteUnknown(d *draft) error {
	d.deletesListed = !t.unknown.Empty()
	if d.request.Name != "" { // an id says for itself whether this is a retry
		return addAll(d.edits, "", t.unknown.Changes(""))
	}
	return addAll(d.edits, "", t.unknown.Without(t.deleted))
}

// compareList is the compare step for a list of paths.
func (p *Publisher) compareList(ctx context.Context, tree *treeSource, d *draft, version uint64) error {
	if tree.only == nil {
		return nil
	}
	if err := p.refuseDeletingAgain(ctx, tree, d, version); err != nil {
		return err
	}
	if p.Check == nil {
		return nil
	}
	return p.refuseUnlisted(ctx, tree, d, version)
}

// refuseDeletingAgain is for an interrupted run's deletion whose path has come back. Unless
// this is plainly that run's retry, it may also be a new job, which wants the opposite.
func (p *Publisher) refuseDeletingAgain(ctx context.Context, tree *treeSource, d *draft, version uint64) error {
	plainRetry := tree.retry && !d.edits.Changed()
	if plainRetry || d.request.Name != "" || tree.deleted.Empty() || tree.unknown.Empty() {
		return nil
	}
	back := workcopy.NewEdits(p.StateDir)
	defer back.Close()
	err := p.withScope(ctx, version, func(scope manifest.Tree) error {
		return lookUpAll(ctx, scope, tree.unknown.Shared(tree.deleted), func(c manifest.Change, held manifest.Entry) error {
			return back.Add(manifest.Change{Path: c.Path, Old: held})
		})
	})
	if err != nil {
		return err
	}
	return workcopy.Refuse(back.Changes(""), func(c manifest.Change) bool { return c.Old.Kind != manifest.Absent },
		"nothing was published, because an interrupted run deleted these paths, and they have been published again; "+
			"give a new --id to delete them again, or leave them out of the list")
}
