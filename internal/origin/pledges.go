package origin

import (
	"context"

	"github.com/harborline/slipway/internal/protocol/control"
)

// pledge serves [control.Pledge]. Only a confirmed leader answers, since one on 0.7.0 may still uphold the pledge.
func (g *gateway) pledge(ctx context.Context, _ control.Caller, _ control.None) (control.None, error) {
	leader := g.leader.Load()
	if leader == nil {
		return control.None{}, g.redirect(errNotLeader)
	}
	if err := g.confirm(ctx); err != nil {
		return control.None{}, err
	}
	if status := g.raft.Status(); status.Term != leader.term { // a follower can confirm too
		return control.None{}, g.redirect(errNotLeader)
	}
	return control.None{}, nil
}
