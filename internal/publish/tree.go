package publish

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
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
	p.Prefix = &wc.Prefix
	if err := wc.Follow(ctx); err != nil {
		return err
	}

	box := &copyOutbox{Copy: wc, named: p.Request.Name != "", listed: only != nil}
	if box.earlier, err = p.resume(ctx, wc); err != nil {
		return err
	}
	s := &copySource{Publisher: p, outbox: box, tree: treeSource{name: tree, dir: wc.Tree, only: only}}
	if wc.Recorded() {
		return p.overwriteSafely(ctx, s.read, s.readToOverwrite, box)
	}
	return p.run(ctx, s.read, box)
}

// resume finishes an interrupted run's work on a copy, and returns the outcome if that made a version.
func (p *Publisher) resume(ctx context.Context, wc *workcopy.Copy) (earlier *control.Outcome, _ error) {
	err := wc.Resume(ctx, func(ctx context.Context, request, publisher string) (bool, error) {
		outcome, applied, err := p.Settle(ctx, request, publisher)
		if applied && outcome.Made {
			earlier = &outcome
		}
		return applied, err
	})
	return earlier, err
}

// Settle decides an earlier run's request, and reports whether its changes applied. The
// publisher is the one that sent it, or "" for this one.
func (p *Publisher) Settle(ctx context.Context, request, publisher string) (control.Outcome, bool, error) {
	outcome, landed, err := p.Origin.Settle(ctx, request)
	if err == nil && !landed && publisher != "" {
		// The origin has looked only among this publisher's requests.
		var ticket control.Ticket
		ticket, err = p.Origin.Begin(ctx)
		if err == nil && ticket.Publisher != publisher {
			p.Logger.Warn("an interrupted publish used another key, so this one can't learn whether it was saved", "publisher", publisher)
			return outcome, false, control.ErrForgotten
		}
	}
	switch {
	case errors.Is(err, control.ErrForgotten):
		p.Logger.Warn("the origin no longer knows whether an interrupted publish was saved")
		return outcome, false, err
	case err != nil:
		return outcome, false, unsettled(err)
	case landed && outcome.Root != nil:
		_, err = p.Reader.RaiseFloor(ctx, outcome.Root)
	}
	if landed && outcome.Made {
		p.Logger.Warn("an interrupted publish had been saved", "version", outcome.Version)
	}
	return outcome, landed && !outcome.Repeated, err
}

// A treeSource is a directory to scan.
type treeSource struct {
	name string          // as the user gave it
	dir  string          // its real path, which is resolved once
	only *workcopy.Edits // the listed paths, or nil
}

func (p *Publisher) newScan(newSink func() manifest.Sink, into *workcopy.Edits) workcopy.Scan {
	return workcopy.Scan{
		NewSink: newSink, Build: buildPublic, Exclude: p.Exclude, KeepTimes: p.Request.KeepTimes,
		Into: into, Tally: &p.Progress.read,
	}
}

// scanAndCheck scans a tree and runs the check in it. It then scans again, so
// that what passed the check is what is published.
func (p *Publisher) scanAndCheck(ctx context.Context, tree treeSource, in input, scan func(workcopy.Scan) error) error {
	listed := func(newSink func() manifest.Sink, into *workcopy.Edits) error {
		s := p.newScan(newSink, into)
		s.Only = tree.only
		return scan(s)
	}
	if err := listed(in.newSink, in.edits); err != nil || p.Check == nil {
		return err
	}
	if err := p.check(ctx, tree.dir); err != nil {
		return err
	}
	again := workcopy.NewEdits(p.StateDir)
	defer again.Close()
	if err := listed(discard, again); err != nil {
		return err
	}
	changed, err := workcopy.FirstDifference(in.edits, again)
	if changed != "" {
		return fmt.Errorf("nothing was published, because %q changed while --check ran", changed)
	}
	return err
}

func (p *Publisher) check(ctx context.Context, dir string) error {
	if p.Check == nil {
		return nil
	}
	if err := p.Check(ctx, dir); err != nil {
		return fmt.Errorf("nothing was published, because --check failed: %w", err)
	}
	return nil
}

// deleteUnknown takes a listed path that is neither on disk nor in a record for
// a deletion. If the repository has it, and no base says that the publisher knew
// so, that is a conflict and not a deletion left out.
func deleteUnknown(tree treeSource, path string, into *workcopy.Edits) error {
	if err := checkSpelling(tree.name, path); err != nil {
		return err
	}
	return into.Add(manifest.Change{Path: path})
}

func (p *Publisher) copyAt(tree string) workcopy.Options {
	return workcopy.Options{Repo: p.Repo, StateDir: p.StateDir, Tree: tree, Prefix: p.Prefix, Patience: p.Patience}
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

// checkSpelling refuses a listed path that names nothing, if it is plainly a
// misspelling of one that does. Passing over it would leave a change unpublished.
func checkSpelling(tree, path string) error {
	unquoted, _ := strconv.Unquote(path) // as git lists unusual names
	abs, _ := filepath.Abs(tree)
	for _, meant := range []string{
		strings.TrimSpace(path), unquoted, strings.Trim(path, `"'`), strings.ReplaceAll(path, `\`, "/"),
		strings.TrimPrefix(path, filepath.Clean(tree)+"/"), strings.TrimPrefix(path, filepath.Base(abs)+"/"),
	} {
		if meant == path || !filepath.IsLocal(meant) {
			continue
		}
		if _, err := os.Lstat(filepath.Join(tree, meant)); err == nil {
			return fail.As(fail.ErrUsage, "the list has %q, which is not in %q; did it mean %q?", path, tree, meant)
		}
	}
	return nil
}
