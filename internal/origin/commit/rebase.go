package commit

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Rebase carries a result over to another head, with the same effect as [Commit.Apply] would have there.
// It fails with a [manifest.OverlapError] if the difference between the heads could matter to the request.
//
// The work follows that difference, and not the request, unless the result is [Result.Overtaken].
// Its entries then need a new stamp, which is now or later.
func (c *Commit) Rebase(ctx context.Context, r Result, head Head, now int64) (Result, error) {
	if r.transaction.rehearsal != nil && c.Rehearsal == nil { // which alone would have checked the stage's paths
		return Result{}, &manifest.OverlapError{}
	}
	r, err := c.graft(ctx, r, head)
	if err != nil || (!r.Stale(head) && r.Added+r.Changed+r.Deleted > 0) {
		return r, err
	}
	return c.restamp(ctx, r, now)
}

// graft is Rebase without the new stamp.
func (c *Commit) graft(ctx context.Context, r Result, head Head) (_ Result, err error) {
	if !head.sameOrders(r.On) {
		return Result{}, &manifest.OverlapError{}
	}
	m := move{
		from: manifest.Tree{Nodes: c.nodes, Root: r.On.Tree}, to: manifest.Tree{Nodes: c.nodes, Root: head.Tree},
		after: manifest.Tree{Nodes: c.nodes, Root: r.Root.Tree}, count: head.Count, paths: head.Paths, result: &r,
	}
	var madeByBoth uint64
	err = c.write(ctx, func(w Writer) (err error) {
		r.Root, madeByBoth, err = m.after.Graft(ctx, m.from.Root, m.to.Root, r.Stamp, w.Put)
		return err
	})
	if err != nil {
		return Result{}, err
	}
	m.after.Root = r.Root.Tree
	if err := r.transaction.checkMove(ctx, m); err != nil {
		return Result{}, err
	}
	r.Added -= madeByBoth
	r.On = head
	return r, nil
}

// Stale reports whether a head has reached the result's stamp.
func (r Result) Stale(head Head) bool { return r.Stamp <= head.Stamp }

// restamp makes a result's changes again, under no rule but that for stamps. Those that were rehearsed stay as they are.
func (c *Commit) restamp(ctx context.Context, r Result, now int64) (Result, error) {
	beneath := r.On.Tree
	if c.Rehearsal != nil {
		beneath = c.Rehearsal.Root().Tree
	}
	replay := New(c.store, Request{
		Request: control.Request{Overwrite: true, KeepTimes: c.KeepTimes},
		Changes: func(ctx context.Context) Changes { return manifest.Diff(ctx, c.nodes, beneath, r.Root.Tree) },
	})
	replay.Rehearsal = c.Rehearsal
	t, err := replay.withStamp(ctx, r.On, now, []func(*transaction) rule{timesRise})
	if err != nil {
		return Result{}, err
	}
	r.Root = t.result.Root
	r.Stamp = t.result.Stamp
	r.links = t.result.links
	if r.indexes != nil {
		r.indexes = r.indexes.Restamped(r.Root.Tree)
	}
	return r, nil
}

// A move is the step from the head on which a request has passed, to another.
type move struct {
	from, to manifest.Tree
	count    uint64        // of to's entries
	after    manifest.Tree // to, with the request's changes

	paths  checkpoint.PathView // of to
	result *Result             // which a rule may bring up to date
}

func (m move) changes(ctx context.Context) Changes {
	return manifest.Diff(ctx, m.from.Nodes, m.from.Root, m.to.Root)
}

// A changeTest reports whether somebody else's change matters to a request.
type changeTest func(context.Context, manifest.Change) (bool, error)

// inScope limits a test to the request's scope.
func (t *transaction) inScope(matters changeTest) changeTest {
	return func(ctx context.Context, c manifest.Change) (bool, error) {
		if !manifest.Within(c.Path, string(t.Scope)) {
			return false, nil
		}
		return matters(ctx, c)
	}
}

// overlaps returns a [manifest.OverlapError] for the first of the move's changes that matters.
func (m move) overlaps(ctx context.Context, matters changeTest) error {
	for c, err := range m.changes(ctx) {
		if err != nil {
			return err
		}
		overlaps, err := matters(ctx, c)
		if err != nil {
			return err
		}
		if overlaps {
			return &manifest.OverlapError{Path: c.Path}
		}
	}
	return nil
}

// checkMove asks each rule whether its verdict still holds. One that would now refuse does so at the next full transaction.
func (t *transaction) checkMove(ctx context.Context, m move) error {
	err := each(ctx, t.rules, func(r rule) hook[move] { return r.moved })(m)
	if conflict, ok := errors.AsType[*manifest.ConflictError](err); ok {
		return &manifest.OverlapError{Path: conflict.Paths[0]}
	}
	if _, refused := errors.AsType[Refusal](err); refused {
		return &manifest.OverlapError{Path: string(t.Scope)}
	}
	if err != nil {
		return err
	}
	return m.overlaps(ctx, func(_ context.Context, c manifest.Change) (bool, error) { return t.reads.has(c.Path), nil })
}

// keptTimesStayFirst has a request judged again once somebody has filled a folder in which it kept its source's times.
func keptTimesStayFirst(t *transaction) rule {
	return rule{moved: func(ctx context.Context, _ move) error {
		for _, dir := range t.keptTimes {
			unfilled, err := t.store.NeverFilled(ctx, dir)
			if err != nil {
				return err
			}
			if !unfilled {
				return &manifest.OverlapError{Path: dir}
			}
		}
		return nil
	}}
}

// A readSet takes up to 32 MB for its hashes. Beyond that it counts as having every path.
const maxReads = 4 << 20

// A readSet is the paths on which a result depends, though it doesn't change them.
type readSet struct{ hashes []uint64 }

type read struct {
	path    string
	beneath bool
}

var readSeed = maphash.MakeSeed()

// add is a [manifest.ApplyOptions.Read].
func (s *readSet) add(path string, beneath bool) {
	if len(s.hashes) < maxReads {
		s.hashes = append(s.hashes, maphash.Comparable(readSeed, read{path, beneath}))
	}
}

// has needs the hashes sorted.
func (s *readSet) has(path string) bool {
	contains := func(r read) bool {
		_, found := slices.BinarySearch(s.hashes, maphash.Comparable(readSeed, r))
		return found
	}
	if len(s.hashes) == maxReads || contains(read{path, false}) {
		return true
	}
	for ; path != ""; path = manifest.Parent(path) {
		if contains(read{path, true}) {
			return true
		}
	}
	return false
}
