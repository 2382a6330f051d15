package origin

import (
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

var _ serve.Carrier = (*node)(nil)

// CarryTo has a question put to the other nodes too, since one address may lead to any of them. So a report need reach only one.
func (n *node) CarryTo(w wire.Watermark) (next []*wire.Client, last bool) {
	if w.Version == 0 {
		next = n.peers.Readers()
	}
	return next, true
}
