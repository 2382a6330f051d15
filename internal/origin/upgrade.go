package origin

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
)

// commonVersion returns the newest cluster version that all these members can follow.
// One that is silent may start again on the oldest release that can be a member.
func commonVersion(members []memberAnswer) state.ClusterVersion {
	common := state.NewestVersion
	for _, m := range members {
		common = min(common, max(m.Follows, state.OldestVersion))
	}
	return common
}

// raiseClusterVersion has the log say what these members can all follow.
func (g *gateway) raiseClusterVersion(members []memberAnswer) error {
	common := commonVersion(members)
	if common <= g.replica.clusterVersion() {
		return nil
	}
	return g.propose(state.Command{Raise: common}).Err
}

// recordMembers copies the log's members to the state, and so to the checkpoint.
func (g *gateway) recordMembers(name string) error {
	status := g.raft.Status()
	cluster := checkpoint.Cluster{Name: name, Removed: slices.Sorted(slices.Values(status.Former))}
	for _, m := range status.Members {
		cluster.Members = append(cluster.Members, checkpoint.Member(peer.ToPublic(m.Member)))
	}
	slices.SortFunc(cluster.Members, func(a, b checkpoint.Member) int { return cmp.Compare(a.ID, b.ID) })
	if view(g.replica, func(s *state.State) bool { return s.Cluster.Equal(cluster) }) {
		return nil
	}
	return g.propose(state.Command{Cluster: &cluster}).Err
}

// keepClusterCurrent keeps the state's cluster version and members up to date, until ctx ends.
func (l *leadership) keepClusterCurrent(ctx context.Context) {
	warn := warnOnce(l.replica.log, "can't record the cluster's version or members")
	delay.Every(ctx, announceEvery, func() { warn(ctx, l.updateCluster(ctx)) })
}

func (l *leadership) updateCluster(ctx context.Context) error {
	if l.replica.clusterVersion() < state.NewestVersion {
		if err := l.gateway.raiseClusterVersion(l.probe.askAll(ctx)); err != nil {
			return err
		}
	}
	return l.gateway.recordMembers(l.config.Cluster)
}
