package receive

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/push/demand"
)

// A spreadOrigin has three nodes, the nearest to its one holder first, and counts the bytes of each one's shreds.
type spreadOrigin struct {
	nodes  []*server
	sent   [3]atomic.Int64
	holder *server
}

func (w *world) startSpreadOrigin() *spreadOrigin {
	o := &spreadOrigin{holder: w.start()}
	holders := planned(1, o.holder)
	position := demand.Position{Plan: fleet.Plan{Self: holders[0].Place, Holders: holders}, Distances: map[string]time.Duration{}}
	for i, ms := range []time.Duration{20, 90, 150} {
		node := w.start()
		node.tamper.Store(new(func(_ context.Context, frames []byte) { o.sent[i].Add(int64(len(frames))) }))
		o.nodes = append(o.nodes, node)
		position.Nodes = append(position.Nodes, node.client.String())
		position.Distances[node.client.String()] = ms * time.Millisecond
	}
	position.Members = position.Nodes
	w.run(o.holder, func(map[string]bool) []demand.Feeder { return position.Feeders() })
	time.Sleep(longestRetry)
	return o
}

func (o *spreadOrigin) senders() (nodes []int) {
	for i := range o.sent {
		if o.sent[i].Swap(0) > 0 {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

func TestAHolderDoesNotWaitForItsNearestNodeWhileARemoteOneLeads(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.startSpreadOrigin()
		o.nodes[2].hub.SetLeading(true)
		w.wantPushed(o.holder, 1, w.push(1, w.online, o.nodes[2]), 3*tick)
	})
}

func TestOnlyOneNodeOfASpreadOriginSendsAHolderItsShare(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.startSpreadOrigin()
		// With no leader, as with nodes of 0.8.0, the nearest is asked.
		for i, leading := range []bool{true, false} {
			version := uint64(i + 1)
			o.nodes[0].hub.SetLeading(leading)
			w.wantPushed(o.holder, version, w.push(version, w.online, o.nodes...), 3*tick)
			time.Sleep(time.Second)
			if senders := o.senders(); !slices.Equal(senders, []int{0}) {
				w.Errorf("version %d came from nodes %v, not just the nearest", version, senders)
			}
		}
	})
}

func TestAHolderTurnsToAFollowerWhenTheLeaderFreezesInAPush(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.startSpreadOrigin()
		o.nodes[0].hub.SetLeading(true)
		var writes atomic.Int32
		o.nodes[0].tamper.Store(new(func(ctx context.Context, _ []byte) {
			if writes.Add(1) > 5 {
				<-ctx.Done()
			}
		}))
		w.wantPushed(o.holder, 1, w.push(1, w.online, o.nodes...), 12*tick)
	})
}
