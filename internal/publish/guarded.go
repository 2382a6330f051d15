package publish

import (
	"context"
	"path"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// An ignore file leaves the disk with its folder, and its rules with it. The published one still
// says which paths the repository may have the only copy of.

// guard returns a source's filter, with a version's ignore files wherever the source has none.
// The folder is the version's for the prefix.
func (p *Publisher) guard(ctx context.Context, source *pathlist.Filter, version *session.Session, folder object.ID) *pathlist.Filter {
	published := workcopy.VersionFilter(ctx, version, string(p.Request.Scope), folder)
	return &pathlist.Filter{Rules: source.Rules.Lenient(), Enter: func(dir string, above *pathlist.Rules) (*pathlist.Rules, error) {
		if inside, err := source.Enter(dir, above); err != nil || inside != above {
			return inside, err
		}
		return published.Enter(dir, above)
	}}
}

// refuseGuarded refuses to delete a published entry that a guard excludes.
func refuseGuarded(guard *pathlist.Filter, name string, kind manifest.Kind) error {
	if path.Base(name) == pathlist.IgnoreFile {
		return nil
	}
	if excluded, err := guard.Excludes(name, kind == manifest.Dir); !excluded || err != nil {
		return err
	}
	return fail.As(workcopy.ErrRefused, "conflict: nothing was published, because it would delete %q, which a published ignore file excludes; "+
		"put that file back in the tree, or first remove the path with --delete PATH --base N and no tree", name)
}

// refuseGuardedDeletions is for the edits that a scan of a tree has found.
func (p *Publisher) refuseGuardedDeletions(ctx context.Context, in input, tree *pathlist.Filter) error {
	deleted, err := p.outermost(in.edits, func(c manifest.Change) bool {
		return c.New.Kind == manifest.Absent || (c.Old.Kind == manifest.Dir && c.New.Kind != manifest.Dir)
	})
	if err != nil {
		return err
	}
	defer deleted.Close()
	if deleted.Empty() {
		return nil
	}
	return p.withScope(ctx, in, func(head *session.Session, scope manifest.Tree) error {
		guard := p.guard(ctx, tree, head, scope.Root)
		refuse := func(name string, kind manifest.Kind) error {
			// What the tree itself excludes is there only if others have added it, which is a conflict of its own.
			if own, err := tree.Excludes(name, kind == manifest.Dir); own || err != nil {
				return err
			}
			return refuseGuarded(guard, name, kind)
		}
		return lookUpAll(ctx, scope, deleted.Changes(""), func(c manifest.Change) error {
			if c.Old.Kind == manifest.Absent {
				return nil
			}
			if err := refuse(c.Path, c.Old.Kind); err != nil {
				return err
			}
			return visitBeneath(ctx, head, c.Path, c.Old, refuse)
		})
	})
}
