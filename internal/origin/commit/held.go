package commit

import (
	"context"
	"crypto/sha256"
	"fmt"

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

// SameSources reports whether each source of the request's copies is in one tree as in an earlier one, or gone.
func (c *Commit) SameSources(ctx context.Context, earlier, later object.ID) (bool, error) {
	for asked, err := range c.intent.Copies.All() {
		if err != nil {
			return false, err
		}
		then, err := manifest.Tree{Nodes: c.nodes, Root: earlier}.Find(ctx, asked.Source)
		if err != nil {
			return false, err
		}
		now, err := manifest.Tree{Nodes: c.nodes, Root: later}.Find(ctx, asked.Source)
		if err != nil {
			return false, err
		}
		if now.Kind != manifest.Absent && (!now.Same(then) || now.Tree != then.Tree) {
			return false, nil
		}
	}
	return true, nil
}

// Sources sum up what a tree has for a request's copies and moves.
type Sources struct {
	Copied               object.ID // a hash of what the copies would take
	AnyToCopy, AnyToMove bool
}

// SumSources is for a comparison that outlives the tree.
func (c *Commit) SumSources(ctx context.Context, root object.ID) (sum Sources, _ error) {
	hash := sha256.New()
	for asked, err := range c.intent.Copies.All() {
		if err != nil {
			return sum, err
		}
		e, err := manifest.Tree{Nodes: c.nodes, Root: root}.Find(ctx, asked.Source)
		if err != nil {
			return sum, err
		}
		if asked.Move {
			sum.AnyToMove = sum.AnyToMove || e.Kind != manifest.Absent
			continue
		}
		sum.AnyToCopy = sum.AnyToCopy || e.Kind != manifest.Absent
		fmt.Fprintf(hash, "%d %s %s %q %v\n", e.Kind, e.Tree, e.Sum, e.Target, e.Exec)
	}
	sum.Copied = object.ID(hash.Sum(nil))
	return sum, nil
}
