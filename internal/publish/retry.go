package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

// A command with no id can't say whether it repeats an interrupted one or only looks like it. It
// must not land twice, and must not report success for something new that it hasn't done. Where those
// two pull apart it fails, and goes on failing until an id says that it is new.

// checkRetry refuses to answer a request with an earlier run's outcome, unless that is the right answer either way.
// On other terms, a sync or a listed deletion keeps other paths than that run did, or a revert runs another command.
func (p *Publisher) checkRetry(ctx context.Context, ticket control.Ticket, d *draft, earlier control.Outcome, sameTerms bool) error {
	if !sameTerms && p.reversal != nil && p.Request.Name == "" {
		return fmt.Errorf("nothing was published: an interrupted run had already made this revert, as version %d, "+
			"with another --run or --run-in; to revert anew, give a new --id", earlier.Version)
	}
	ticket, err := p.confirm(ctx, ticket)
	if err != nil {
		return err
	}
	// A base from before that outcome shows a request that was made without knowing of it.
	olderBase := p.reversal == nil && !p.Request.Overwrite && p.Request.Base != 0 && p.Request.Base < earlier.Version
	stillHead := earlier.Version >= ticket.Version
	stands := p.Request.Name != "" || (sameTerms && (olderBase || stillHead))
	switch {
	case p.Request.Stage != "", p.Request.Name == "" && p.Request.FromStage.Name != "": // a stage changes while the head stands still
		stands, err = p.stageHas(ctx, d, stands)
	case stands:
	case p.reversal != nil:
		stands, err = p.revertStands(ctx, earlier, ticket.Version)
	default:
		stands, err = p.headHas(ctx, d, control.StageRevision{})
	}
	if err != nil {
		return err
	}
	if !stands {
		why := "later versions have changed that"
		if !sameTerms {
			why = "it excluded other paths, or " + why
		}
		made := earlier.Target()
		if landed := earlier.FromStage; landed != nil {
			made += " from stage " + landed.String()
			if p.Request.FromStage.Revision == 0 {
				why = "the stage has grown since, or " + why
			}
		}
		return fmt.Errorf("nothing was published: an interrupted run had already published these changes, as %s, and %s; %s", made, why, publishAnew)
	}
	p.Logger.Warn("an interrupted run had already published these changes", "version", earlier.Version)
	return nil
}

// stageHas is headHas for a request that adds to a stage, or lands one. If that has ended, only its own changes are left to judge.
func (p *Publisher) stageHas(ctx context.Context, d *draft, ownStand bool) (bool, error) {
	has, err := p.headHas(ctx, d, d.request.FromStage)
	switch {
	case !errors.Is(err, fail.ErrNotFound):
		return has, err
	case ownStand:
		return true, nil
	}
	return p.headHas(ctx, d, control.StageRevision{})
}

// headHas reports whether a request would change nothing, even if it won every conflict. Its
// dry run takes an id of its own, since the origin then drops that id's uploads.
func (p *Publisher) headHas(ctx context.Context, d *draft, from control.StageRevision) (bool, error) {
	ticket, err := p.Origin.BeginNamed(ctx, "")
	if err != nil {
		return false, err
	}
	var intent *control.Intent
	if d.dependsOnExclusions() || p.Copies != nil {
		intent = withSourcesAt(d.request.Intent, d.request.Base)
	}
	outcome, err := p.Origin.Publish(ctx, control.Request{
		ID: ticket.ID, Scope: d.request.Scope, Sync: d.request.Sync, Intent: intent, Stage: d.request.Stage, FromStage: from,
		DryRun: true, Overwrite: true, AllowMassDelete: true, AllowOlderIndex: true, AllowUndo: true,
	}, p.changes(d.edits))
	if p.Copies != nil && errors.Is(err, fail.ErrNotFound) { // as after a move, so this can only be a retry
		return true, nil
	}
	return outcome.Added+outcome.Changed+outcome.Deleted == 0, err
}

// withSourcesAt returns an intent whose copies come from the request's base, for a dry run that has none. A move's
// source is in no version after its own, so those are left to the head.
func withSourcesAt(intent *control.Intent, base uint64) *control.Intent {
	if intent.Copies == nil || intent.Copies.Version != 0 {
		return intent
	}
	for c, err := range intent.Copies.All() {
		if c.Move || err != nil {
			return intent
		}
	}
	pinned, copies := *intent, *intent.Copies
	copies.Version, pinned.Copies = base, &copies
	return &pinned
}

// revertStands reports whether the head still has what an earlier run's revert restored. A revert
// of one version that forces nothing asks for less: that the version's changes haven't come back.
func (p *Publisher) revertStands(ctx context.Context, earlier control.Outcome, headVersion uint64) (stands bool, err error) {
	switch {
	case p.reversal.Since:
		stands, err = p.folderStands(ctx, earlier.Version, headVersion)
	case earlier.Made:
		stands, err = p.pathsStand(ctx, earlier.Version, headVersion)
	default: // it made no version, so only the one that it named shows which paths matter
		if stands, err = p.pathsStand(ctx, p.reversal.Version, headVersion); errors.Is(err, fail.ErrExpired) {
			stands, err = p.folderStands(ctx, earlier.Version, headVersion)
		}
	}
	if errors.Is(err, fail.ErrExpired) { // so has the version that it named, and only a retry would name that
		return !p.reversal.Since && !p.reversal.overwrite, nil
	}
	return stands, err
}

// openRetained opens a version, unless the origin has let the oldest one that is needed go.
func (p *Publisher) openRetained(ctx context.Context, version, oldest uint64) (*session.Session, error) {
	if p.Reader.OriginExpired(ctx, oldest) {
		return nil, fail.ErrExpired
	}
	return p.Reader.At(ctx, version)
}

// folderStands reports whether the head's folder is as it was in a version.
func (p *Publisher) folderStands(ctx context.Context, version, headVersion uint64) (stands bool, _ error) {
	then, err := p.openRetained(ctx, version, version)
	if err != nil {
		return false, err
	}
	defer then.Close()
	folder, err := then.Tree().Folder(ctx, string(p.Request.Scope))
	if err != nil {
		return false, err
	}
	err = p.withScope(ctx, headVersion, func(head manifest.Tree) error {
		stands = head.Root == folder
		return nil
	})
	return stands, err
}

// pathsStand is revertStands for the paths that one version changed: the revert's own, or the one that it named.
func (p *Publisher) pathsStand(ctx context.Context, version, headVersion uint64) (stands bool, _ error) {
	changed, err := p.openRetained(ctx, version, max(1, p.Reader.Chain().Latest().Before(version)))
	if err != nil {
		return false, err
	}
	defer changed.Close()
	before, err := parentRoot(ctx, changed)
	if err != nil {
		return false, err
	}
	restored := workcopy.NewEdits(p.StateDir)
	defer restored.Close()
	from, to := before.Tree, changed.Root().Tree
	if version == p.reversal.Version {
		from, to = to, from
	}
	if err := p.diff(ctx, changed, from, to, restored); err != nil {
		return false, err
	}
	err = p.withScope(ctx, headVersion, func(head manifest.Tree) (err error) {
		stands, err = p.restoredStand(ctx, restored, head)
		return err
	})
	return stands, err
}

func (p *Publisher) restoredStand(ctx context.Context, restored *workcopy.Edits, head manifest.Tree) (bool, error) {
	var anyChanged, fileIsBack bool
	allBack := true
	for c, err := range restored.Changes("") {
		if err != nil {
			return false, err
		}
		now, err := head.Find(ctx, c.Path)
		if err != nil {
			return false, err
		}
		back := now.Same(c.Old)
		anyChanged = anyChanged || !now.Same(c.New)
		fileIsBack = fileIsBack || (back && (now.Kind == manifest.File || now.Kind == manifest.Symlink))
		allBack = allBack && back
	}
	return !anyChanged || (!p.reversal.overwrite && !fileIsBack && !allBack), nil
}

// refuseUndoingOwnRevert is for a script that reverts the head, and is run again after it has done so.
func (p *Publisher) refuseUndoingOwnRevert(orphan receipt) error {
	ownRevert := orphan.Revert && orphan.Landed != nil && orphan.Landed.Made
	if !ownRevert || p.reversal == nil || p.reversal.Since || p.Request.Name != "" || p.reversal.Version != orphan.Landed.Version {
		return nil
	}
	return fmt.Errorf("nothing was published: version %d is itself the revert that an interrupted run made, and it is saved; "+
		"to undo it all the same, give a new --id", orphan.Landed.Version)
}
