package publish

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
)

// RevertNamed undoes the version that this publisher made under a name. If that request changed nothing, so does this one.
func (p *Publisher) RevertNamed(ctx context.Context, name string, r Reversal) error {
	ticket, err := p.Origin.BeginNamed(ctx, name)
	switch {
	case err != nil:
		return err
	case !ticket.NameUsed:
		return fail.As(fail.ErrNotFound, `nothing was published: the origin knows no request by %q with the id %q; if it is old or another key's, find its version with "slipway log"`, ticket.Publisher, name)
	case ticket.Named == nil:
		return fail.As(fail.ErrNotFound, `nothing was published: the origin has forgotten what the id %q made, or runs a release before 0.8.0; find the version with "slipway log"`, name)
	case ticket.Named.Staged != nil:
		return fail.As(fail.ErrUsage, `nothing was published: the id %q added to stage %s, and made no version; see "slipway stage show %[2]s"`, name, ticket.Named.Staged.Name)
	case !ticket.Named.Made:
		p.Logger.Warn("that request changed nothing, so there is nothing to undo")
		return p.runOnce(ctx, source{})
	}
	r.Version, r.ofID = ticket.Named.Version, true
	return p.revert(ctx, r)
}
