package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// BulkCall carries content to a far follower, over lanes. As with [PushCall], the follower fetches whatever it turns out to lack.
const BulkCall control.PieceCall = "/v1/peer/piece"

const (
	// bulkLanes move 10 MB in two round trips, and a third for what is lost. On a link that so many crowd, leastLanes are tried next.
	bulkLanes  = 288
	leastLanes = 96
	// Once maxBulk bytes wait for one follower's lanes, further batches are fetched.
	maxBulk = 32 << 20
	// After lanes have failed or crowded their link, a follower that stays in touch has none for a while.
	// That doubles with each failure that soon follows another.
	firstRest     = 5 * time.Second
	longestRest   = 10 * time.Minute
	keepOpenEvery = 2 * time.Second
)

// A bulkRoute is the lanes to one follower.
type bulkRoute struct {
	control.Lanes
	waiting atomic.Int64 // bytes
}

// RunBulk keeps lanes open to the far followers, until ctx ends. The leader's successor runs it too, so that they
// are ready when it takes over. Two runs share their lanes.
func (l *Leader) RunBulk(ctx context.Context) {
	var routes sync.WaitGroup
	defer routes.Wait()
	for ; ctx.Err() == nil; delay.For(ctx, redialEvery) {
		for _, m := range l.chain() {
			if l.roundTrip(m.ID) < peer.Far || m.ID == l.Members.Status().Leader.ID {
				continue
			}
			if _, already := l.served.LoadOrStore(m.ID, true); !already {
				routes.Go(func() {
					defer l.served.Delete(m.ID)
					l.serveBulk(ctx, m)
				})
			}
		}
	}
}

func (l *Leader) serveBulk(ctx context.Context, to consensus.Member) {
	ctx, cancel := l.Members.Until(ctx, func(s consensus.Status) bool { return !reachable(s, to.ID) })
	defer cancel()
	lanes := bulkLanes
	for rest := firstRest; ctx.Err() == nil; rest = min(2*rest, longestRest) {
		opened := time.Now()
		l.keepLanesOpen(ctx, to, lanes)
		lanes = leastLanes
		if time.Since(opened) > longestRest {
			rest = firstRest
		}
		delay.For(ctx, rest)
	}
}

// keepLanesOpen returns when they have been given up, or ctx has ended.
func (l *Leader) keepLanesOpen(ctx context.Context, to consensus.Member, lanes int) {
	route := l.openRoute(ctx, to, lanes)
	l.bulk.Store(to.ID, route)
	defer l.bulk.Delete(to.ID)
	for route.Context().Err() == nil {
		route.KeepOpen()
		delay.For(route.Context(), keepOpenEvery)
	}
}

func (l *Leader) openRoute(ctx context.Context, to consensus.Member, lanes int) *bulkRoute {
	return &bulkRoute{Lanes: BulkCall.Open(ctx, l.Clients.Control(to), peer.ToPublic(to).Address, "", lanes)}
}

// bulkTo returns a follower's lanes, or nil if it has none or they are too busy.
func (l *Leader) bulkTo(follower uint64) *bulkRoute {
	found, _ := l.bulk.Load(follower)
	route, open := found.(*bulkRoute)
	if !open || route.waiting.Load() >= maxBulk {
		return nil
	}
	return route
}

// Push sends a group's objects to every follower. A far one whose lanes are idle gets them that way too, since
// the [Pusher]'s one connection starts slowly after a pause, and stalls for a lost packet.
func (l *Leader) Push(ids []object.ID) {
	l.Pusher.Push(ids)
	for _, m := range l.chain() {
		if route := l.bulkTo(m.ID); route != nil && route.waiting.Load() == 0 {
			l.pushBulk(route, ids, newDepartures())
		}
	}
}

// pushBulk sends objects over a follower's lanes, as far as there is room. It doesn't wait.
func (l *Leader) pushBulk(route *bulkRoute, ids []object.ID, counted *departures) {
	l.Go(func() { l.sendBulk(route.Context(), route, ids, counted) })
}

func (l *Leader) sendBulk(ctx context.Context, route *bulkRoute, ids []object.ID, counted *departures) {
	buffer := object.BorrowBuffer()
	var records []object.Record
	var skipped []object.ID
	size := 0
	for _, id := range ids {
		record, err := l.Pusher.Store.Record(id, buffer[:]) // any takedown erases an upload's patch
		if err != nil || route.waiting.Load() >= 2*maxBulk {
			skipped = append(skipped, id)
			continue
		}
		record.Data = slices.Clone(record.Data)
		records = append(records, record)
		size += len(record.Data)
		route.waiting.Add(int64(len(record.Data)))
	}
	buffer.Return()
	counted.lose(skipped...)
	l.MakeRoom(size)
	for _, unsent := range route.SendRecords(ctx, records, counted.add) {
		counted.lose(unsent.ID)
	}
	route.waiting.Add(-int64(size))
}
