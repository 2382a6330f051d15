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
		stands, err = p.headHas(ctx, ticket, edits)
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
func (p *Publisher) headHas(ctx context.Context, ticket control.Ticket, edits *workcopy.Edits) (bool, error) {
	request := control.Request{
		ID: ticket.ID, Scope: p.Request.Scope, Sync: p.Request.Sync,
		DryRun: true, Overwrite: true, AllowMassDelete: true, AllowOlderIndex: true,
	}
	outcome, err := p.Origin.Publish(ctx, request, p.changes(edits))
	return outcome.Added+outcome.Changed+outcome.Deleted == 0, err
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
	before, err := parentTree(ctx, reverted)
	if err != nil {
		return false, err
	}
	restored := workcopy.NewEdits(p.StateDir)
	defer restored.Close()
	if err := p.diff(ctx, reverted, before, reverted.Root().Tree, restored); err != nil {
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
