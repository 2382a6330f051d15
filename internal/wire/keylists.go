package wire

import (
	"context"

	"github.com/harborline/slipway/internal/trust"
)

// LastKeyList returns the newest key list above number after that the server
// gives and the chain's root key signed, or nil if there is none.
func (c *Client) LastKeyList(ctx context.Context, chain *trust.Chain, after uint64) (last []byte) {
	for seq := after + 1; ; seq++ {
		note, err := c.KeyList(ctx, seq)
		if err != nil {
			return last
		}
		list, err := chain.OpenKeyList(note)
		if err != nil || list.Seq != seq {
			return last
		}
		last = note
	}
}
