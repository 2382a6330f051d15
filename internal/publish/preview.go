package publish

import (
	"context"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// Each node that a lookup lacks costs a round trip. Neighbours share theirs, so
// a goroutine takes a run of them.
const (
	lookupsAtOnce = 32
	lookupWindow  = 4096
)

// preview shows what "slipway diff" would show after a dry run's changes had
// fallen on the head.
func (p *Publisher) preview(ctx context.Context, outcome control.Outcome, sent changes) error {
	if outcome.Repeated { // its id has landed, so it would change nothing
		return p.Report(control.Outcome{Version: outcome.Version, Repeated: true})
	}
	var head *session.Session // nil in an empty repository
	if outcome.Version != 0 {
		var err error
		if head, err = p.Reader.At(ctx, outcome.Version); err != nil {
			return err
		}
		defer head.Close()
	}
	effects := workcopy.NewEdits(p.StateDir)
	defer effects.Close()
	if err := p.findEffects(ctx, head, sent, effects); err != nil {
		return err
	}
	err := p.Preview(func(yield func(manifest.Change, error) bool) {
		for c, err := range effects.Changes("") {
			if (err != nil || !c.Old.Same(c.New)) && !yield(c, err) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return p.Report(outcome)
}

// findEffects adds a change for each path that the request touches, named or
// not. Deletions go in last, so that they count only where nothing is put back.
func (p *Publisher) findEffects(ctx context.Context, head *session.Session, sent changes, effects *workcopy.Edits) error {
	var tree manifest.Tree
	if head != nil {
		tree = head.Tree()
	}
	deletions := workcopy.NewEdits(p.StateDir)
	defer deletions.Close()
	var emptied *string // the last directory whose content is among the deletions
	empty := func(dir string, node object.ID) error {
		if node.IsZero() || (emptied != nil && manifest.Within(dir, *emptied)) {
			return nil
		}
		emptied = &dir
		return addAll(deletions, dir, head.DiffTrees(ctx, node, object.ID{}))
	}

	if p.Request.Sync {
		node, err := tree.Folder(ctx, string(p.Request.Scope))
		if err == nil {
			err = empty(string(p.Request.Scope), node)
		}
		if err != nil {
			return err
		}
	}
	err := lookUpAll(ctx, tree, withParents(sent), func(c manifest.Change) error {
		if c.Old.Kind == manifest.Dir && c.New.Kind != manifest.Dir {
			if err := empty(c.Path, c.Old.Tree); err != nil {
				return err
			}
		}
		if c.New.Kind == manifest.Absent {
			return deletions.Add(c)
		}
		return effects.Add(c)
	})
	if err != nil {
		return err
	}
	return addAll(effects, "", deletions.Changes(""))
}

// addAll adds changes whose paths are relative to dir.
func addAll(into *workcopy.Edits, dir string, all changes) error {
	for c, err := range all {
		if err != nil {
			return err
		}
		c.Path = manifest.Join(dir, c.Path)
		if err := into.Add(c); err != nil {
			return err
		}
	}
	return nil
}

// withParents adds the directories that the origin would make or keep on the way to new entries.
func withParents(sent changes) changes {
	return func(yield func(manifest.Change, error) bool) {
		previous := ""
		for c, err := range sent {
			if !yield(c, err) || err != nil {
				return
			}
			if c.New.Kind == manifest.Absent {
				continue
			}
			for dir := path.Dir(c.Path); dir != "." && !manifest.Within(previous, dir); dir = path.Dir(dir) {
				if !yield(manifest.Change{Path: dir, New: manifest.Entry{Kind: manifest.Dir}}, nil) {
					return
				}
			}
			previous = c.Path
		}
	}
}

// lookUpAll visits each change in turn, with Old set to what the tree holds.
func lookUpAll(ctx context.Context, tree manifest.Tree, all changes, visit func(manifest.Change) error) error {
	window := make([]manifest.Change, 0, lookupWindow)
	flush := func() error {
		if err := lookUpOld(ctx, tree, window); err != nil {
			return err
		}
		for _, c := range window {
			if err := visit(c); err != nil {
				return err
			}
		}
		window = window[:0]
		return nil
	}
	for c, err := range all {
		window = append(window, c)
		if err == nil && len(window) == lookupWindow {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

func lookUpOld(ctx context.Context, tree manifest.Tree, changes []manifest.Change) error {
	lookups, ctx := errgroup.WithContext(ctx)
	for run := range slices.Chunk(changes, len(changes)/lookupsAtOnce+1) {
		lookups.Go(func() (err error) {
			for i := 0; i < len(run) && err == nil; i++ {
				run[i].Old, err = tree.Find(ctx, run[i].Path)
			}
			return err
		})
	}
	return lookups.Wait()
}
