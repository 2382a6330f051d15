package publish

import (
	"context"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// copyOutbox keeps a request with the working copy that it came from.
type copyOutbox struct {
	*workcopy.Copy
	publisher *Publisher
	earlier   *control.Outcome // of an interrupted run that turned out to have landed
	named     bool
	listed    bool // the edits are only those to listed paths
	saved     bool
	// comparedWith is the version, from after a recovery, that the record agrees with once the edits land.
	comparedWith uint64
}

func (box *copyOutbox) save(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error) {
	earlier, err := box.saveEdits(ticket, d.edits)
	if err != nil {
		return nil, err
	}
	asked := d.request.FromStage
	if earlier == nil || asked.Name == "" {
		return earlier, nil
	}
	// A landing has work to do though the tree has no edits.
	if landed := earlier.FromStage; landed == nil || landed.Name != asked.Name || asked.Revision != 0 && asked.Revision != landed.Revision {
		return nil, nil
	}
	return earlier, box.publisher.checkRetry(ctx, ticket, d, *earlier, true)
}

func (box *copyOutbox) saveEdits(ticket control.Ticket, edits *workcopy.Edits) (*control.Outcome, error) {
	box.saved = !edits.Empty() || !box.Remembered() // even an empty tree has a prefix to keep too
	if box.saved {
		if err := box.Sending(ticket, edits, box.listed || !edits.Changed()); err != nil {
			return nil, err
		}
	}
	if edits.Changed() || box.named || box.earlier == nil {
		return nil, nil
	}
	if trust.Epoch(box.earlier.Version) != trust.Epoch(ticket.Version) { // a recovery may have lost it
		return nil, nil
	}
	return box.earlier, nil
}

func (box *copyOutbox) remove(edits *workcopy.Edits, applied bool) (err error) {
	switch {
	case box.saved && applied:
		err = box.Landed(edits)
	case box.saved:
		err = box.Abandon()
	}
	box.saved = false
	if err != nil {
		return err
	}
	if applied {
		if err := box.ForgetResumed(); err != nil {
			return err
		}
	}
	if applied && box.comparedWith != 0 {
		return box.Compared(box.comparedWith)
	}
	return nil
}

// repeated handles a request whose id had already landed. It records those edits that the earlier version
// contains, or they would be published again, even after a revert.
func (box *copyOutbox) repeated(ctx context.Context, edits *workcopy.Edits, version uint64) error {
	if err := box.ForgetResumed(); err != nil {
		return err
	}
	if !box.saved || version == 0 {
		return box.remove(edits, false)
	}
	box.saved = false
	return box.Repeated(ctx, edits, version)
}
