package commit

import (
	"context"
	"path"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// The repository may have the only copy of an excluded path, so no publish deletes one
// unless the user names it. Where the rest of the request can take effect around it, as in a
// sync, it stays. Where it can't, as when a file takes its folder's place, the request is refused.

// exclusions says which paths a transaction's source leaves out. It compiles no pattern until it is
// asked, so a publish that only adds and edits files pays nothing.
type exclusions struct {
	*transaction
	budget pathlist.Budget
	// source has the source's own rules. An ignore file leaves the disk with its folder,
	// so guard also has the head's, wherever the source has none.
	source, guard *filter
	// kept, if set, sees each outermost path that stays because it is excluded.
	kept hook[manifest.Item]
}

// bySource returns the outermost path at or above one that the source excludes, or "".
func (e *exclusions) bySource(ctx context.Context, path string, isDir bool) (string, error) {
	if e.intent.Exclusions == nil {
		return "", nil
	}
	if e.source == nil {
		e.source = e.newFilter(&e.budget, *e.intent.Exclusions, manifest.Tree{})
	}
	return e.source.outermost(ctx, path, isDir)
}

// protects reports whether an exclusion could keep a path from being deleted.
func (e *exclusions) protects(path string) bool {
	return e.intent.Exclusions != nil && !e.deletes.covers(path)
}

// fate is a [manifest.ApplyOptions.Spare].
func (e *exclusions) fate(ctx context.Context, held manifest.Item) (manifest.Fate, error) {
	if !e.protects(held.Path) {
		return manifest.Delete, nil
	}
	excluded, err := e.bySource(ctx, held.Path, held.Kind == manifest.Dir)
	if err != nil {
		return manifest.Keep, err
	}
	if excluded != "" {
		if e.kept == nil {
			return manifest.Keep, nil
		}
		return manifest.Keep, e.kept(ctx, held)
	}
	if held.Kind == manifest.Dir {
		return manifest.Descend, nil
	}
	return manifest.Delete, nil
}

// excludedPathsStay refuses to delete what the source, or a published ignore file that the source lacks, excludes.
func excludedPathsStay(t *transaction) rule {
	e := &t.exclusions
	return rule{deleted: e.refuseAnyExcluded, moved: func(ctx context.Context, m move) error {
		return m.overlaps(ctx, func(_ context.Context, c manifest.Change) (bool, error) {
			return e.intent.Exclusions != nil && manifest.Within(c.Path, string(t.Scope)) && path.Base(c.Path) == pathlist.IgnoreFile, nil
		})
	}}
}

// syncLeavesNothingElse has a sync judged again after any change to its scope, but for one that it would have left alone.
func syncLeavesNothingElse(t *transaction) rule {
	if !t.Sync {
		return rule{}
	}
	return rule{moved: func(ctx context.Context, m move) error {
		return m.overlaps(ctx, t.inScope(func(ctx context.Context, c manifest.Change) (bool, error) {
			if !t.exclusions.protects(c.Path) {
				return true, nil
			}
			if c.Old.Kind == manifest.Absent || c.Old.Kind == c.New.Kind {
				return t.mattersToSource(ctx, c)
			}
			// What has gone may be all that kept its folder.
			excluded, err := t.exclusions.bySource(ctx, manifest.Parent(c.Path), true)
			return excluded == "", err
		}))
	}}
}

func (e *exclusions) refuseAnyExcluded(ctx context.Context, top manifest.Item) error {
	if !e.protects(top.Path) {
		return nil
	}
	if err := e.refuseExcluded(ctx, top); err != nil {
		return err
	}
	if top.Kind != manifest.Dir {
		return nil
	}
	for item, err := range (manifest.Tree{Nodes: e.nodes, Root: top.Tree}).Walk(ctx, "") {
		if err != nil {
			return err
		}
		item.Path = manifest.Join(top.Path, item.Path)
		if err := e.refuseExcluded(ctx, item); err != nil {
			return err
		}
	}
	return nil
}

func (e *exclusions) refuseExcluded(ctx context.Context, deleted manifest.Item) error {
	if e.guard == nil {
		e.guard = e.newFilter(&e.budget, *e.intent.Exclusions, e.before)
	}
	isDir := deleted.Kind == manifest.Dir
	excluded, err := e.bySource(ctx, deleted.Path, isDir)
	if err != nil {
		return err
	}
	if excluded != "" {
		return refuse(fail.ErrConflict, "conflict: nothing was published, because it would delete excluded paths that the repository has, such as %q; "+
			"in a working copy run checkout first, or else name their folder with --delete", excluded)
	}
	if path.Base(deleted.Path) == pathlist.IgnoreFile {
		return nil
	}
	if excluded, err = e.guard.outermost(ctx, deleted.Path, isDir); err != nil {
		return err
	}
	if excluded != "" {
		return refuse(fail.ErrConflict, "conflict: nothing was published, because it would delete %q, which a published ignore file excludes; "+
			"put that file back in the tree, or first remove the path with --delete PATH --base N and no tree", excluded)
	}
	return nil
}
