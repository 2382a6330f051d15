package origin

import (
	"context"

	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// renew serves [control.Renew], which also keeps the request's upload. It costs a log entry only for an id that many others have overtaken.
func (g *gateway) renew(ctx context.Context, from control.Caller, request string) (control.None, error) {
	leader, _, err := g.admit(ctx, from, control.MayAdd)
	if err != nil {
		return control.None{}, err
	}
	if err := state.CheckRequestID(request); err != nil {
		return control.None{}, err
	}
	g.replica.leases.KeepAlive(lease.UploadName(from.Identity, request))
	if !view(g.replica, func(s *state.State) bool { return s.NeedsRenewal(from.Identity, request) }) {
		return control.None{}, nil
	}
	if err := leader.fruitless.of(from.Identity).Wait(ctx); err != nil {
		return control.None{}, err
	}
	return control.None{}, g.propose(state.Command{By: from.Identity, Renew: request}).Err
}
