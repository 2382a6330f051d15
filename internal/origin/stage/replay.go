package stage

import (
	"context"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
)

// Replay makes the objects of a revision from changes that were made to another history. It has no facts about
// the head, so it lands only where the head still has what the changes replaced.
func (o Objects) Replay(ctx context.Context, changes commit.Changes, head commit.Head, put func(object.Object) error) (Revision, error) {
	return o.writeChanges(ctx, stamped(changes, head), stamped(changes, head), put)
}
