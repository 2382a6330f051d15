package origin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/transfer"
)

// salvage reports whether the peers could supply what this node lacks of the
// upload, which may have begun under another leader. A pipe can't send it again.
func (p *publication) salvage(ctx context.Context) bool {
	n := p.node
	defer n.busy()()
	verdict, err := p.draft(ctx, n.head())
	if err != nil || verdict.Next == nil {
		return false
	}
	// One that isn't heard is asked too: the last leader may have lost its place to a clogged link.
	var heard, unheard []fetch.Source
	for _, m := range n.standing.Load().Members {
		if !m.Reachable {
			unheard = append(unheard, n.peers.source(m.Member))
		} else if m.ID != n.config.ID {
			heard = append(heard, n.peers.source(m.Member))
		}
	}
	pool := fetch.NewPool(fetch.PoolOptions{IdleTimeout: salvagePatience(p.newBytes)})
	pool.SetSources(append(heard, unheard...))
	defer func() { n.peers.chained.Add(pool.Received()) }()
	// Not fetchTree, which would wait again for a silent peer, to ask it for orders that a leader has.
	return transfer.Sync(ctx, n.store, pool, verdict.Next.Tree, transfer.SyncOptions{}) == nil
}

// salvagePatience is how long to wait for a silent peer: no longer than the
// publisher would need to send the bytes again.
func salvagePatience(bytes uint64) time.Duration {
	const bytesPerMillisecond, least, most = 100_000, 700, 20_000
	return time.Duration(min(least+bytes/bytesPerMillisecond, most)) * time.Millisecond
}
