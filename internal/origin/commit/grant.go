package commit

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// withinGrant refuses what lies outside the publisher's prefixes, whether or not it would also conflict.
func withinGrant(t *transaction) rule {
	check := func(_ context.Context, c manifest.Change) error {
		if permits(t.Grant, c) {
			return nil
		}
		return refuse(control.ErrDenied, "publisher %q may not change %q: it is held to %q", t.Grant.Name, c.Path, t.Grant.Prefixes)
	}
	return rule{
		first: func(context.Context) error {
			if err := t.checkPermitted(); err != nil {
				return Refusal{err}
			}
			return nil
		},
		asked: func(ctx context.Context, c manifest.Change) error {
			return check(ctx, manifest.Change{Path: c.Path, New: c.New})
		},
		changed: check,
	}
}

// checkPermitted refuses a kind of request that the grant doesn't allow, whatever its changes.
func (r Request) checkPermitted() error {
	switch {
	case r.Revert != 0 || r.Undoes != "":
		return r.Grant.Check(control.MayRevert)
	case r.Staged != nil:
		return r.Grant.Check(control.MayRunStages)
	}
	return nil
}

// permits reports whether a change lies within a grant's prefixes. The folders
// above a prefix may be made, where nothing stands in their way.
func permits(g control.Grant, c manifest.Change) bool {
	makesDir := c.New.Kind == manifest.Dir && (c.Old.Kind == manifest.Absent || c.Old.Kind == manifest.Dir)
	return len(g.Prefixes) == 0 || slices.ContainsFunc(g.Prefixes, func(prefix control.Path) bool {
		return manifest.Within(c.Path, string(prefix)) || (makesDir && manifest.Within(string(prefix), c.Path))
	})
}

// covered returns the folders that a publish to scope can change under a grant.
func covered(g control.Grant, scope control.Path) []control.Path {
	var dirs []control.Path
	for _, prefix := range g.Prefixes {
		if manifest.Within(string(scope), string(prefix)) {
			return []control.Path{scope}
		}
		if manifest.Within(string(prefix), string(scope)) {
			dirs = append(dirs, prefix)
		}
	}
	if len(dirs) == 0 {
		return []control.Path{scope}
	}
	// In tree order a folder comes just before those inside it, which mustn't count twice.
	slices.SortFunc(dirs, func(a, b control.Path) int { return manifest.ComparePaths(string(a), string(b)) })
	outermost := dirs[:1]
	for _, dir := range dirs[1:] {
		if !manifest.Within(string(dir), string(outermost[len(outermost)-1])) {
			outermost = append(outermost, dir)
		}
	}
	return outermost
}

// Undo returns the changes that take a tree back to the one before it. It leaves in place
// the folders above a grant's prefixes, which its holder may make but not remove.
func Undo(ctx context.Context, nodes manifest.Loader, g control.Grant, undone, before object.ID) Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, Retained(nodes), undone, before) {
			removesDir := c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent
			if removesDir && !permits(g, c) && permits(g, manifest.Change{Path: c.Path, New: c.Old}) {
				continue
			}
			if !yield(c, err) {
				return
			}
		}
	}
}
