package origin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/protocol/control"
)

// updateLanding reads what a landing depends on, beside the head and its own revisions.
func (p *publication) updateLanding(ctx context.Context) error {
	if p.staged == nil {
		return nil
	}
	defer p.activity.begin()()
	if err := p.readTakeOuts(ctx); err != nil {
		return err
	}
	if p.overwritesStaged() || p.rehearsal != nil { // which any revert of its paths would end
		return nil
	}
	reverted, err := p.readPast(ctx)
	p.draft.outdated = p.draft.outdated || reverted
	return err
}

func (p *publication) overwritesStaged() bool {
	return p.Overwrite || (p.Intent != nil && p.Intent.OverwriteStaged)
}

// readTakeOuts brings a landing up to date with the revisions that stay staged, since builders go on adding them.
func (p *publication) readTakeOuts(ctx context.Context) error {
	now, release, err := p.replica.acquireStage(control.StageRevision{Name: p.FromStage.Name})
	if errors.Is(err, fail.ErrNotFound) { // it has ended, and the log will say how
		return nil
	}
	if err != nil {
		return err
	}
	defer release()
	takesOut, err := p.staged.ReadLater(ctx, now)
	if takesOut {
		p.draft.outdated, p.rehearsal = true, nil
	}
	return err
}

func (p *publication) readPast(ctx context.Context) (reverted bool, _ error) {
	current := p.replica.record()
	release, err := p.replica.recordRefs.Keep(current.Tree)
	defer release()
	if err != nil {
		return false, err
	}
	reverted, err = p.staged.ReadPast(ctx, current, p.replica.pastVersions)
	if errors.Is(err, fail.ErrCorrupt) {
		return false, awaitRepair(err)
	}
	return reverted, err
}

func (r *replica) pastVersions() stage.Versions {
	known := r.knownHistory()
	isLost := func(version uint64) bool {
		kept, _ := known.LastKept(version)
		return kept != version
	}
	return stage.Versions{Retained: known.Roots, Reverted: known.Checkpoint.Reverted(), IsLost: isLost, Returns: known.Returns, Stages: known.Stages}
}

// awaitDeletions postpones a landing that brings back a file which an uncommitted version deletes. That may be a revert.
func (p *publication) awaitDeletions(ctx context.Context, committed, tip sequencer.Head) error {
	if p.staged == nil {
		return nil
	}
	after := manifest.Tree{Nodes: commit.Retained(p.replica.store.Nodes()), Root: p.draft.tree()}
	for c, err := range manifest.Diff(ctx, after.Nodes, committed.Tree, tip.Tree) {
		if err != nil {
			return err
		}
		if c.New.Kind != manifest.Absent {
			continue
		}
		back, err := after.Find(ctx, c.Path)
		if err != nil {
			return err
		}
		if back.Kind != manifest.Absent {
			return postponedError(p.gateway.sequencer.AwaitTip)
		}
	}
	return nil
}
