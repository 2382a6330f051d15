package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// startupWait is the longest that readers wait after a start for sources that are silent.
	startupWait = 5 * time.Second
	// othersWait is how long other sources get once an origin node has answered, in case that one is cut off.
	othersWait = 600 * time.Millisecond
)

// askWhatWasMissed closes informed once the mirror has the takedowns that were ordered
// while it was stopped, or can't get them. For a folder that is a copy, it goes on
// until the origin has given its newest version or ctx ends.
func (m *Mirror) askWhatWasMissed(ctx context.Context) {
	inform := sync.OnceFunc(func() { close(m.informed) })
	defer inform()
	// Even with no version yet, it gives the objects of an unfinished first copy.
	asking, cancel := context.WithTimeout(ctx, startupWait)
	defer cancel()
	if m.takeOrders(asking) && m.floor.unknown.Load() {
		m.askForFloor(asking, othersWait) // which usually spares readers a 503
	}
	inform()
	for m.floor.unknown.Load() && ctx.Err() == nil {
		m.askForFloor(ctx, time.Hour)
		delay.For(ctx, othersWait)
	}
}

// takeOrders asks the origin's nodes and the peers for their takedowns, all at once, and reports
// whether an origin node answered. A peer's answer hurries nobody, since it may have missed them too.
func (m *Mirror) takeOrders(ctx context.Context) bool {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	var answered atomic.Bool
	var requests sync.WaitGroup
	for _, origin := range m.sources.origins() {
		requests.Go(func() {
			serial, err := serialInHead(asking, origin)
			if err == nil {
				err = m.board.CatchUpTakedowns(ctx, serial, origin)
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
	return answered.Load()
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

func (m *Mirror) askForFloor(ctx context.Context, timeout time.Duration) {
	if head, err := m.Head(ctx, timeout); err == nil {
		m.boundFloor(head.Version)
	}
}

// boundFloor takes the origin's newest version for the floor, if the folder is a copy.
func (m *Mirror) boundFloor(newest uint64) {
	m.floor.bound(newest)
	m.floor.markOriginal(m.version())
}
