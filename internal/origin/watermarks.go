package origin

import (
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

var _ serve.Carrier = (*node)(nil)

// CarryTo gives the other nodes, since one address may lead to any of them, and any may restart.
func (n *node) CarryTo() (next []*wire.Client, last bool) { return n.peers.Readers(), true }
