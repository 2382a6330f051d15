package indexguard

import (
	"cmp"
	"context"
	"iter"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/object"
)

// A Step leads from one tree to another.
type Step struct {
	// Base, unless nil, is the tree that the change was made from.
	Base *object.ID
	// Delayed says that its indexes were made at some earlier time, as a stage's or a revert's were, when their pool may have been there.
	Delayed bool
	// NoPool, unless nil, is told of each new list that passes since the tree has no folder for its packages. Calls may overlap.
	NoPool func(list string)

	before, after view
	changes
	excuses *excuses
	// carriedThrough, unless nil, has those of through that the last [Step.Carry] can have mattered to.
	carriedThrough *pathSet
}

// excuses has the marks of the indexes that have passed for a reason which is not among their names.
type excuses struct {
	mu sync.Mutex
	// nearby may lose theirs by any change where their names lead, and always by one anywhere.
	nearby, always pathSet
}

func (e *excuses) add(to *pathSet, path string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	to.add(path)
}

func (e *excuses) has(path string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.nearby.has(path) || e.always.has(path)
}

func (e *excuses) copy() *excuses {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &excuses{nearby: e.nearby.copy(), always: e.always.copy()}
}

// Compare finds the indexes of two trees.
func (g *Guard) Compare(ctx context.Context, source Source, before, after object.ID) (*Step, error) {
	from, err := g.view(ctx, source, before)
	if err != nil {
		return nil, err
	}
	from.dropSpare()
	to, changed, err := from.moveOn(ctx, after)
	if err != nil {
		return nil, err
	}
	return &Step{before: from, after: to, changes: changed, excuses: new(excuses)}, nil
}

// moveOn is moveTo for a tree that a request makes.
func (v view) moveOn(ctx context.Context, root object.ID) (view, changes, error) {
	to, changed, err := v.moveTo(ctx, root, v.ownLimit)
	if err == nil {
		v.catalogs.add(root, to.catalog)
	}
	return to, changed, err
}

// Carry follows a step onto another tree, with work that depends only on how that differs from its first. after is that
// tree with the step's changes. If names is set the step must have passed [Step.CheckNames], and Carry fails as that now would.
func (s *Step) Carry(ctx context.Context, before, after object.ID, names bool) (*Step, error) {
	from, others, err := s.before.moveTo(ctx, before, s.before.carryLimit)
	if err != nil {
		return nil, err
	}
	to, beside, err := s.after.moveTo(ctx, after, nil)
	if err != nil {
		return nil, err
	}
	to.catalogs.add(after, to.catalog)
	others = others.and(beside) // since the step's own symlinks may lead to them
	next := &Step{Base: s.Base, Delayed: s.Delayed, before: from, after: to, excuses: s.excuses.copy()}

	// Whatever else the others have changed is the same in both trees, unless symlinks join it to the step's own changes.
	joined := changes{all: others.links, links: others.links, went: beside.went, suspects: others.touched, through: others.through}
	if len(others.links)+len(s.links) > 0 {
		joined.touched, joined.suspects = others.touched, others.suspects.with(others.touched.all)
	}
	if next.changes = s.and(joined); len(others.links) == 0 {
		next.carriedThrough = &others.through
	}
	switch {
	case !names:
	case hasPartialFile(others.all):
		err = next.CheckNames(ctx)
	default:
		err = next.checkNames(ctx, &others)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// Then returns the step that goes on from this one's second tree to a third. It reads only how those two differ.
func (s *Step) Then(ctx context.Context, source Source, after object.ID) (*Step, error) {
	from, between := s.before, s.after
	from.Source, between.Source = source, source
	to, changed, err := between.moveOn(ctx, after)
	if err != nil {
		return nil, err
	}
	return &Step{before: from, after: to, changes: s.and(changed), excuses: s.excuses.copy()}, nil
}

// LinksToChanges yields each path at which a reader of the second tree may meet a symlink that leads to a change.
// After [Step.Carry] it leaves out those that the other changes can't have mattered to.
func (s *Step) LinksToChanges() iter.Seq[string] {
	return func(yield func(string) bool) {
		for link := range cmp.Or(s.carriedThrough, &s.through).all {
			for _, at := range indexfile.Links(s.after.linksTo).Paths(link) {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// Restamped returns the step to a tree that differs from its second only in stamps.
func (s Step) Restamped(after object.ID) *Step {
	restamped := *s.after.catalog
	restamped.root = after
	s.after.catalog = &restamped
	s.after.catalogs.add(after, s.after.catalog)
	return &s
}
