package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// startupWait is the longest that readers wait after a start for sources that are silent.
	startupWait = 5 * time.Second
	// othersWait is how long other sources get once an origin node has answered, in case that one is cut off.
	othersWait = 600 * time.Millisecond
)

// askWhatWasMissed closes informed once the mirror has the takedowns that were ordered
// while it was stopped, or can't get them.
func (m *Mirror) askWhatWasMissed(ctx context.Context) {
	defer close(m.informed)
	// Even with no version yet, it gives the objects of an unfinished first copy.
	m.takeOrders(ctx, startupWait)
}

// takeOrders asks the origin's nodes and the peers for their takedowns, all at once.
// A peer's answer hurries nobody, since it may have missed them too. Only the origin gets more time while its orders keep coming.
func (m *Mirror) takeOrders(parent context.Context, patience time.Duration) {
	ctx, stop := context.WithTimeout(parent, patience)
	defer stop()
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	flowing, stopFlow := wire.WhileFlowing(parent, patience)
	defer stopFlow()
	var answered atomic.Bool
	var requests sync.WaitGroup
	for _, origin := range m.sources.origins() {
		requests.Go(func() {
			serial, err := serialInHead(asking, origin)
			if err == nil {
				err = m.board.CatchUpTakedowns(flowing, serial, origin)
			}
			if err == nil && !answered.Swap(true) {
				time.AfterFunc(othersWait, cancel)
			}
		})
	}
	for _, relay := range m.sources.relays() {
		requests.Go(func() {
			if serial, err := serialAnnounced(asking, relay); err == nil {
				_ = m.board.CatchUpTakedowns(ctx, serial, relay) // the others are asked too
			}
		})
	}
	requests.Wait()
}

// serialInHead is for an origin node, which gives no head until it has asked the others for orders.
func serialInHead(ctx context.Context, origin *wire.Client) (uint64, error) {
	head, err := origin.Head(ctx, false)
	return head.Takedowns, err
}

// serialAnnounced is for a relay, which may be starting too, and would keep its head back.
func serialAnnounced(ctx context.Context, relay *wire.Client) (uint64, error) {
	news, err := relay.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	return news.Takedowns, err
}
