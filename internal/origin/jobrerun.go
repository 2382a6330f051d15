package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// This file is for a job that may have run before, under another key of its maker's.

// takeSharedName works out what a job's request is known by under another key. That leaves out its files' bytes, and
// the paths that have a hash in their names, since a job that is run again may make others. The changes have been received.
func (p *publication) takeSharedName(ctx context.Context) error {
	if p.by.Maker == "" || p.Name == "" {
		return nil
	}
	paths := sha256.New()
	fmt.Fprintf(paths, "%q %q %q %q %q\n", p.Scope, p.Stage, p.FromStage.Name, p.Undoes, p.UndoesIn)
	if p.hasCopies() {
		fmt.Fprint(paths, p.Intent.Copies.Digest())
	}
	if p.Undoes == "" { // or else its changes depend on the head
		plain, hashed := false, sha256.New()
		for c, err := range p.changes(ctx) {
			if err != nil || !commit.MayRead(p.grant, c) { // which is refused, and must learn nothing of other jobs
				return err
			}
			if c.New.Kind == manifest.Dir {
				continue
			}
			if control.NamedByHash(c.Path) {
				fmt.Fprintf(hashed, "%q", c.Path)
				continue
			}
			fmt.Fprintf(paths, "%q", c.Path)
			plain = true
		}
		if !plain {
			paths.Write(hashed.Sum(nil))
		}
	}
	p.shared = view(p.replica, func(s *state.State) string { return s.SharedName(p.by, p.Name, paths.Sum(nil)) })
	return nil
}

// second gives a job's key the request that an earlier run made under another.
func (p *publication) second(ctx context.Context, earlier control.Outcome) error {
	if p.shared == "" { // its own name has answered it
		if err := p.takeSharedName(ctx); err != nil {
			return err
		}
	}
	request := state.Second{ID: p.ID, Name: p.Name, Shared: p.shared}
	if p.shared == "" || p.DryRun || !view(p.replica, func(s *state.State) bool { return s.NeedsSecond(p.by, request, earlier) }) {
		return nil
	}
	err := p.gateway.propose(state.Command{By: p.by, Second: &request}).Err
	if errors.Is(err, state.ErrStale) {
		return &control.RetryError{Reason: "the job's earlier revision has just been dropped"}
	}
	return err
}

// refuseRevertedJob is for a rerun that isn't known again, since some of its paths differ. Unlike another job with the same id,
// it changes a file again which that id's version had changed until it was reverted. Such jobs share only indexes.
// It returns a [commit.Refusal] if the step from one tree to another does that.
func (p *publication) refuseRevertedJob(ctx context.Context, before, after object.ID) error {
	if p.AllowUndo || p.Undoes != "" {
		return nil
	}
	if p.shared == "" {
		return p.refuseUnloggedRerun(ctx, before, after)
	}
	if err := p.awaitJobsRevert(ctx, before, after); err != nil {
		return err
	}
	own := view(p.replica, func(s *state.State) []state.Reverted { return s.RevertedJobs(p.by, p.Name) })
	for _, undone := range slices.Concat(own, p.revertedOldJobs()) {
		path, err := p.changedAgain(ctx, undone, before, after)
		if errors.Is(err, fail.ErrCorrupt) {
			return awaitRepair(err)
		}
		if err != nil && !errors.Is(err, fail.ErrNotFound) { // the record has lost its paths
			return err
		}
		if path != "" {
			return commit.Refusal{Err: fail.As(fail.ErrUsage, "nothing was published: another job has used the id %q for version %d, which was reverted, and this would change %q again; "+
				"if you mean that, give a new --id or --allow-undo", p.Name, undone.Version, path)}
		}
	}
	return p.refuseUnloggedRerun(ctx, before, after)
}

// awaitJobsRevert lets the state reach the tip if that has just changed a path which the step changes too, since it may be a revert of the same job.
func (p *publication) awaitJobsRevert(ctx context.Context, before, after object.ID) error {
	applied := p.replica.head()
	if p.Stage != "" || applied.Tree == before || !view(p.replica, func(s *state.State) bool { return s.JobHasLanded(p.by, p.Name) }) {
		return nil
	}
	head := manifest.Tree{Nodes: p.replica.store.Nodes(), Root: applied.Tree}
	for c, err := range manifest.Diff(ctx, commit.Retained(head.Nodes), before, after) {
		if err != nil {
			return err
		}
		if held, err := head.Find(ctx, c.Path); err != nil || !held.Same(c.Old) { // nothing keeps that tree
			return p.gateway.sequencer.AwaitTip(ctx)
		}
	}
	return nil
}

// changedAgain returns one of a version's paths that a step adds, replaces or deletes, or "". It passes over what jobs share.
func (p *publication) changedAgain(ctx context.Context, undone state.Reverted, before, after object.ID) (string, error) {
	defer p.activity.begin()()
	made, err := p.findRecorded(ctx, undone.Version)
	if made == nil {
		return "", err
	}
	reverted, _ := p.acquire(ctx, undone.Version) // or it has expired
	nodes := commit.Retained(p.replica.store.Nodes())
	shared := byProducts{reverted: manifest.Tree{Nodes: nodes, Root: reverted.Tree}, after: manifest.Tree{Nodes: nodes, Root: after}}
	for path, err := range made.AllPaths {
		if err != nil {
			return "", err
		}
		shared.note(string(path))
	}
	next, stop := iter.Pull2(made.AllPaths)
	defer stop()
	path, pathErr, more := next()
	for c, err := range manifest.Diff(ctx, nodes, before, after) {
		for more && pathErr == nil && manifest.ComparePaths(string(path), c.Path) < 0 {
			path, pathErr, more = next()
		}
		if err := cmp.Or(err, pathErr); err != nil {
			return "", err
		}
		if string(path) != c.Path || c.New.Kind == manifest.Dir || (len(undone.Folders) == 0 && !p.wasUndone(ctx, undone, c)) {
			continue
		}
		if isShared, err := shared.include(ctx, c); err != nil || !isShared {
			return c.Path, err
		}
	}
	return "", nil
}
