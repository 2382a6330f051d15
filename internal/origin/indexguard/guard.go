// Package indexguard compares two trees as package managers would read them, and finds what the second breaks:
// a name in an index that leads to no file or to other bytes, an index that can't be read, a detached signature
// that was left behind, or a Release whose Date goes back. What was wrong in the first tree already is no fault.
//
// It looks only at the trees, never at how one came from the other. The work still follows the change,
// since a [Guard] remembers where each recent tree has its indexes, and what those name.
package indexguard

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/keylock"
)

// The caches' sizes. What falls out of them is read again.
const (
	keptCatalogs  = 16
	keptKeys      = 1 << 16
	keptListBytes = 192 << 20 // two million packages
	keptNameBytes = 96 << 20  // seven million
)

// A Source is a store, as one request may read it.
type Source struct {
	Nodes manifest.Loader
	Files interface {
		manifest.Loader
		object.Getter
	}
	// Withdrawn reports whether a takedown has erased a file, which then counts as absent.
	Withdrawn func(manifest.Entry) bool
	// Unsent says that the store need not have the new files, as in a dry run. Those that it lacks then pass.
	Unsent bool
}

// A Guard has what all of a node's requests share. It is safe for concurrent use.
type Guard struct {
	catalogs *cache[object.ID, *catalog]
	latest   atomic.Pointer[catalog]
	warmed   *catalog

	keys  *cache[content, listKey]
	lists *cache[listKey, *parsed]
	names *cache[meaning, summary]

	surveying *semaphore.Weighted
	parsing   keylock.Set[content]
	parsers   *semaphore.Weighted // of large files, so that no small one waits for them. No request may take the last.
}

// New returns a guard that remembers nothing yet.
func New() *Guard {
	return &Guard{
		warmed:    &catalog{layout: &layout{}},
		catalogs:  newCache[object.ID](keptCatalogs, func(*catalog) int { return 1 }),
		keys:      newCache[content](keptKeys, func(listKey) int { return 1 }),
		lists:     newCache[listKey](keptListBytes, func(p *parsed) int { return entryBytes + p.Bytes() }),
		names:     newCache[meaning](keptNameBytes, func(s summary) int { return entryBytes + 8*cap(s.names) }),
		surveying: semaphore.NewWeighted(1),
		parsers:   semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) + 1)),
	}
}

// A Fault is the reason to refuse a tree.
type Fault struct{ Problem, Advice string }

func (f Fault) Error() string { return f.Problem + "; " + f.Advice }

func faultf(advice, problem string, args ...any) error {
	return Fault{fmt.Sprintf(problem, args...), advice}
}

// An UnavailableError is a file that the store should have, and can't give.
type UnavailableError struct {
	Path string
	// Changed says that the second tree brings it.
	Changed bool
	Err     error
}

func (e *UnavailableError) Error() string { return fmt.Sprintf("read %q: %v", e.Path, e.Err) }
func (e *UnavailableError) Unwrap() error { return e.Err }

// A Step leads from one tree to another.
type Step struct {
	// Base, unless nil, is the tree that the change was made from.
	Base *object.ID
	// Delayed says that its indexes were made at some earlier time, as a stage's or a revert's were, when their pool may have been there.
	Delayed bool
	// NoPool, unless nil, is told of each new list that passes since the tree has no folder for its packages. Calls may overlap.
	NoPool func(list string)

	before, after view
	changes       changedNames
	// brought has the [indexfile.FileKey] of files that the second tree is known to have, which need no lookup. A landing has 200,000.
	brought indexfile.Names
}

// A view is one tree, as one request reads it.
type view struct {
	*Guard
	Source
	*catalog
}

func (v view) tree() manifest.Tree { return manifest.Tree{Nodes: v.Nodes, Root: v.root} }

// Compare finds the indexes of two trees.
func (g *Guard) Compare(ctx context.Context, source Source, before, after object.ID) (*Step, error) {
	from, err := g.view(ctx, source, before)
	if err != nil {
		return nil, err
	}
	to, changes, err := from.moveTo(ctx, after)
	if err != nil {
		return nil, err
	}
	g.catalogs.add(after, to.catalog)
	return &Step{before: from, after: to, changes: changes, brought: changes.came}, nil
}

// Carry follows a step onto another tree, with work that depends only on how that differs from its first.
// after is that tree with the step's changes. It returns a [Fault] for a name which the two break between them, if names is set.
// The step that it returns can check all but names, until [Step.Then] has been called.
func (s *Step) Carry(ctx context.Context, before, after object.ID, names bool) (*Step, error) {
	from, _, err := s.before.moveTo(ctx, before)
	if err != nil {
		return nil, err
	}
	to, changes, err := s.after.moveTo(ctx, after)
	if err == nil && names {
		err = (&Step{before: s.after, after: to, changes: changes}).CheckNames(ctx)
	}
	if err != nil {
		return nil, err
	}
	to.catalogs.add(after, to.catalog)
	return &Step{before: from, after: to, changes: s.changes, brought: s.brought.Without(changes.went)}, nil
}

// Then returns the step that goes on from this one's second tree to a third. It reads only how those two differ.
func (s *Step) Then(ctx context.Context, source Source, after object.ID) (*Step, error) {
	from, between := s.before, s.after
	from.Source, between.Source = source, source
	to, changes, err := between.moveOn(ctx, after, s.changes)
	if err != nil {
		return nil, err
	}
	to.catalogs.add(after, to.catalog)
	return &Step{before: from, after: to, changes: changes, brought: s.brought.Without(changes.went)}, nil
}

// Restamped returns the step to a tree that differs from its second only in stamps.
func (s Step) Restamped(after object.ID) *Step {
	s.after.catalog = &catalog{after, s.after.marks, s.after.layout, s.after.damage}
	s.after.catalogs.add(after, s.after.catalog)
	return &s
}

// view works a tree's catalog out from the last one. Only the first takes a walk through the whole tree.
func (g *Guard) view(ctx context.Context, source Source, root object.ID) (view, error) {
	known, found := g.catalogs.get(root)
	if !found {
		if err := g.surveying.Acquire(ctx, 1); err != nil {
			return view{}, err
		}
		defer g.surveying.Release(1)
		known = g.latest.Load()
	}
	v, err := view{g, source, known}, errNoCatalog
	if known != nil {
		v, _, err = v.moveTo(ctx, root)
	}
	if err != nil && ctx.Err() == nil { // the last tree may have expired
		v, err = g.survey(ctx, source, root)
	}
	if err != nil {
		return view{}, err
	}
	g.catalogs.add(root, v.catalog)
	g.latest.Store(v.catalog)
	return v, nil
}

var errNoCatalog = errors.New("no tree has been surveyed")

// Warm reads a tree's indexes, so that the next request need not. Its calls may not overlap.
func (g *Guard) Warm(ctx context.Context, source Source, root object.ID) error {
	if g.warmed.root == root && g.warmed.damage == nil {
		return nil
	}
	v, err := g.view(ctx, source, root)
	if err == nil && v.damage != nil {
		v, err = g.surveyAgain(ctx, source, root)
	}
	if err != nil {
		return err
	}
	earlier := view{g, source, g.warmed}
	g.warmed = v.catalog
	for _, index := range v.indexes {
		last := earlier.listsAt(ctx, index.place)
		for _, f := range index.needed() {
			_, _ = v.summarizeForm(ctx, index.format, f, last.of(f)) // a request that needs it meets the same error
		}
	}
	return ctx.Err()
}

// surveyAgain replaces what is known of the trees, once their damage has been repaired.
func (g *Guard) surveyAgain(ctx context.Context, source Source, root object.ID) (view, error) {
	v, err := g.survey(ctx, source, root)
	if err == nil && v.damage == nil {
		g.catalogs.clear()
		g.latest.Store(v.catalog)
	}
	return v, err
}
