package stage

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
)

// An Effect is what one request has done to a preview.
type Effect struct {
	Head          commit.Head
	Before, After object.ID
	// Asked is nil for a request that is not meant to land, and so asserts nothing.
	Asked *commit.Commit
	// TakesOut is as in [control.Intent].
	TakesOut bool
	// AddOnly says that the publisher may replace nothing.
	AddOnly bool
	// Borrows, unless nil, reports whether another stage has a change's file under embargo.
	Borrows func(manifest.Change) bool
	// Base is the tree of the request's base, or nil.
	Base *object.ID
	// Preview is the one whose tree is Before. Writing the revision brings all but that tree up to date.
	Preview *Preview

	expected map[pathHash]bool // see [Effect.rightlyExpected]
}

// changes yields those that a revision must hold: the difference that its request made, and then the request's assertions.
//
// An assertion is a change from an entry to itself, at a path that the request named, and that the head or the stage had that way already.
// Its publisher is told that the path is saved, though a version may yet change it, or the revision that it rests on be dropped.
// Its Old has a stamp only if the publisher knew the path to exist: see [history.isNew].
//
// Unless withAll is set, it leaves out the assertions whose entries are in the difference too.
func (e Effect) changes(ctx context.Context, nodes manifest.Loader, withAll bool) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, nodes, e.Before, e.After) {
			if !yield(c, err) {
				return
			}
		}
		if e.Asked == nil {
			return
		}
		for asked, err := range withoutFilledFolders(e.Asked.Changes(ctx)) {
			var assertion manifest.Change
			if err == nil {
				assertion, err = e.assertion(ctx, nodes, asked, withAll)
			}
			if (assertion.Path != "" || err != nil) && !yield(assertion, err) {
				return
			}
		}
	}
}

// assertion returns the zero change if the request needs none for the path.
func (e Effect) assertion(ctx context.Context, nodes manifest.Loader, asked manifest.Change, withAll bool) (none manifest.Change, err error) {
	find := func(tree object.ID) (entry manifest.Entry) {
		if err == nil {
			entry, err = manifest.Tree{Nodes: nodes, Root: tree}.Find(ctx, asked.Path)
		}
		return entry
	}
	published, before, after := find(e.Head.Tree), find(e.Before), find(e.After)
	if e.TakesOut && asked.New.Kind == manifest.Absent { // only that of a staged deletion makes no difference
		if before.Kind != manifest.Absent || (published.Kind == manifest.Absent && asked.Old.Kind == manifest.Absent) {
			return none, err
		}
		return manifest.Change{Path: asked.Path}, err
	}
	restsOnStage := !published.Same(before) && !published.Same(after)
	leaves := after.Kind == manifest.Absent && before.Kind != manifest.Absent // the stage, which then says nothing of the path
	restsOnHead := published.Same(after) && after.Same(asked.New) && !leaves
	if !restsOnStage && !restsOnHead || !withAll && !before.Same(after) {
		return none, err
	}
	seen := asked.Old
	if e.Base != nil {
		seen = find(*e.Base)
	}
	assertion := manifest.Change{Path: asked.Path, Old: after, New: after}
	if seen.Kind == manifest.Absent {
		assertion.Old.Stamp = 0
	}
	return assertion, err
}

// withoutFilledFolders leaves out the folders that have changes beneath them, which speak for them.
func withoutFilledFolders(changes commit.Changes) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		var folder manifest.Change
		for c, err := range changes {
			if folder.Path != "" && !manifest.Within(c.Path, folder.Path) && !yield(folder, nil) {
				return
			}
			folder = manifest.Change{}
			if err == nil && c.New.Kind == manifest.Dir {
				folder = c
			} else if !yield(c, err) {
				return
			}
		}
		if folder.Path != "" {
			yield(folder, nil)
		}
	}
}
