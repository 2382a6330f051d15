package replication

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A follower that is behind would need a round trip for each level of a tree, and publishes wait for
// that when the leader needs its vote. So a far one first asks which nodes are new, and fetches them all at once.

// NewNodesCall gives the leader some trees in order. It lists the nodes that each has and the one before lacks.
const NewNodesCall control.Call[[]object.ID, []object.ID] = "/v1/peer/new-nodes"

const (
	// maxNewNodes fit in the first round trip of a cold connection. A longer list would cost what it saves.
	maxNewNodes = 192
	// MaxListedTrees usually have fewer.
	MaxListedTrees = 24
)

// NewNodes answers a [NewNodesCall]. The list may be incomplete, or name nodes that the follower has.
func (l *Leader) NewNodes(ctx context.Context, _ control.Caller, trees []object.ID) (nodes []object.ID, _ error) {
	if l.Members.Status().Leader.ID != l.Members.Self { // only a leader knows that the caller is still a member
		return nil, nil
	}
	listed := map[object.ID]bool{}
	for i := 1; i < len(trees); i++ {
		for id, err := range manifest.NewNodes(ctx, l.Pusher.Store.Nodes(), trees[i-1], trees[i]) {
			if err != nil { // one of the two may have expired
				break
			}
			if len(nodes) == maxNewNodes {
				return nodes, nil
			}
			if !listed[id] {
				listed[id] = true
				nodes = append(nodes, id)
			}
		}
	}
	return nodes, nil
}
