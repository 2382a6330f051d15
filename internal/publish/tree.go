package publish

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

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
	} else if only != nil {
		defer only.Close()
	}
	wc, err := workcopy.Open(ctx, p.copyAt(tree))
	if err != nil {
		return err
	}
	defer wc.Close()

	m := &copyMemory{Copy: wc, log: p.Logger, named: p.Request.Name != ""}
	if err := wc.Resume(ctx, func(ctx context.Context, request string) (bool, error) {
		outcome, applied, err := p.Settle(ctx, request)
		if applied && outcome.Made {
			m.earlier = &outcome
		}
		return applied, err
	}); err != nil {
		return err
	}
	return p.run(ctx, func(ctx context.Context, newSink func() manifest.Sink, into *workcopy.Edits) error {
		var unknown atomic.Uint64
		var example string
		err := wc.Scan(ctx, workcopy.Scan{Only: only, NewSink: newSink, Into: into, Tally: &p.Progress.read, Unknown: func(path string) error {
			if unknown.Add(1) == 1 {
				example = path
			}
			return checkSpelling(tree, path)
		}})
		if err == nil && example != "" {
			p.Logger.Warn("listed paths are neither in the tree nor in its record", "count", unknown.Load(), "example", example)
		}
		if err != nil || p.Request.AllowMassDelete {
			return err
		}
		return wc.GuardMassDelete(into)
	}, m)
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
	} else if only != nil {
		defer only.Close()
	}
	return p.runOnce(ctx, func(ctx context.Context, newSink func() manifest.Sink, into *workcopy.Edits) error {
		return workcopy.Scan{Only: only, NewSink: newSink, Into: into, Tally: &p.Progress.read, Unknown: func(path string) error {
			return errors.Join(checkSpelling(tree, path), into.Add(manifest.Change{Path: path}))
		}}.Unrecorded(ctx, tree)
	})
}

func (p *Publisher) copyAt(tree string) workcopy.Options {
	return workcopy.Options{Repo: p.Repo, StateDir: p.StateDir, Tree: tree, Prefix: p.Prefix, Patience: p.Patience}
}

// collect settles the tree's prefix, and sorts its list of paths.
func (p *Publisher) collect(tree string, paths iter.Seq2[string, error]) (*workcopy.Edits, error) {
	prefix, err := workcopy.Prefix(p.copyAt(tree))
	if p.Prefix = &prefix; err != nil || paths == nil {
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

// copyMemory keeps a request with the working copy that it came from.
type copyMemory struct {
	*workcopy.Copy
	log     *slog.Logger
	earlier *control.Outcome // of an interrupted run that turned out to have landed
	named   bool
	saved   bool
}

func (m *copyMemory) remember(_ context.Context, ticket control.Ticket, edits *workcopy.Edits) (*control.Outcome, error) {
	if recoveries, err := m.Recoveries(ticket.Version); err != nil {
		return nil, err
	} else if recoveries > 0 {
		m.log.Warn("the origin has been recovered, and may lack what this tree published before; publish it with --base, then check it out")
	}
	if m.saved = !edits.Empty(); m.saved {
		if err := m.Sending(ticket, edits); err != nil {
			return nil, err
		}
	}
	if edits.Changed() || m.named {
		return nil, nil
	}
	return m.earlier, nil
}

func (m *copyMemory) forget(edits *workcopy.Edits, applied bool) error {
	saved := m.saved
	switch m.saved = false; {
	case !saved:
		return nil
	case applied:
		return m.Landed(edits)
	}
	return m.Abandon()
}
