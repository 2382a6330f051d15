package succession

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A leader whose host withholds its CPU still sends heartbeats, but publishes queue for minutes. So it hands the lead
// to a follower whose host doesn't. Load alone moves nothing, since it would follow the lead. See journal/starved-leader.md.

// shareCall asks a member for its [CPUShare].
const shareCall control.Call[control.None, float64] = "/v1/peer/cpu-share"

const (
	// While there are publishes, a leader takes a glance at its share every compareEvery. Only a starved one compares it with the followers'.
	compareEvery       = 2 * time.Second
	glance, comparison = 20 * time.Millisecond, 200 * time.Millisecond
	// A node is starved below starvedShare, and another is better off with betterFactor times as much.
	starvedShare, betterFactor = 0.55, 1.75
	// One follower must be better off in so many comparisons running.
	starvedComparisons = 4
	// A node gives the lead away for this reason so often at most, in case the starvation follows the lead after all.
	starvedMovesAtOnce, starvedMoveEvery = 2, 10 * time.Minute
)

// NewStarvedMoves returns a [Succession.StarvedMoves].
func NewStarvedMoves() *rate.Limiter {
	return rate.NewLimiter(rate.Every(starvedMoveEvery), starvedMovesAtOnce)
}

func isBetterOff(share, than float64) bool { return than < starvedShare && share >= betterFactor*than }

// WatchCPU hands the lead over if this node is starved while it is publishing, until ctx ends. It takes the first of the followers that will do.
func (s *Succession) WatchCPU(ctx context.Context, publishing func() bool, followers func() []consensus.MemberStatus) {
	var wins map[uint64]int // comparisons running, by follower
	delay.Every(ctx, compareEvery, func() {
		before := wins
		wins = map[uint64]int{}
		members := followers()
		if len(members) == 0 || s.StarvedMoves.Tokens() < 1 || (len(before) == 0 && (!publishing() || s.CPUShare(glance) >= starvedShare)) {
			return
		}
		own, theirs := s.compareShares(ctx, members)
		for i, m := range members {
			if !isBetterOff(theirs[i], own) {
				continue
			}
			if wins[m.ID] = before[m.ID] + 1; wins[m.ID] >= starvedComparisons && s.CouldLead(ctx, m) && s.Raft.HandOver(m.ID) {
				s.StarvedMoves.Allow()
				s.Log.Warn("handing over the lead, as this host is short of CPU and another node's is not", "node", peer.ToPublic(m.Member).Address, "share", own, "its_share", theirs[i])
				wins = nil
				return
			}
		}
	})
}

// IsStarved reports whether a member would soon hand the lead back to this node.
func (s *Succession) IsStarved(ctx context.Context, m consensus.MemberStatus) bool {
	own, theirs := s.compareShares(ctx, []consensus.MemberStatus{m})
	return theirs[0] > 0 && isBetterOff(own, theirs[0])
}

// compareShares measures this node's and some members' at the same time. It gives zero for one that doesn't say, as 0.8.0 doesn't.
func (s *Succession) compareShares(ctx context.Context, members []consensus.MemberStatus) (own float64, theirs []float64) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	theirs = make([]float64, len(members))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, m := range members {
		asking.Go(func() { theirs[i], _ = shareCall.Do(ctx, s.Peers.Control(m.Member), control.None{}) })
	}
	return s.CPUShare(comparison), theirs
}

// serveShare answers a shareCall.
func (s *Succession) serveShare(context.Context, control.Caller, control.None) (float64, error) {
	return s.CPUShare(comparison), nil
}
