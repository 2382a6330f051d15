package origin

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/control"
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

	// carriedCall gets another node's table.
	carriedCall control.Call[control.None, []byte] = "/v1/peer/carried"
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

func (c *carriedWatermarks) serve(context.Context, control.Caller, control.None) ([]byte, error) {
	return c.table.Encode(), nil
}

// inheritCarried adds the leader's to those of a node that has just started, since a site that is off tells no new member.
func (n *node) inheritCarried(ctx context.Context) {
	// Its first tries are quick, since the node may be about to take the leader's place.
	for pause := 50 * time.Millisecond; delay.For(ctx, pause) && !n.members.Status().Leading; {
		leader, remote := n.members.RemoteLeader()
		if !remote {
			continue
		}
		encoded, err := carriedCall.Do(ctx, n.peers.Control(leader), control.None{})
		if err == nil || errors.Is(err, control.ErrNoSuchCall) { // as on 0.8.0, which has none
			n.carried.table.Merge(encoded)
			return
		}
		pause = min(2*pause, time.Second)
	}
}
