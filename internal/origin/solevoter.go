package origin

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A sole voter that starts with no mark can't tell its disk from an old snapshot, and waits for a vouch.
// A mirror that has more proves the disk old. One that hasn't proves nothing: it may have missed the last publish.

const disputeEvery = 2 * time.Second

// disputeOldDisk asks the mirrors while the node awaits a vouch, so that the admin is warned against a wrong one.
func (l *leadership) disputeOldDisk(ctx context.Context) {
	for {
		status := l.members.Await(ctx, func(s consensus.Status) bool { return s.AwaitsMirrors || s.Proven })
		if !status.AwaitsMirrors {
			return
		}
		if slices.Contains(askMirrors(l, l.mirrorsToSurvey(), func(mirror *wire.Client) bool { return l.replica.isBehind(ctx, mirror) }), true) {
			l.replica.log.Error("a mirror has something that this origin signed and its disk lacks: start it on its current disk, or run slipway recover")
			l.raft.Dispute()
		}
		if !delay.For(ctx, disputeEvery) {
			return
		}
	}
}

// isBehind reports whether a mirror has heard of anything that the applied state lacks.
func (r *replica) isBehind(ctx context.Context, mirror *wire.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	held, _ := r.askMirror(ctx, mirror) // any part counts
	if r.compare(held).any() || held.keyList != nil {
		return true
	}
	news, err := mirror.Watch(ctx, wire.Watch{Wait: time.Millisecond}) // for a version that it is still fetching
	return err == nil && r.compare(evidence{root: news.Root}).any()
}
