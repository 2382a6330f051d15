package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
)

// A command with no id can't say whether it repeats an interrupted one or only looks like it. It
// must not land twice, and must not report success for something new that it hasn't done. Where those
// two pull apart it fails, and goes on failing until an id says that it is new.

// checkRetry refuses to answer a request with an earlier run's outcome, unless that is the right answer either way.
// On other terms, a sync or a listed deletion keeps other paths than that run did, or a revert runs another command.
func (p *Publisher) checkRetry(ctx context.Context, ticket control.Ticket, edits *workcopy.Edits, earlier control.Outcome, sameTerms bool) error {
	if !sameTerms && p.reversal != nil && p.Request.Name == "" {
		return fmt.Errorf("nothing was published: an interrupted run had already made this revert, as version %d, "+
			"with another --run or --run-in; to revert anew, give a new --id", earlier.Version)
	}
	// A base from before that outcome shows a request that was made without knowing of it.
	forced := p.Request.Overwrite || p.syncsOverHead
	olderBase := p.reversal == nil && !forced && p.Request.Base != 0 && p.Request.Base < earlier.Version
	stillHead := earlier.Version >= ticket.Version
	stands := p.Request.Name != "" || (sameTerms && (olderBase || stillHead))
	var err error
	switch {
	case stands:
	case p.reversal != nil:
		stands, err = p.revertStands(ctx, earlier, ticket.Version)
	default:
		stands, err = p.headHas(ctx, edits)
	}
	if err != nil {
		return err
	}
	if !stands {
		why := "later versions have changed that"
		if !sameTerms {
			why = "it excluded other paths, or " + why
		}
		return fmt.Errorf("nothing was published: an interrupted run had already published these changes, as version %d, and %s; %s", earlier.Version, why, publishAnew)
	}
	p.Logger.Warn("an interrupted run had already published these changes", "version", earlier.Version)
	return nil
}

// headHas reports whether the changes would change nothing, even if they won every conflict.
func (p *Publisher) headHas(ctx context.Context, edits *workcopy.Edits) (bool, error) {
	request := control.Request{Scope: p.Request.Scope, Sync: p.Request.Sync, Overwrite: true, AllowMassDelete: true, AllowOlderIndex: true}
	outcome, err := p.ask(ctx, request, p.changes(edits))
	return outcome.Added+outcome.Changed+outcome.Deleted == 0, err
}

// idHasLanded asks whether an earlier request with this one's name has landed.
// Working that one out again would only meet its own changes as conflicts.
func (p *Publisher) idHasLanded(ctx context.Context) (bool, error) {
	if p.Request.Name == "" {
		return false, nil
	}
	outcome, err := p.ask(ctx, control.Request{Name: p.Request.Name}, nil)
	return outcome.Repeated, err
}

// ask makes a dry run. It takes an id of its own, since the origin then drops that id's uploads.
func (p *Publisher) ask(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	ticket, err := p.Origin.Begin(ctx)
	if err != nil {
		return control.Outcome{}, err
	}
	request.ID = ticket.ID
	request.DryRun = true
	return p.Origin.Publish(ctx, request, all)
}

// revertStands reports whether the head still has what an earlier run's revert restored. A revert
// of one version that forces nothing asks for less: that the version's changes haven't come back.
func (p *Publisher) revertStands(ctx context.Context, earlier control.Outcome, headVersion uint64) (stands bool, err error) {
	forced := p.reversal.Since || p.reversal.overwrite
	defer func() {
		if errors.Is(err, fail.ErrExpired) { // so has the version, and only a retry would name it
			stands = !forced
			err = nil
		}
	}()
	reverted, err := p.Reader.At(ctx, earlier.Version)
	if err != nil {
		return false, err
	}
	defer reverted.Close()
	head, err := p.Reader.At(ctx, headVersion)
	if err != nil {
		return false, err
	}
	defer head.Close()
	scope := string(p.Request.Scope)
	tree := manifest.Tree{Nodes: head}
	if tree.Root, err = head.Tree().Folder(ctx, scope); err != nil {
		return false, err
	}
	if p.reversal.Since || !earlier.Made {
		folder, err := reverted.Tree().Folder(ctx, scope)
		return folder == tree.Root, err
	}
	before, err := parentRoot(ctx, reverted)
	if err != nil {
		return false, err
	}
	restored := workcopy.NewEdits(p.StateDir)
	defer restored.Close()
	if err := p.diff(ctx, reverted, before.Tree, reverted.Root().Tree, restored); err != nil {
		return false, err
	}
	var anyChanged, fileIsBack bool
	allBack := true
	for c, err := range restored.Changes("") {
		if err != nil {
			return false, err
		}
		now, err := tree.Find(ctx, c.Path)
		if err != nil {
			return false, err
		}
		back := now.Same(c.Old)
		anyChanged = anyChanged || !now.Same(c.New)
		fileIsBack = fileIsBack || (back && (now.Kind == manifest.File || now.Kind == manifest.Symlink))
		allBack = allBack && back
	}
	return !anyChanged || (!forced && !fileIsBack && !allBack), nil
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
