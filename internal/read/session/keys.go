package session

import (
	"context"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Chain returns the key lists that the reader has. Without [Options.EveryKeyList] it may lack all but the first and the newest.
func (r *Reader) Chain() *trust.Chain { return r.state.chain() }

// fetchKeyLists brings the chain up to list seq.
func (r *Reader) fetchKeyLists(ctx context.Context, c *wire.Client, seq uint64) error {
	first := r.state.chain().Seq() + 1
	if !r.state.everyList {
		first = max(first, seq)
	}
	return wire.EachKeyList(ctx, first, seq, c.KeyList, r.state.addKeyList)
}
