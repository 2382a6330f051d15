package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A working copy and a revert each stand for a whole set of files, of which they
// send only a part. Winning a conflict over that part could leave an index that
// names files which the other side has since deleted or changed. So they
// overwrite only after checking that the head still has the rest of their set.

// overwriteSafely sends a request as if it didn't overwrite. After a conflict it sends it again
// from the second source, which must compare its set with the ticket's version. That version
// is then the base, and the origin checks that it is intact.
func (p *Publisher) overwriteSafely(ctx context.Context, first, second source, box outbox) error {
	if !p.Request.Overwrite {
		return p.run(ctx, first, box)
	}
	p.Request.Overwrite, p.overwritesStaged = false, p.Request.FromStage.Name != ""
	overHead := source{second.read, func(ctx context.Context, d *draft, ticket control.Ticket) error {
		if ticket.Unconfirmed {
			return errUnconfirmed
		}
		d.request.Base = ticket.Version
		d.request.Intact = true
		return second.compare(ctx, d, ticket)
	}}
	err := p.run(ctx, first, box)
	for range maxAttempts {
		if _, conflicted := errors.AsType[*manifest.ConflictError](err); !conflicted {
			break
		}
		err = p.run(ctx, overHead, box)
	}
	return err
}

// takesAway reports whether a change removes or replaces something that an index might name.
func takesAway(c manifest.Change) bool {
	emptiedFolder := c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent // its files are changes too
	return c.Old.Kind != manifest.Absent && !emptiedFolder
}
