package replication

import (
	"bufio"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/store"
)

// PushCall carries parcels of objects to a follower, for as long as the leader's term lasts. A record that is
// [object.Missing] ends each parcel. Nothing is acknowledged: the follower fetches whatever it turns out to lack.
const PushCall control.RecordCall = "/v1/peer/push"

const (
	// PushBytes is the most content that one publish has pushed. More is fetched ahead.
	PushBytes = 256 << 10
	// PushNodes is the same for its new manifest nodes, which then take about a megabyte.
	PushNodes = 500
	// queuedParcels may wait on one route. The follower misses any more.
	queuedParcels = 1024
	// bulkCalls share the content for a far follower. Each starts with TCP's small window after a pause,
	// so 10 MB takes six round trips where one call would take ten.
	bulkCalls = 16
	// idleParcelEvery keeps the call from timing out.
	idleParcelEvery = time.Second
	redialEvery     = 100 * time.Millisecond

	// parcelLife is how long a follower keeps a parcel for which nothing has asked.
	parcelLife = time.Second
)

// A Pusher sends objects to the followers without being asked, on connections that it keeps open.
// So they arrive together with the entry or request that needs them.
type Pusher struct {
	Members *peer.Membership
	Clients *peer.Clients
	Store   *store.Store

	queues sync.Map // of chan []object.ID, by route
}

// A route leads to a follower. Bulk content has its own, so that no entry's objects wait behind it.
type route struct {
	to   uint64
	bulk bool
}

// Run keeps calls open to each member that is in touch, until ctx ends.
func (p *Pusher) Run(ctx context.Context) {
	var routes sync.WaitGroup
	defer routes.Wait()
	keepOpen := func(to consensus.Member, bulk bool, calls int) {
		r := route{to.ID, bulk}
		if p.queue(r) != nil {
			return
		}
		queue := make(chan []object.ID, queuedParcels)
		p.queues.Store(r, queue)
		routes.Go(func() {
			defer p.queues.Delete(r)
			p.serve(ctx, to, calls, queue)
		})
	}
	for ; ctx.Err() == nil; delay.For(ctx, redialEvery) {
		for _, m := range p.Members.Status().Members {
			if m.ID == p.Members.Self || !m.Reachable {
				continue
			}
			keepOpen(m.Member, false, 1)
			if p.Clients.RoundTrips.To(m.ID) >= peer.Far {
				keepOpen(m.Member, true, bulkCalls)
			}
		}
	}
}

// queue returns nil unless the route is open.
func (p *Pusher) queue(r route) chan []object.ID {
	found, _ := p.queues.Load(r)
	queue, _ := found.(chan []object.ID)
	return queue
}

func (p *Pusher) offer(r route, parcel []object.ID) {
	select {
	case p.queue(r) <- parcel:
	default:
	}
}

// Push sends a parcel to every follower, in the given order. It doesn't wait.
func (p *Pusher) Push(ids []object.ID) {
	for _, m := range p.Members.Status().Members {
		p.offer(route{to: m.ID}, ids)
	}
}

// pushBulk spreads a batch over the calls to a far follower. It reports false if there are none, or they are too busy.
func (p *Pusher) pushBulk(to uint64, ids []object.ID) bool {
	r := route{to, true}
	queue := p.queue(r)
	if queue == nil || len(queue) > queuedParcels/2 || p.Clients.RoundTrips.To(to) < peer.Far {
		return false
	}
	for parcel := range slices.Chunk(ids, len(ids)/bulkCalls+1) {
		p.offer(r, parcel)
	}
	return true
}

// serve empties a queue into some calls, until one of them fails.
func (p *Pusher) serve(ctx context.Context, to consensus.Member, calls int, queue <-chan []object.ID) {
	ctx, cancel := p.Members.Until(ctx, func(s consensus.Status) bool { return !reachable(s, to.ID) })
	defer cancel()
	var running sync.WaitGroup
	for range calls {
		body, pipe := io.Pipe()
		context.AfterFunc(ctx, func() { body.Close() })
		running.Go(func() { pipe.CloseWithError(p.write(ctx, pipe, queue)) })
		running.Go(func() {
			defer cancel()
			_ = PushCall.Do(ctx, p.Clients.Control(to), body) // Run calls again
		})
	}
	running.Wait()
}

func (p *Pusher) write(ctx context.Context, to io.Writer, queue <-chan []object.ID) error {
	w := bufio.NewWriterSize(to, 64<<10)
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	var parcel []object.ID
	for {
		for _, id := range parcel {
			record, err := p.Store.Record(id, buffer[:])
			if err != nil {
				continue // the follower's fetch reports it
			}
			_, _ = w.Write(record.AppendHeader(w.AvailableBuffer())) // Flush reports it
			_, _ = w.Write(record.Data)
		}
		_, _ = w.Write(object.Record{Codec: object.Missing}.Append(nil))
		if err := w.Flush(); err != nil {
			return err
		}
		select {
		case parcel = <-queue:
		case <-time.After(idleParcelEvery):
			parcel = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
