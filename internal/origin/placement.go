package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
)

// A publish makes about six round trips to the leader, and one from there to a follower. So the lead
// moves to the node that most publishers say is nearest. journal/far-uploads.md has what that gains.
const (
	// Three quarters of the last nearestKept publishes must name one node, and at least leastNearest of them.
	// One will do while a member is down or just back, since chance has then placed the lead.
	nearestKept  = 16
	leastNearest = 3
	// The move waits for a lull, in which the last version has reached the mirrors, but not for long.
	moveLull     = 2 * time.Second
	movePatience = 10 * time.Second
	// A node gives the lead away so often at most, so publishers that take turns can't keep it moving.
	movesAtOnce = 2
	moveEvery   = 10 * time.Minute
)

func newMoveLimit() *rate.Limiter { return rate.NewLimiter(rate.Every(moveEvery), movesAtOnce) }

// A placement tracks which node is nearest to recent publishers, so that the lead can move there. It lasts for
// one term. The zero value is ready to use.
type placement struct {
	mu       sync.Mutex
	nearest  []string // the names of nodes, with "" for this one; the latest last
	present  int      // the members that were in touch at the last look
	unstable bool     // one is down, or has come back within the last leastNearest publishes
	last     time.Time
	wanted   time.Time // since when another node has been the choice
}

// note takes the [control.Request.Nearest] of a publish that has landed.
func (p *placement) note(nearest string, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nearest = append(p.nearest[max(0, len(p.nearest)+1-nearestKept):], nearest)
	p.last = now
	if p.choice() == "" {
		p.wanted = time.Time{}
	} else if p.wanted.IsZero() {
		p.wanted = now
	}
}

// notePresent starts afresh when a member has come back, since nobody could name it while it was down.
func (p *placement) notePresent(members []consensus.MemberStatus) {
	p.mu.Lock()
	defer p.mu.Unlock()
	present := len(slices.DeleteFunc(slices.Clone(members), func(m consensus.MemberStatus) bool { return !m.Reachable }))
	if present > p.present {
		p.nearest, p.wanted = nil, time.Time{}
	}
	p.unstable = present < len(members) || (p.unstable && len(p.nearest) < leastNearest)
	p.present = present
}

// chosen returns the name of the node that is nearest to most publishers, or "".
func (p *placement) chosen() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.choice()
}

// choice needs mu.
func (p *placement) choice() string {
	counts := map[string]int{}
	for _, name := range p.nearest {
		counts[name]++
		if (p.unstable || counts[name] >= leastNearest) && 4*counts[name] >= 3*len(p.nearest) {
			return name
		}
	}
	return ""
}

// due returns the name of the node that should have the lead by now, or "".
func (p *placement) due(now time.Time, uploading bool) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	lull := !uploading && now.Sub(p.last) >= moveLull
	if p.wanted.IsZero() || (!lull && now.Sub(p.wanted) < movePatience) {
		return ""
	}
	return p.choice()
}

// isPublishing reports whether an upload is under way, or a publish has lately landed.
func (l *leaderState) isPublishing() bool {
	l.placement.mu.Lock()
	defer l.placement.mu.Unlock()
	return l.uploads.forwarders.byName.Len() > 0 || time.Since(l.placement.last) < movePatience
}

// followPublishers hands the lead to a far node that is nearer to them, if that is fit to take it.
func (l *leadership) followPublishers(ctx context.Context, leader *leaderState) {
	leader.placement.notePresent(l.members.Status().Members)
	name := leader.placement.due(time.Now(), leader.uploads.forwarders.byName.Len() > 0)
	chosen := slices.DeleteFunc(slices.Clone(l.members.Status().Members), func(m consensus.MemberStatus) bool { return NodeName(m.ID) != name })
	if len(chosen) == 0 || l.moves.Tokens() < 1 || l.replica.peers.RoundTrips.To(chosen[0].ID) < peer.Far {
		return
	}
	if !l.succession.CouldLead(ctx, chosen[0]) {
		return
	}
	if l.succession.IsStarved(ctx, chosen[0]) {
		delay.For(ctx, movePatience)
		return
	}
	if l.raft.HandOver(chosen[0].ID) {
		l.moves.Allow()
		l.replica.log.Info("handing the lead to the node that is nearest to the publishers", "node", peer.ToPublic(chosen[0].Member).Address)
		delay.For(ctx, movePatience)
	}
}

// successor returns the nearest follower that keeps up, or 0. The publishers are most likely near this node, and so near that.
// One that they have chosen comes first, so that its lanes are open when it is handed the lead.
// A far one stays until another is clearly nearer, since each new successor opens hundreds of lanes.
func (l *leadership) successor(leader *leaderState) uint64 {
	fit := slices.DeleteFunc(l.replicator.Followers(), func(m consensus.MemberStatus) bool { return !m.Answering || m.CatchingUp })
	if len(fit) == 0 {
		return 0
	}
	chosen := leader.placement.chosen()
	if i := slices.IndexFunc(fit, func(m consensus.MemberStatus) bool { return NodeName(m.ID) == chosen }); i >= 0 {
		return fit[i].ID
	}
	roundTrip := l.replica.peers.RoundTrips.To
	nearest, last := fit[0].ID, leader.successor.Load()
	lastIsFit := slices.ContainsFunc(fit, func(m consensus.MemberStatus) bool { return m.ID == last })
	if lastIsFit && roundTrip(nearest) >= peer.Far && roundTrip(last) < roundTrip(nearest)+peer.Far {
		return last
	}
	leader.successor.Store(nearest)
	return nearest
}
