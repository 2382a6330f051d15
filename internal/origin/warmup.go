package origin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// mostWarmed is how many of the members that may win an election a node connects to.
const mostWarmed = 2

// warmUp connects to the far members that are ahead of this node whenever there is an election, until ctx ends. The winner may
// commit nothing until this node has caught up, and handshakes would be a third of that. See journal/far-failover.md.
func (l *leadership) warmUp(ctx context.Context) {
	peers := l.replica.peers
	worthwhile := func(m consensus.MemberStatus) bool { return m.Ahead && peers.RoundTrips.To(m.ID) >= peer.Far }
	var connecting sync.WaitGroup
	defer connecting.Wait()
	var warmed []uint64 // in this election
	isNew := func(m consensus.MemberStatus) bool {
		return len(warmed) < mostWarmed && worthwhile(m) && !slices.Contains(warmed, m.ID)
	}
	for ctx.Err() == nil {
		changed := l.raft.Changed()
		status := l.raft.Status()
		if status.Leader.ID != 0 {
			warmed = nil
		}
		for _, m := range status.Members {
			if !m.Reachable { // it may come back without the connections
				warmed = slices.DeleteFunc(warmed, func(id uint64) bool { return id == m.ID })
			}
			if isNew(m) {
				warmed = append(warmed, m.ID)
				connecting.Go(func() { peers.WarmCatchUp(ctx, m.Member) })
				connecting.Go(func() { _, _ = clockCall.Do(ctx, peers.Control(m.Member), control.None{}) }) // calls have connections of their own
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
