package origin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
)

// fetchAheadCall has a follower fetch a tree that the leader is about to
// propose, so that its entry won't hold up the log.
const fetchAheadCall control.Call[fetchOrder, control.None] = "/v1/peer/fetch"

// chainWait is how long a follower waits for the one before it to get an object.
const chainWait = 200 * time.Millisecond

type fetchOrder struct {
	Tree object.ID `json:"tree"`
	// From are the members to ask, in order. The first may still be fetching too.
	From []uint64 `json:"from"`
}

// spread has the other members fetch a tree, each from the one before it, so
// that the leader's link carries one copy. It returns once enough of them for a
// majority hold it, or all have answered; the rest go on until ctx ends. Nothing
// depends on it but speed.
func (n *node) spread(ctx context.Context, tree object.ID) {
	defer n.busy()()
	members := n.standing.Load().Members
	counts := make(chan bool, len(members))
	voters, asked, from := 0, 0, []uint64{n.config.ID}
	for _, m := range members {
		if m.Voter {
			voters++
		}
		if m.ID == n.config.ID || !m.Reachable || !m.Proven {
			continue
		}
		order := fetchOrder{tree, from}
		asked, from = asked+1, []uint64{m.ID, n.config.ID}
		go func() {
			_, err := fetchAheadCall.Do(ctx, n.peers.client(m.Member), order)
			counts <- err == nil && m.Voter
		}()
	}
	awaitCount(counts, asked, voters/2)
}

func (n *node) fetchAhead(ctx context.Context, from control.Caller, order fetchOrder) (control.None, error) {
	if whole, err := n.store.Whole(order.Tree); whole || err != nil {
		return control.None{}, err
	}
	defer n.leases.use(order.Tree.String())()
	defer n.busy()()
	defer reportProgress(from, n.work)()
	var sources []fetch.Source
	for _, id := range order.From {
		if m, known := n.member(id); known {
			sources = append(sources, n.peers.source(m))
		}
	}
	n.peers.chain.SetSources(sources)
	if err := n.fetchTree(ctx, order.Tree, n.peers.chain, chainWait); err != nil {
		return control.None{}, err
	}
	return control.None{}, n.store.Sync()
}
