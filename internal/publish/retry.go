package publish

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/workcopy"
)

// A command with no id can't say whether it repeats an interrupted one or only looks like it. It
// must not land twice, and must not report success unless the head has its changes. Where those
// two pull apart it fails, and goes on failing until an id says that it is new.

// checkRetry refuses to answer a request with an earlier run's outcome, unless that is the right answer either way.
func (p *Publisher) checkRetry(ctx context.Context, ticket control.Ticket, edits *workcopy.Edits, earlier control.Outcome) error {
	stands := p.Request.Name != "" || earlier.Version >= ticket.Version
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
		return fmt.Errorf("nothing was published: an interrupted run had already published these changes, as version %d, "+
			"and later versions have changed that; %s", earlier.Version, publishAnew)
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

// revertStands reports whether the head still has what an earlier run's revert restored.
func (p *Publisher) revertStands(ctx context.Context, earlier control.Outcome, headVersion uint64) (stands bool, err error) {
	defer func() {
		if errors.Is(err, fail.ErrExpired) { // so nothing shows that it does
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
	later := workcopy.NewEdits(p.StateDir)
	defer later.Close()
	if err := p.diff(ctx, head, reverted.Root().Tree, head.Root().Tree, later); err != nil {
		return false, err
	}
	if p.reversal.Since || !earlier.Made {
		return later.Empty(), nil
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
	for _, err := range later.Shared(restored) {
		return false, err
	}
	return true, nil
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
