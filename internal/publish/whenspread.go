package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// slowPublishBytes take 80 s on a link of 100 Mbit/s, and several minutes on many mirrors' links.
const slowPublishBytes = 1_000_000_000

// hintAtStages says, while there is still time to stop, that a large upload will hold the fleet up.
func (p *Publisher) hintAtStages(ticket control.Ticket) {
	if _, spreadsFirst := p.Origin.(*WhenSpread); spreadsFirst || p.Request.Stage != "" || ticket.Version == 0 {
		return
	}
	p.Logger.Warn("mirrors will need minutes to fetch this, and every later version will wait behind it; " +
		"to let it spread first, stop it and add --when-spread 0.9")
}

// ErrStageEnded is for a stage that went while it was spreading.
var ErrStageEnded = fail.As(fail.ErrConflict, "the stage has ended")

// Stages is what a [WhenSpread] does with its stage.
type Stages interface {
	// Spread returns once enough mirrors hold the stage, or fails with [ErrStageEnded].
	Spread(context.Context, control.StageRevision) error
	Find(ctx context.Context, name string) (control.StageRevision, error)
	Drop(context.Context, control.StageRevision) error
}

// WhenSpread is an [Origin] that lets a publish's content reach the mirrors before its version does.
//
// It stages the changes, spreads them, and then sends the request as it was. So that is judged, named
// and recorded like any other, against the head of that moment.
type WhenSpread struct {
	Origin
	Stages Stages
	// Publisher is the one that this serves.
	Publisher *Publisher

	note *flock.Flock // see leftovers.go
}

// Publish leaves the stage in place, so that after a failure the next run finds the mirrors' progress.
func (w *WhenSpread) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	if request.DryRun {
		return w.Origin.Publish(ctx, request, all)
	}
	defer w.unlockNote()
	stage, err := w.stage(ctx, request, all)
	if err != nil {
		return control.Outcome{}, err
	}
	if stage == nil {
		return w.Origin.Publish(ctx, request, all)
	}
	defer w.hold(ctx, request.Base)()
	if copies := request.Intent.Copies; copies != nil {
		defer w.hold(ctx, copies.Version)()
	}
	switch err := w.Stages.Spread(ctx, *stage); {
	case errors.Is(err, fail.ErrNotFound): // a publish that changes nothing has made no stage
	case errors.Is(err, ErrStageEnded):
		return control.Outcome{}, fmt.Errorf("nothing was published, because someone has dropped or landed stage %s; run this again to start afresh: %w", stage.Name, err)
	case err != nil:
		return control.Outcome{}, fmt.Errorf("nothing was published yet, and stage %s remains; run this again to go on: %w", stage.Name, err)
	}
	outcome, err := w.Origin.Publish(ctx, request, all)
	if err != nil {
		w.warnOfStage(stage.Name)
	}
	return outcome, err
}

// hold keeps a version that the request needs while its stage spreads. If it can't, the request will say so.
func (w *WhenSpread) hold(ctx context.Context, version uint64) (release func()) {
	s, err := w.Publisher.Reader.At(ctx, version)
	if err != nil {
		return func() {}
	}
	_ = s.Hold(ctx)
	return func() { s.Close() }
}

// stage returns nil for a request whose name has landed. The same changes by the same publisher always go to the same stage.
func (w *WhenSpread) stage(ctx context.Context, request control.Request, all changes) (*control.StageRevision, error) {
	ticket, err := w.BeginNamed(ctx, request.Name)
	if err != nil || ticket.NameUsed {
		return nil, err
	}
	if ticket.AddOnly { // or it would leave a stage that it can neither spread nor drop
		return nil, control.Grant{Name: ticket.Publisher, AddOnly: true}.Check(control.MayRunStages)
	}
	digest, err := digestChanges(fmt.Sprintf("%q %v", ticket.Publisher, request.Folding)+request.Intent.Copies.Digest(), all)
	if err != nil {
		return nil, err
	}
	name := control.WhenSpreadStage(digest)
	if err := w.noteStage(name); err != nil {
		return nil, err
	}
	if request.Intent.Copies == nil {
		staged, err := w.send(ctx, name, ticket, request, all)
		if _, conflicted := errors.AsType[*manifest.ConflictError](err); !conflicted {
			return staged, err
		}
		if ticket, err = w.BeginNamed(ctx, ""); err != nil {
			return nil, err
		}
	}
	// An earlier run may have staged a folder's replacement, a source's deletion, or copies of what that held then. So only the head can judge it.
	request.ID = ticket.ID
	if ticket, err = w.rehearse(ctx, request, all); err != nil {
		return nil, err
	}
	request.Overwrite = true
	return w.send(ctx, name, ticket, request, all)
}

func (w *WhenSpread) send(ctx context.Context, stage string, ticket control.Ticket, request control.Request, all changes) (*control.StageRevision, error) {
	intent := *request.Intent
	if intent.Copies != nil {
		copies := *intent.Copies
		copies.Version = cmp.Or(copies.Version, request.Base, ticket.Version)
		intent.Copies = &copies
	}
	request.ID, request.Name, request.Stage = ticket.ID, "", stage
	// These count when the request itself is sent.
	request.Expect, request.Intact, request.KeepTimes = nil, false, false
	intent.Depends = nil
	intent.SpreadOnly = true
	request.Intent = &intent
	outcome, err := w.Origin.Publish(ctx, request, all)
	return outcome.Staged, err
}

// rehearse sends a request as a dry run, which uses up its id, and returns a ticket with another.
func (w *WhenSpread) rehearse(ctx context.Context, request control.Request, all changes) (control.Ticket, error) {
	request.Name, request.DryRun = "", true
	if _, err := w.Origin.Publish(ctx, request, all); err != nil {
		return control.Ticket{}, err
	}
	return w.BeginNamed(ctx, "")
}
