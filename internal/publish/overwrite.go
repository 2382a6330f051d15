package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
)

// A working copy and a revert each stand for a whole set of files, of which they
// send only a part. Winning a conflict over that part could leave an index that
// names files which the other side has since deleted or changed. So they
// overwrite only after checking that the head still has the rest of their set.

// overwriteSafely sends a request as if it didn't overwrite. After a conflict
// it sends it again from the second source, which must compare its set with the
// ticket's version. That version is then the base, so nothing unseen is overwritten.
func (p *Publisher) overwriteSafely(ctx context.Context, first, second source, box outbox) error {
	if !p.Request.Overwrite {
		return p.run(ctx, first, box)
	}
	p.Request.Overwrite = false
	if err := p.run(ctx, first, box); !opposed(err) {
		return err
	}
	return p.runUntilUnopposed(ctx, p.basedOnHead(second), box)
}

// runUntilUnopposed repeats a source that takes the head as its base.
func (p *Publisher) runUntilUnopposed(ctx context.Context, read source, box outbox) (err error) {
	for range maxAttempts {
		if err = p.run(ctx, read, box); !opposed(err) {
			break
		}
	}
	return err
}

// opposed reports whether the origin found a conflict.
func opposed(err error) bool {
	return errors.Is(err, fail.ErrConflict) && !errors.Is(err, workcopy.ErrRefused)
}

// basedOnHead makes the ticket's version the base of a source's changes.
func (p *Publisher) basedOnHead(read source) source {
	return func(ctx context.Context, in input) error {
		if err := read(ctx, in); err != nil {
			return err
		}
		ticket, err := in.ticket()
		p.Request.Base = ticket.Version
		return err
	}
}

// takesAway reports whether a change removes or replaces something that an index might name.
func takesAway(c manifest.Change) bool {
	emptiedFolder := c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent // its files are changes too
	return c.Old.Kind != manifest.Absent && !emptiedFolder
}
