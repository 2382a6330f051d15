package publish

import (
	"context"
	"errors"
	"iter"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// Tree publishes what has changed in a working copy. Unless paths is nil, it
// looks only at those paths and what lies beneath them.
func (p *Publisher) Tree(ctx context.Context, tree string, paths iter.Seq2[string, error]) error {
	only, err := p.collect(paths)
	if err != nil {
		return err
	}
	if only != nil {
		defer only.Close()
	}
	wc, err := workcopy.Open(ctx, p.copyAt(tree))
	if err != nil {
		return err
	}
	defer wc.Close()
	p.Prefix, p.treeName = &wc.Prefix, wc.Tree
	if err := wc.Follow(ctx); err != nil {
		return err
	}

	if err := errors.Join(wc.SetList(only), wc.Resume(ctx, p.Settle)); err != nil {
		return err
	}
	box := &copyOutbox{Copy: wc, publisher: p, named: p.Request.Name != "", listed: only != nil}
	if box.earlier, err = wc.ResumedOutcome(); err != nil {
		return err
	}
	s := &copySource{Publisher: p, outbox: box, overwrite: p.Request.Overwrite, tree: p.newTreeSource(tree, wc.Tree, only, wc.Scan)}
	defer s.tree.close()
	s.tree.retry = box.earlier != nil
	if err := wc.ResumedDeletions(s.tree.deleted); err != nil {
		return err
	}
	if wc.Recorded() {
		if err := wc.Staged(p.copyAt(tree)).Settle(ctx, p.inquireStaged); err != nil {
			return err
		}
	}
	from := source{s.read, s.compare}
	if p.Request.Stage != "" {
		if wc.Recorded() && p.Request.Overwrite {
			from.compare = s.compareToOverwrite
		}
		receipts, err := p.newReceiptOutbox()
		if err != nil {
			return err
		}
		defer receipts.unlock()
		defer s.marks.Close()
		return p.run(ctx, from, stageOutbox{receipts, wc, &s.marks})
	}
	if wc.Recorded() {
		err = p.overwriteSafely(ctx, from, source{s.read, s.compareToOverwrite}, box)
	} else {
		err = p.run(ctx, from, box)
	}
	if err != nil {
		return err
	}
	s.rememberExclusions()
	return nil
}

// Settle decides an earlier run's request, and reports whether its changes applied. The
// publisher is the one that sent it, or "" for this one.
func (p *Publisher) Settle(ctx context.Context, request, publisher string) (control.Outcome, bool, error) {
	outcome, landed, err := p.askOutcome(ctx, request, publisher)
	switch {
	case errors.Is(err, errOtherKey):
		p.Logger.Warn("an interrupted publish used another key, so this one can't learn whether it was saved", "publisher", publisher)
		return outcome, false, err
	case errors.Is(err, control.ErrForgotten):
		p.Logger.Warn("the origin no longer knows whether an interrupted publish was saved")
		return outcome, false, err
	case err != nil:
		return outcome, false, unsettled(err)
	case landed && outcome.Root != nil:
		_, err = p.Reader.RaiseFloor(ctx, outcome.Root)
	}
	if landed && outcome.Made && outcome.Staged == nil {
		p.Logger.Warn("an interrupted publish had been saved", "version", outcome.Version)
	}
	return outcome, landed && !outcome.Repeated, err
}

var errOtherKey = fail.As(control.ErrForgotten, "the request was another key's")

// askOutcome is [Origin.Settle] for a request that may be another publisher's.
func (p *Publisher) askOutcome(ctx context.Context, request, publisher string) (control.Outcome, bool, error) {
	outcome, landed, err := p.Origin.Settle(ctx, request)
	if err != nil {
		return outcome, false, err
	}
	if landed || publisher == "" {
		return outcome, landed, nil
	}
	// The origin has looked only among this publisher's requests.
	ticket, err := p.Origin.BeginNamed(ctx, "")
	if err == nil && ticket.Publisher != publisher {
		err = errOtherKey
	}
	return outcome, false, err
}

// A treeSource is a directory to scan.
type treeSource struct {
	name string          // as the user gave it
	dir  string          // its real path, which is resolved once
	only *workcopy.Edits // the listed paths, or nil
	scan func(context.Context, workcopy.Scan) error
	// unknown are the listed paths that the last scan found neither on disk nor in a record.
	unknown *workcopy.Edits
	// deleted has what interrupted runs of a working copy have deleted already.
	deleted *workcopy.Edits
	retry   bool // the last change to the record was an interrupted run's, with the same list
}

func (p *Publisher) newTreeSource(name, dir string, only *workcopy.Edits, scan func(context.Context, workcopy.Scan) error) *treeSource {
	return &treeSource{name: name, dir: dir, only: only, scan: scan, unknown: workcopy.NewEdits(p.StateDir), deleted: workcopy.NewEdits(p.StateDir)}
}

func (t *treeSource) close() {
	t.unknown.Close()
	t.deleted.Close()
}

func (p *Publisher) newScan(newSink func() manifest.Sink, into *workcopy.Edits) workcopy.Scan {
	return workcopy.Scan{
		NewSink: newSink, Build: p.build, Exclude: p.Exclude, KeepTimes: p.Request.KeepTimes,
		AllowPrivate: p.AllowPrivate, Into: into, Tally: &p.Progress.read,
	}
}

// readTree scans a tree into the draft, and has it checked. Copies may be nil.
func (p *Publisher) readTree(ctx context.Context, tree *treeSource, copies *workcopy.Copies, d *draft) error {
	tree.unknown.Close()
	tree.unknown = workcopy.NewEdits(p.StateDir)
	scan := p.newScan(d.newSink, d.edits)
	scan.Only = tree.only
	scan.Copies = copies
	scan.Unknown = func(path string) error { return tree.unknown.Add(manifest.Change{Path: path}) }
	if err := tree.scan(ctx, scan); err != nil {
		return err
	}
	if err := tree.checkSpellings(d); err != nil {
		return err
	}
	if p.Check != nil {
		if err := p.checkTree(ctx, tree, d.edits); err != nil {
			return err
		}
	}
	return tree.deleteUnknown(d)
}

func (p *Publisher) copyAt(tree string) workcopy.Options {
	return workcopy.Options{Repo: p.Repo, StateDir: p.StateDir, Tree: tree, Prefix: p.Prefix, Patience: p.Patience, Reader: p.Reader}
}

// collect sorts a list of paths, if there is one.
func (p *Publisher) collect(paths iter.Seq2[string, error]) (*workcopy.Edits, error) {
	if paths == nil {
		return nil, nil
	}
	if err := durable.MkdirAll(p.StateDir, 0o700); err != nil {
		return nil, err
	}
	only := workcopy.NewEdits(p.StateDir)
	for path, err := range paths {
		if err == nil {
			err = only.Add(manifest.Change{Path: path})
		}
		if err != nil {
			only.Close()
			return nil, err
		}
	}
	return only, nil
}
