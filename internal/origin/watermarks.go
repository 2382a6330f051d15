package origin

import (
	"bytes"
	"context"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
)

var _ serve.Carrier = (*node)(nil)

// CarryTo gives the other nodes, since one address may lead to any of them, and any may restart.
func (n *node) CarryTo() (next []*wire.Client, last bool) { return n.peers.Readers(), true }

const (
	carriedKey       = "carried-watermarks"
	saveCarriedEvery = time.Minute
)

// carriedWatermarks are saved, so that a node still objects to a restored site after it has restarted.
type carriedWatermarks struct {
	store *store.Store
	table *serve.WatermarkTable
	saved []byte
}

func loadCarriedWatermarks(s *store.Store) *carriedWatermarks {
	encoded, _ := s.Meta(carriedKey) // none is saved at first
	table := serve.NewWatermarkTable(encoded)
	return &carriedWatermarks{s, table, table.Encode()}
}

// keepSaved saves them now and then, and when ctx ends.
func (c *carriedWatermarks) keepSaved(ctx context.Context) {
	delay.Every(ctx, saveCarriedEvery, c.save)
	c.save()
}

func (c *carriedWatermarks) save() {
	if encoded := c.table.Encode(); !bytes.Equal(encoded, c.saved) && c.store.SetMeta(carriedKey, encoded) == nil {
		c.saved = encoded
	}
}
