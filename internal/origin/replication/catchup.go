package replication

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A new leader takes no publish until a majority has caught up with it. Its lanes are idle meanwhile, and
// carry several times as much as the connections of a far follower's own fetch. See journal/far-failover.md.

// CatchUpCall is [ResendCall] that does nothing once the leader has committed, since publishes may then need the lanes.
const CatchUpCall control.Call[[]object.ID, control.None] = "/v1/peer/catch-up"

const (
	// Less than leastCatchUp bytes would gain no more than the call costs.
	leastCatchUp = 2 << 20
	// mostCatchUpIDs fit in the first round trip of a cold connection.
	mostCatchUpIDs = 192
)

// PushForCatchUp answers a [CatchUpCall].
func (l *Leader) PushForCatchUp(ctx context.Context, from control.Caller, ids []object.ID) (none control.None, _ error) {
	if l.Members.Status().Leading {
		return none, nil
	}
	return l.Resend(ctx, from, ids)
}

// AskForPush has a far leader push the largest blobs among some objects, if that is waiting for this node.
func (f *Fetcher) AskForPush(ctx context.Context, lacking []manifest.Ref) {
	leader, far := f.Clients.FarLeader()
	if !far {
		return
	}
	blobs := slices.DeleteFunc(slices.Clone(lacking), func(ref manifest.Ref) bool { return ref.Node })
	slices.SortFunc(blobs, func(a, b manifest.Ref) int { return cmp.Compare(b.Size, a.Size) })
	var ids []object.ID
	var bytes uint64
	for _, blob := range blobs[:min(len(blobs), mostCatchUpIDs)] {
		ids, bytes = append(ids, blob.ID), bytes+blob.Size
	}
	if bytes < leastCatchUp {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, resendWait)
	defer cancel()
	_, _ = CatchUpCall.Do(ctx, f.Clients.Control(leader), ids) // the fetch gets the rest
}
