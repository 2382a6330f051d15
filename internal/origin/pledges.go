package origin

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// pledges has the ID of each mirror's pledge, for one term as leader.
type pledges struct {
	mu  sync.Mutex
	ids map[credential.Identity]string
}

// update returns the pledge that stands after a request. The leader draws
// each ID, so a request that comes late can't revive one that has ended.
func (p *pledges) update(mirror credential.Identity, request control.PledgeRequest) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ids == nil {
		p.ids = map[credential.Identity]string{}
	}
	if !request.Wanted {
		delete(p.ids, mirror)
	} else if request.Held == "" || request.Held != p.ids[mirror] {
		p.ids[mirror] = rand.Text()
	}
	return p.ids[mirror]
}

// pledge serves [control.Pledge].
func (g *gateway) pledge(ctx context.Context, from control.Caller, request control.PledgeRequest) (control.PledgeReply, error) {
	leader := g.leader.Load()
	if leader == nil {
		return control.PledgeReply{}, g.redirect(errNotLeader)
	}
	if err := g.confirm(ctx); err != nil {
		return control.PledgeReply{}, err
	}
	if status := g.raft.Status(); status.Term != leader.term { // a follower can confirm too
		return control.PledgeReply{}, g.redirect(errNotLeader)
	}
	// A revoked mirror must still be able to end its pledge, which an older leader couldn't do for it.
	_, refusal := g.replica.authorize(from.Identity, control.MayCheckIn)
	if refusal != nil || !view(g.replica, (*state.State).AtVersion7) {
		request.Wanted = false
	}
	return control.PledgeReply{ID: leader.pledges.update(from.Identity, request)}, nil
}
