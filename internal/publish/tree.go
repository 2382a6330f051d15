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
	only, err := p.collect(tree, paths)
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

	box := &copyOutbox{Copy: wc, named: p.Request.Name != ""}
	// If an earlier run was interrupted, learn its outcome before comparing the tree with the record.
	settle := func(ctx context.Context, request string) (bool, error) {
		outcome, applied, err := p.Settle(ctx, request)
		if applied && outcome.Made {
			box.earlier = &outcome
		}
		return applied, err
	}
	if err := wc.Resume(ctx, settle); err != nil {
		return err
	}
	s := &copySource{Publisher: p, outbox: box, tree: tree, only: only}
	if wc.Recorded() {
		return p.overwriteSafely(ctx, s.read, s.readToOverwrite, box)
	}
	if paths == nil {
		s.warnIfPublishedBefore()
	}
	return p.run(ctx, s.read, box)
}

// Settle decides an earlier run's request, and reports whether its changes applied.
func (p *Publisher) Settle(ctx context.Context, request string) (control.Outcome, bool, error) {
	outcome, landed, err := p.Origin.Settle(ctx, request)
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

// Overlay publishes every file of a tree over the request's base, with no use
// of a record. Of the paths given, if any, those that the tree lacks are deleted.
func (p *Publisher) Overlay(ctx context.Context, tree string, paths iter.Seq2[string, error]) error {
	only, err := p.collect(tree, paths)
	if err != nil {
		return err
	}
	if only != nil {
		defer only.Close()
	}
	return p.runOnce(ctx, func(ctx context.Context, in input) error {
		err := p.scanAndCheck(ctx, tree, in, func(scan workcopy.Scan) error {
			scan.Only = only
			scan.Unknown = func(path string) error { return deleteUnknown(tree, path, scan.Into) }
			return scan.Unrecorded(ctx, tree)
		})
		if err != nil {
			return err
		}
		return p.completeSync(ctx, in, workcopy.Filter(tree, p.Exclude))
	})
}

func (p *Publisher) newScan(newSink func() manifest.Sink, into *workcopy.Edits) workcopy.Scan {
	return workcopy.Scan{
		NewSink: newSink, Build: buildPublic, Exclude: p.Exclude, KeepTimes: p.Request.KeepTimes,
		Into: into, Tally: &p.Progress.read,
	}
}

// scanAndCheck scans a tree and runs the check in it. It then scans again, so
// that what passed the check is what is published.
func (p *Publisher) scanAndCheck(ctx context.Context, tree string, in input, scan func(workcopy.Scan) error) error {
	if err := scan(p.newScan(in.newSink, in.edits)); err != nil || p.Check == nil {
		return err
	}
	if err := p.check(ctx, tree); err != nil {
		return err
	}
	again := workcopy.NewEdits(p.StateDir)
	defer again.Close()
	if err := scan(p.newScan(discard, again)); err != nil {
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
func deleteUnknown(tree, path string, into *workcopy.Edits) error {
	if err := checkSpelling(tree, path); err != nil {
		return err
	}
	return into.Add(manifest.Change{Path: path})
}

func (p *Publisher) copyAt(tree string) workcopy.Options {
	return workcopy.Options{Repo: p.Repo, StateDir: p.StateDir, Tree: tree, Prefix: p.Prefix, Patience: p.Patience}
}

// collect settles the tree's prefix, and sorts its list of paths.
func (p *Publisher) collect(tree string, paths iter.Seq2[string, error]) (*workcopy.Edits, error) {
	prefix, err := workcopy.Prefix(p.copyAt(tree))
	p.Prefix = &prefix
	if err != nil || paths == nil {
		return nil, err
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
