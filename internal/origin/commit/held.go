package commit

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// HeldBy reports whether a tree is known to have all of the changes that the request lists.
// It says nothing of the paths that the publisher may not read, since the tree may be a stage's.
func (c *Commit) HeldBy(ctx context.Context, root object.ID) (bool, error) {
	tree := manifest.Tree{Nodes: c.nodes, Root: root}
	leaves := 0
	for asked, err := range c.Changes(ctx) {
		if err != nil {
			return false, err
		}
		held, err := tree.Find(ctx, asked.Path)
		if err != nil {
			return false, err
		}
		if !MayRead(c.Grant, asked) || !held.Same(asked.New) {
			return false, nil
		}
		if held.Kind == manifest.File || held.Kind == manifest.Symlink {
			leaves++
		}
	}
	if !c.Sync {
		return true, nil
	}
	scope, err := tree.Folder(ctx, string(c.Scope))
	if err != nil {
		return false, err
	}
	for held, err := range manifest.Diff(ctx, c.nodes, object.ID{}, scope) {
		if err != nil {
			return false, err
		}
		if held.New.Kind != manifest.Dir {
			leaves--
		}
		if leaves < 0 {
			return false, nil
		}
	}
	return MayRead(c.Grant, manifest.Change{Path: string(c.Scope)}), nil
}
