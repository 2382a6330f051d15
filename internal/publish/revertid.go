package publish

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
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
	case trust.IsRecovery(ticket.Named.Version):
		return fail.As(fail.ErrNotFound, `nothing was published: a recovery has merged what the id %q made into version %d, with any other changes whose numbers it gave up; `+
			`find its paths with "slipway log --all", and publish their earlier files`, name, ticket.Named.Version)
	}
	r.Version, r.ofID = ticket.Named.Version, true
	return p.revert(ctx, r)
}
