package replication

import (
	"bufio"
	"context"
	"io"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/lease"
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
	// queuedParcels may wait for one follower. It misses any more.
	queuedParcels = 256
	// idleParcelEvery keeps the call from timing out.
	idleParcelEvery = time.Second
	redialEvery     = 100 * time.Millisecond

	// A follower waits for a parcel while objects keep coming with gaps under parcelGap, up to parcelLife.
	// That is also how long it keeps one for which nothing has asked.
	parcelGap  = 200 * time.Millisecond
	parcelLife = time.Second
)

// A Pusher sends objects to the followers without being asked, on connections that it keeps open.
// So they arrive together with the entry or request that needs them.
type Pusher struct {
	Members *peer.Membership
	Clients *peer.Clients
	Store   *store.Store

	queues sync.Map // of chan []object.ID, by follower
}

// Run keeps a call open to each member that is in touch, until ctx ends.
func (p *Pusher) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ; ctx.Err() == nil; delay.For(ctx, redialEvery) {
		for _, m := range p.Members.Status().Members {
			if _, open := p.queues.Load(m.ID); open || m.ID == p.Members.Self || !m.Reachable {
				continue
			}
			queue := make(chan []object.ID, queuedParcels)
			p.queues.Store(m.ID, queue)
			calls.Go(func() {
				defer p.queues.Delete(m.ID)
				p.call(ctx, m.Member, queue)
			})
		}
	}
}

// Push sends a parcel to every follower, in the given order. It doesn't wait.
func (p *Pusher) Push(ids []object.ID) {
	for _, queue := range p.queues.Range {
		select {
		case queue.(chan []object.ID) <- ids:
		default:
		}
	}
}

func (p *Pusher) call(ctx context.Context, to consensus.Member, queue <-chan []object.ID) {
	ctx, cancel := p.Members.Until(ctx, func(s consensus.Status) bool { return !reachable(s, to.ID) })
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	writing.Go(func() { pipe.CloseWithError(p.write(ctx, pipe, queue)) })
	_ = PushCall.Do(ctx, p.Clients.Control(to), body) // Run calls again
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

// An Inbox stores what a leader pushes.
type Inbox struct {
	Store  *store.Store
	Leases *lease.Table

	calls    atomic.Int64  // open now
	received atomic.Uint64 // bytes of objects
}

// Receive answers a [PushCall].
func (in *Inbox) Receive(_ context.Context, _ control.Caller, records iter.Seq2[object.Record, error]) error {
	in.calls.Add(1)
	defer in.calls.Add(-1)
	next, stop := iter.Pull2(records)
	defer stop()
	for {
		if err := in.receiveParcel(next); err != nil {
			return err
		}
	}
}

// receiveParcel passes over a failure to store, which the fetch will meet again.
func (in *Inbox) receiveParcel(next func() (object.Record, error, bool)) error {
	release := in.Leases.UseOnce()
	life := time.Duration(0)
	defer func() { time.AfterFunc(life, release) }()
	w := in.Store.NewWriter()
	defer func() { _ = w.Flush() }()
	for {
		record, err, more := next()
		switch {
		case !more:
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case record.Codec == object.Missing:
			return nil
		}
		verified, err := record.Verify()
		if err != nil {
			return err
		}
		_ = w.Put(verified)
		in.received.Add(uint64(len(record.Data)))
		life = parcelLife
	}
}

// Received returns the bytes of all the objects so far.
func (in *Inbox) Received() uint64 { return in.received.Load() }

// Await gives a parcel time to arrive, given its last object.
func (in *Inbox) Await(ctx context.Context, last object.ID) {
	ctx, cancel := context.WithTimeout(ctx, parcelLife)
	defer cancel()
	for in.calls.Load() > 0 && ctx.Err() == nil {
		before := in.received.Load()
		gap, cancel := context.WithTimeout(ctx, parcelGap)
		arrived := in.Store.Await(gap, last) == nil
		cancel()
		if arrived || in.received.Load() == before {
			return
		}
	}
}
