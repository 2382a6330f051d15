package workcopy

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
)

// Version is the part of a [session.Session] that a checkout reads.
type Version interface {
	Root() trust.SignedRoot
	Tree() manifest.Tree
	DiffTrees(ctx context.Context, from, to object.ID) iter.Seq2[manifest.Change, error]
	Open(ctx context.Context, file manifest.Item) *session.File
	Download(ctx context.Context, dir string, items iter.Seq2[manifest.Item, error], hooks download.Hooks) error
}

// Checkout brings the copy to a version, and keeps its local edits. If an edit
// is in the way it changes nothing and returns a [fail.ErrConflict]. At and
// beneath the paths to discard, the copy becomes exactly what the version holds.
func (c *Copy) Checkout(ctx context.Context, v Version, discard []string, tally *Tally) error {
	top, err := v.Tree().Lookup(ctx, c.Prefix)
	if err != nil {
		return err
	} else if top.Kind != manifest.Dir {
		return fail.As(fail.ErrNotFound, "%q is a %s in version %d, not a folder", c.Prefix, top.Kind, v.Root().Version)
	}
	version := v.Root().Version
	empty, err := c.empty()
	if err != nil {
		return err
	}
	wiped := empty && c.Recorded() // which is a fresh start, and not a deletion of every file
	recoveries, err := c.Recoveries(version)
	if err != nil {
		return err
	}
	partial, err := c.Partial()
	if err != nil {
		return err
	}
	stale, err := c.staleness()
	if err != nil {
		return err
	}
	p := planner{Copy: c, version: v, top: top.Tree, discard: discard, wiped: wiped, partial: partial, stale: stale, tally: tally}
	steps, err := p.plan(ctx)
	if err != nil {
		return err
	}
	defer steps.Close()
	if recoveries > 0 && !wiped {
		if err := p.refuseDifferences(steps.all); err != nil {
			return err
		}
	}
	respelled, err := refuseCaseClashes(c.Tree, steps, false)
	if err != nil {
		return err
	}
	if err := c.begin(version, !empty); err != nil { // an adoption is partial until it ends
		return err
	}
	if err := p.saveLeftovers(); err != nil {
		return err
	}
	if err := c.forgetOutcome(); err != nil {
		return err
	}
	log, err := c.createStepLog()
	if err != nil {
		return err
	}
	defer log.Close()
	if err := c.start(pending{Stage: writing}, steps); err != nil {
		return err
	}
	if wiped {
		if err := c.forget(version); err != nil {
			return err
		}
	}
	results := c.NewEdits()
	defer results.Close()
	tally.Reset()
	if err := c.write(ctx, v, steps, respelled, results, log, tally); err != nil {
		log.seal()
		return err
	}
	newBase := &base{version, top.Tree, p.leftovers}
	if len(p.leftovers) >= maxDirty {
		newBase = &base{}
	}
	if err := c.recordFetched(results, newBase); err != nil {
		return err
	}
	err = c.relabel(func(l *label) {
		l.clearStale(stale)
		l.Seen = version
	})
	if err != nil {
		return err
	}
	if err := os.RemoveAll(c.file(leftoversName)); err != nil {
		return err
	}
	if recoveries == 0 && !partial {
		return nil
	}
	return c.Compared(version)
}

// empty reports whether the tree holds nothing but tokens.
func (c *Copy) empty() (bool, error) {
	root, err := openRoot(c.Tree)
	if err != nil {
		return false, err
	}
	defer root.release()
	return root.empty()
}

// forget drops the record, so that it begins again with a version.
func (c *Copy) forget(version uint64) error {
	trash := c.file("trash")
	if err := errors.Join(os.RemoveAll(trash), os.Rename(c.file(recordName), trash)); err != nil {
		return err
	}
	return errors.Join(c.Compared(version), c.relabel(func(l *label) { l.Stale = notStale }), os.RemoveAll(trash))
}

// A planner works out one checkout.
type planner struct {
	*Copy
	version Version
	top     object.ID // the version's folder for the prefix
	discard []string
	wiped   bool // the record no longer counts
	// partial says that no record tells a local addition from a file that has been deleted since.
	partial     bool
	stale       staleness
	copiedEdits bool // see [Copy.mayHoldCopiedEdits]
	tally       *Tally

	ignored   ignoredFiles
	leftovers []control.Path  // as in a [base]
	settled   map[string]bool // see [record.settledLeftovers]
}

// plan returns the steps from what the disk holds, as Old, to what it should.
func (p *planner) plan(ctx context.Context) (_ *Edits, err error) {
	var rec record
	if p.copiedEdits, err = p.mayHoldCopiedEdits(); err != nil {
		return nil, err
	}
	scanned := p.discard
	if p.partial || p.distrustsEdits() {
		scanned = []string{""}
	}
	if !p.wiped {
		if rec, err = readRecord(p.file(recordName)); err != nil {
			return nil, err
		}
		defer rec.close()
	}
	if p.settled, err = rec.settledLeftovers(); err != nil {
		return nil, err
	}
	if err := p.checkDiscard(ctx); err != nil {
		return nil, err
	}
	incoming, err := p.incoming(ctx, rec, p.version, p.top)
	if err != nil {
		return nil, err
	}
	defer incoming.Close()
	local, err := p.localEdits(ctx, rec, incoming, scanned, p.tally)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	if err := p.findIgnored(ctx, align(incoming, local)); err != nil {
		return nil, err
	}
	steps := p.NewEdits()
	err = p.reconcile(align(incoming, local), func(step Edit, fromRecord bool) error {
		if step.downloads() && fromRecord { // which has no stamp to go by
			e, err := p.tree().Find(ctx, step.Path)
			if err != nil {
				return err
			}
			step.New.Stamp = e.Stamp
		}
		return steps.add(step)
	})
	if err != nil {
		steps.Close()
		return nil, err
	}
	return steps, nil
}

// distrustsEdits reports whether what looks like a local edit may have come from another copy.
func (p *planner) distrustsEdits() bool {
	return p.stale == refilled || p.stale == unproven || p.copiedEdits
}

func (p *planner) tree() manifest.Tree {
	return manifest.Tree{Nodes: p.version.Tree().Nodes, Root: p.top}
}

// checkDiscard refuses a path that would discard nothing, though its user plainly means something by it.
func (p *planner) checkDiscard(ctx context.Context) error {
	root, err := openRoot(p.Tree)
	if err != nil {
		return err
	}
	defer root.release()
	for _, name := range p.discard {
		if e, err := p.tree().Find(ctx, name); err != nil {
			return err
		} else if e.Kind != manifest.Absent {
			continue
		}
		if _, err := os.Lstat(filepath.Join(p.Tree, name)); err != nil {
			if err := pathlist.CheckSpelling(p.options.Tree, name); err != nil {
				return fmt.Errorf("--discard has %w", err)
			}
			continue
		}
		dir, err := root.parentOf(name)
		if err != nil {
			return err
		}
		dir.release()
		if dir.fd < 0 {
			return fail.As(fail.ErrUsage, "--discard has %q, which leads through a symlink; give the real path", name)
		}
	}
	return nil
}

// incoming returns the changes from the record to a tree. They cost what has
// changed while some server has the base, and a walk of the manifests otherwise.
func (c *Copy) incoming(ctx context.Context, rec record, v Version, tree object.ID) (*Edits, error) {
	from, err := rec.base()
	if err != nil {
		return nil, err
	}
	collect := func(find func(*cursor, *Edits) error) (*Edits, error) {
		cursor := rec.cursor()
		edits := c.NewEdits()
		if err := errors.Join(find(cursor, edits), cursor.close()); err != nil {
			edits.Close()
			return nil, err
		}
		return edits, nil
	}
	if from.Version != 0 {
		edits, err := collect(func(cursor *cursor, into *Edits) error { return sinceBase(ctx, rec, cursor, v, from, tree, into) })
		if err == nil || ctx.Err() != nil {
			return edits, err
		}
	}
	return collect(func(cursor *cursor, into *Edits) error { return compareWhole(ctx, cursor, v, tree, into) })
}

// sinceBase looks only where the tree differs from the base, or the record may.
func sinceBase(ctx context.Context, rec record, entries *cursor, v Version, from base, to object.ID, into *Edits) (err error) {
	for change, err := range v.DiffTrees(ctx, from.Tree, to) {
		if err == nil {
			err = addIncoming(into, change.Path, entries.get(change.Path), change.New)
		}
		if err != nil {
			return err
		}
	}
	compare := func(path string) error {
		wanted, err := manifest.Tree{Nodes: v.Tree().Nodes, Root: to}.Find(ctx, path)
		if err != nil {
			return err
		}
		return addIncoming(into, path, entries.get(path), wanted)
	}
	for _, path := range from.Leftovers {
		if err := compare(string(path)); err != nil {
			return err
		}
	}
	dirty := rec.cursor()
	defer func() { err = errors.Join(err, dirty.close()) }()
	for path := range dirty.dirtyPaths {
		if err := compare(path); err != nil {
			return err
		}
	}
	return nil
}

func compareWhole(ctx context.Context, entries *cursor, v Version, tree object.ID, into *Edits) error {
	next, stop := iter.Pull2(entries.entries)
	defer stop()
	path, held, more := next()
	dropUntil := func(end string) (err error) { // "" is the end of the tree
		for ; err == nil && more && (end == "" || manifest.ComparePaths(path, end) < 0); path, held, more = next() {
			err = addIncoming(into, path, held, manifest.Entry{})
		}
		return err
	}
	for change, err := range v.DiffTrees(ctx, object.ID{}, tree) {
		if err == nil {
			err = dropUntil(change.Path)
		}
		var old fileState
		if more && path == change.Path {
			old = held
			path, held, more = next()
		}
		if err == nil {
			err = addIncoming(into, change.Path, old, change.New)
		}
		if err != nil {
			return err
		}
	}
	return dropUntil("")
}

func addIncoming(into *Edits, path string, recorded fileState, wanted manifest.Entry) error {
	if recorded.Same(wanted) || isToken(path) {
		return nil
	}
	if wanted.Kind == manifest.Dir { // a record says nothing of what a directory holds
		wanted = manifest.Entry{Kind: manifest.Dir, Stamp: wanted.Stamp}
	}
	return into.add(Edit{Change: manifest.Change{Path: path, Old: recorded.Entry, New: wanted}, seen: recorded.seen})
}

// localEdits scans the paths of some edits and some more, with whatever lies
// beneath them or stands in their way.
func (c *Copy) localEdits(ctx context.Context, rec record, around *Edits, more []string, tally *Tally) (*Edits, error) {
	only := c.NewEdits()
	defer only.Close()
	rules := pathlist.LenientRules()
	filter := Filter(c.Tree, rules)
	wanted := map[string]bool{}
	outer := ""
	for e, err := range around.all {
		if err != nil {
			return nil, err
		}
		// The disk may hold either kind there, whatever the edit does.
		for _, isDir := range []bool{false, true} {
			excluded, err := filter.Excludes(e.Path, isDir)
			if err != nil {
				return nil, err
			}
			if excluded {
				wanted[e.Path] = true
			}
		}
		if outer == "" || !manifest.Within(e.Path, outer) {
			outer = e.Path
			if err := only.Add(manifest.Change{Path: e.Path}); err != nil {
				return nil, err
			}
		}
	}
	for _, path := range more {
		if err := only.Add(manifest.Change{Path: path}); err != nil {
			return nil, err
		}
	}
	local := c.NewEdits()
	scan := Scan{Only: only, Exclude: rules, Into: local, Tally: tally, obstacles: true, wanted: wanted}
	scan.noModes = c.keepsNoModes()
	if err := scan.run(ctx, c.Tree, rec); err != nil {
		local.Close()
		return nil, fmt.Errorf("look for local edits: %w", err)
	}
	return local, nil
}
