package manifest

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// ApplyOptions says how [Tree.Apply] judges and records changes.
type ApplyOptions struct {
	// Stamp goes on every entry that changes.
	Stamp int64
	// Base, if set, is the tree that supplies each change's Old. A path has then
	// changed since if its stamp has, even to the same content.
	Base *object.ID
	// Overwrite wins every conflict.
	Overwrite bool
	// KeepFilled leaves a directory that is to be deleted, if the changes beneath it don't empty it.
	KeepFilled bool
	// Replace, if set, is a folder of which the changes name every entry that is
	// to stay. The others are deleted, or are conflicts if they differ from Base.
	Replace *string
	// Spare, if set, decides the fate of each entry that would be deleted unseen: by Replace, or
	// by a change whose Old and New are both absent, and that has no changes beneath it.
	Spare func(Item) (Fate, error)
	// KeepTimes, if set, is asked about each empty folder that gains entries. If
	// it agrees, they take the stamps that their changes bring, up to Stamp.
	KeepTimes func(dir string) (bool, error)
	// Put, if set, takes each new node after its children.
	Put func(object.Object) error
	// Admit, if set, sees and may refuse each change that takes effect, with Old
	// as what it really replaces. Parents made on the way are not shown.
	Admit func(Change) error
	// Deleted, if set, sees each file and symlink that goes and leaves nothing in its
	// place, once: by itself, or within a directory that goes whole.
	Deleted func(Item) error
	// Read, if set, sees each named path on which the result depends in a way that a diff wouldn't
	// show, and is told whether that goes for all beneath it too.
	Read func(path string, beneath bool)

	verbatim bool // each change's New is put in place as it is, with its stamp and subtree
}

// A Fate is what [ApplyOptions.Spare] does with an entry.
type Fate uint8

// The fates.
const (
	Delete  Fate = iota // with all that lies beneath it
	Keep                // likewise
	Descend             // ask about each of a directory's entries, and keep it if any stays
)

// Result is the tree after a set of changes, and how many entries they touched.
type Result struct {
	Root                    Entry
	Added, Changed, Deleted uint64
}

// Apply merges changes, which must be in strict tree order, into the tree. It
// streams: memory follows the tree's depth, and work follows the change.
//
// A path that already holds New is left alone. One that holds neither Old nor
// New is a conflict. Missing parents are made. A directory goes only if the
// changes that follow empty it, or if Old.Tree names exactly what it holds. In
// that case the changes that follow may fill it again, and whatever they put
// back as it was counts as unchanged.
func (t Tree) Apply(ctx context.Context, changes iter.Seq2[Change, error], options ApplyOptions) (Result, error) {
	next, stop := iter.Pull2(changes)
	defer stop()
	a := applier{ApplyOptions: options, nodes: t.Nodes, pull: next}
	if err := a.advance(ctx); err != nil {
		return Result{}, err
	}
	root, err := a.rewriteDir(ctx, "", Entry{Kind: Dir, Tree: t.Root}, policy{force: a.Overwrite})
	if err != nil {
		return Result{}, err
	}
	if a.conflicts.Total > 0 {
		return Result{}, &a.conflicts
	}
	a.result.Root = root
	return a.result, nil
}

type applier struct {
	ApplyOptions
	nodes     Loader
	pull      func() (Change, error, bool)
	pending   Change // its Path is empty after the last one
	unseen    bool   // pending came as a deletion with no Old
	result    Result
	conflicts ConflictError
}

// A policy says how changes are applied in a directory, and all beneath it.
type policy struct {
	force     bool // there are no conflicts
	prune     bool // entries that no change names are deleted
	spare     bool // unless Spare keeps them
	keepTimes bool // entries take the stamps of their changes
}

// advance reads and checks the next change.
func (a *applier) advance(ctx context.Context) error {
	c, err, ok := a.pull()
	if !ok || err != nil {
		a.pending = Change{}
		return err
	}
	if err := CheckPath(c.Path); err != nil {
		return err
	}
	if ComparePaths(a.pending.Path, c.Path) >= 0 {
		return fmt.Errorf("the change to %q is repeated or out of order", c.Path)
	}
	if err := c.New.checkContent(); err != nil {
		return fmt.Errorf("%q: %w", c.Path, err)
	}
	a.unseen = c.DeletesUnseen()
	if a.Base != nil {
		c.Old, err = a.inBase(ctx, c.Path)
	}
	a.pending = c
	return err
}

// inBase returns what the base holds at path, which is nothing if there is no base.
func (a *applier) inBase(ctx context.Context, path string) (Entry, error) {
	if a.Base == nil {
		return Entry{}, nil
	}
	return Tree{a.nodes, *a.Base}.Find(ctx, path)
}

// pendingIn returns the name in dir at or beneath which the next change falls,
// or "" if it falls outside dir.
func (a *applier) pendingIn(dir string) string {
	if !Within(a.pending.Path, dir) {
		return ""
	}
	name, _, _ := strings.Cut(strings.TrimPrefix(a.pending.Path[len(dir):], "/"), "/")
	return name
}

func (a *applier) put(node object.Object) error {
	if a.Put == nil || a.conflicts.Total > 0 {
		return nil
	}
	return a.Put(node)
}

func (a *applier) read(path string, beneath bool) {
	if a.Read != nil {
		a.Read(path, beneath)
	}
}

// rewriteDir applies the pending changes beneath path to dir.
func (a *applier) rewriteDir(ctx context.Context, path string, dir Entry, how policy) (_ Entry, err error) {
	if a.Replace != nil && *a.Replace == path {
		how.prune = true
		how.spare = true
	}
	changed := a.pendingIn(path) != ""
	prunes := how.prune && !dir.Tree.IsZero()
	if path != "" && !changed && !prunes {
		return dir, nil
	}
	if a.KeepTimes != nil && !how.keepTimes && dir.Tree.IsZero() {
		if how.keepTimes, err = a.KeepTimes(path); err != nil {
			return Entry{}, err
		}
	}
	r := rewriter{applier: a, dir: path, how: how, out: builder{put: a.put}}
	if err := r.node(ctx, dir.Tree, anyHeight, ""); err != nil {
		return Entry{}, err
	}
	top, err := r.out.finish()
	if top.ID != dir.Tree {
		dir.Stamp = a.Stamp
	}
	dir.Tree = top.ID
	dir.Size = top.Size
	dir.Count = top.Count
	return dir, err
}

// rewriter merges changes into one directory's nodes.
type rewriter struct {
	*applier
	dir string
	how policy
	out builder
}

// pendingBefore returns the next changed name if it sorts before end, where an
// empty end is the end of the directory.
func (r *rewriter) pendingBefore(end string) (name string, ok bool) {
	name = r.pendingIn(r.dir)
	return name, name != "" && (end == "" || name < end)
}

// node copies a node, which covers the names before end, with its changes.
func (r *rewriter) node(ctx context.Context, id object.ID, height int, end string) (err error) {
	n := &Node{}
	if !id.IsZero() {
		if n, err = load(ctx, r.nodes, id, false, height); err != nil {
			return err
		}
	}
	if n.Height == 0 {
		return r.leaf(ctx, n.Entries, end)
	}
	for i, link := range n.Links {
		linkEnd := end
		if i+1 < len(n.Links) {
			linkEnd = n.Links[i+1].First
		}
		// An unchanged child is reused by its link, without being read. The exception is a
		// directory's last child when nothing precedes it: it may hold a single link, and such
		// a node must not become the directory's top node.
		_, changed := r.pendingBefore(linkEnd)
		wouldBeTop := linkEnd == "" && !anyOpen(r.out.levels)
		reusable := !changed && !r.how.prune && r.out.closedBelow(n.Height) && !wouldBeTop
		if reusable {
			r.out.addLink(n.Height, link)
		} else if err := r.node(ctx, link.ID, n.Height-1, linkEnd); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewriter) leaf(ctx context.Context, entries []Entry, end string) error {
	for r.out.err == nil {
		name, changed := r.pendingBefore(end)
		for len(entries) > 0 && (!changed || entries[0].Name < name) {
			if err := r.unnamed(ctx, &entries[0]); err != nil {
				return err
			}
			entries = entries[1:]
		}
		if !changed {
			break
		}
		var held Entry
		if len(entries) > 0 && entries[0].Name == name {
			held = entries[0]
			entries = entries[1:]
		}
		e, err := r.applyAt(ctx, Join(r.dir, name), held, r.how)
		if err != nil {
			return err
		}
		e.Name = name
		if e.Kind != Absent {
			r.out.addEntry(&e)
		}
	}
	return r.out.err
}

// unnamed copies or prunes an entry that has no changes at or beneath it.
func (r *rewriter) unnamed(ctx context.Context, held *Entry) error {
	if !r.how.prune {
		r.out.addEntry(held)
		return nil
	}
	rest, err := r.prune(ctx, Item{Join(r.dir, held.Name), *held}, r.how)
	if rest.Kind != Absent {
		r.out.addEntry(&rest)
	}
	return err
}

// applyAt applies the pending changes at and beneath path, which now holds held, and
// returns what it holds afterwards.
func (a *applier) applyAt(ctx context.Context, path string, held Entry, how policy) (Entry, error) {
	if a.pending.Path != path {
		return a.rewriteEntry(ctx, path, held, Change{}, how)
	}
	c := a.pending
	unseen := a.unseen
	if err := a.advance(ctx); err != nil {
		return Entry{}, err
	}
	if a.verbatim {
		return c.New, nil
	}
	if unseen && a.Spare != nil && held.Kind != Absent && a.pendingIn(path) == "" {
		fate, err := a.Spare(Item{path, held})
		if err != nil {
			return Entry{}, err
		}
		if fate != Delete {
			a.read(path, true)
			return a.remove(ctx, Item{path, held}, fate, how.force)
		}
	}
	return a.rewriteEntry(ctx, path, held, c, how)
}

// rewriteEntry is applyAt once the path's own change has been taken, which is zero if the path is only
// a parent of changes. It works in three steps: rewrite whatever is beneath the path, decide what
// the path itself becomes, and check that against what the change expected to find.
func (a *applier) rewriteEntry(ctx context.Context, path string, held Entry, c Change, how policy) (Entry, error) {
	named := c.Path != ""
	removesDir := named && held.Kind == Dir && c.New.Kind != Dir && (c.New.Kind != Absent || !a.KeepFilled)
	asExpected := c.Old.Kind == Dir && c.Old.Tree == held.Tree
	cleared := removesDir && (how.force || asExpected)
	dir := Entry{Kind: Dir, Stamp: a.Stamp}
	if held.Kind == Dir {
		dir = held
	}
	inside := how
	if cleared {
		inside.force = true
		inside.prune = true
		inside.spare = false
	}
	dir, err := a.rewriteDir(ctx, path, dir, inside)
	if err != nil {
		return Entry{}, err
	}

	after := c.New
	after.Stamp = a.Stamp
	after.Count = 0
	// Decide what the path becomes, now that its contents are known.
	occupied := dir.Count > 0
	switch {
	case occupied && removesDir && !cleared:
		a.conflicts.Add(path)
		return held, nil
	case occupied && (after.Kind == File || after.Kind == Symlink):
		return Entry{}, fmt.Errorf("%q is given both as a %s and as a directory", path, after.Kind)
	case !occupied && !named && how.prune && held.Kind == Dir:
		return a.prune(ctx, Item{path, dir}, policy{force: true, spare: how.spare}) // each of its entries has been judged
	case !occupied && !named && how.prune && held.Kind != Absent:
		return a.prune(ctx, Item{path, held}, how)
	case occupied || after.Kind == Dir || (!named && held.Kind == Dir):
		after = dir
	case !named:
		return held, nil
	case after.Kind != File:
		after.Size = 0
	}
	if how.keepTimes && c.New.Stamp > 0 {
		after.Stamp = min(c.New.Stamp, a.Stamp)
	}

	if refilled := c.New.Kind != Dir && after.Kind == Dir; named && (refilled || held.Same(after)) {
		a.read(path, refilled)
	}

	// A real change is a conflict unless the path holds what was expected.
	switch {
	case held.Kind == Dir && after.Kind == Dir:
		return after, nil
	case held.Same(after):
		return held, nil
	case !named && how.prune && !how.force: // a new directory takes the place of an entry to prune
		if c.Old, err = a.inBase(ctx, path); err != nil {
			return Entry{}, err
		}
		if held.Kind != Absent && !a.stillHolds(held, c.Old) {
			a.conflicts.Add(path)
			return held, nil
		}
	case !cleared && !how.force && !a.stillHolds(held, c.Old):
		a.conflicts.Add(path)
		return held, nil
	}
	a.result.Count(held, after)
	if after.Kind == Absent && held.Kind != Dir && a.Deleted != nil {
		if err := a.Deleted(Item{path, held}); err != nil {
			return Entry{}, err
		}
	}
	if a.Admit != nil && (named || held.Kind != Absent) {
		err = a.Admit(Change{path, held, after})
	}
	return after, err
}

// prune deletes an entry that no change names, and returns what is spared of it.
func (a *applier) prune(ctx context.Context, held Item, how policy) (_ Entry, err error) {
	fate := Delete
	if how.spare && a.Spare != nil {
		if fate, err = a.Spare(held); err != nil {
			return Entry{}, err
		}
	}
	return a.remove(ctx, held, fate, how.force)
}

// remove returns what an entry's fate leaves of it. What goes must be as the base has it.
func (a *applier) remove(ctx context.Context, held Item, fate Fate, force bool) (Entry, error) {
	if fate == Keep {
		return held.Entry, nil
	}
	if !force {
		expected, err := a.inBase(ctx, held.Path)
		if err != nil {
			return Entry{}, err
		}
		force = a.stillHolds(held.Entry, expected)
	}
	if fate == Descend && held.Kind == Dir {
		conflicts := a.conflicts
		rest, err := a.rewriteDir(ctx, held.Path, held.Entry, policy{force: force, prune: true, spare: true})
		if err != nil {
			return Entry{}, err
		}
		if rest.Count > 0 {
			return rest, nil
		}
		held.Entry = rest
		a.conflicts = conflicts // the directory's own conflict stands for those beneath it
	}
	if !force {
		a.conflicts.Add(held.Path)
		return Entry{}, nil
	}
	a.result.Deleted += 1 + held.Count
	if a.Deleted != nil {
		if err := a.Deleted(held); err != nil {
			return Entry{}, err
		}
	}
	if a.Admit == nil {
		return Entry{}, nil
	}
	return Entry{}, a.Admit(Change{Path: held.Path, Old: held.Entry})
}

// stillHolds also compares a directory's content, since versions may share a stamp.
func (a *applier) stillHolds(held, expected Entry) bool {
	return held.Same(expected) && (a.Base == nil || (held.Stamp == expected.Stamp && held.subtree() == expected.subtree()))
}

// Count adds one path's change to the totals.
func (r *Result) Count(before, after Entry) {
	switch {
	case before.Kind == Absent:
		r.Added++
	case after.Kind == Absent:
		r.Deleted++
	default:
		r.Changed++
	}
}

// maxConflictPaths is how many conflicts are named.
const maxConflictPaths = 100

// ConflictError lists paths that someone else has changed.
type ConflictError struct {
	Paths []string // the first 100
	Total int
}

// Add counts a path, and names it if there is room.
func (e *ConflictError) Add(path string) {
	e.Total++
	if len(e.Paths) < maxConflictPaths {
		e.Paths = append(e.Paths, path)
	}
}

func (e *ConflictError) Error() string {
	var text strings.Builder
	text.WriteString("conflict: nothing was published, because these paths no longer hold what the change expects:")
	for _, path := range e.Paths {
		fmt.Fprintf(&text, "\n  %q", path)
	}
	if more := e.Total - len(e.Paths); more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	return text.String()
}

func (e *ConflictError) Unwrap() error { return fail.ErrConflict }
