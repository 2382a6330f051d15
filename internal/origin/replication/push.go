package replication

import (
	"bufio"
	"context"
	"io"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// PushCall carries batches of objects to a follower, for as long as the leader's term lasts. A record that is
// [object.Missing] ends each batch. Nothing is acknowledged: the follower fetches whatever it turns out to lack.
const PushCall control.ObjectsCall = "/v1/peer/push"

const (
	// PushBytes is the most content that one publish has pushed. More is fetched ahead.
	PushBytes = 256 << 10
	// PushNodes is the same for its new manifest nodes, which then take about a megabyte.
	PushNodes = 500
	// queuedBatches may wait for one follower. It misses any more.
	queuedBatches = 1024
	// keepaliveEvery keeps the call from timing out.
	keepaliveEvery = time.Second
	redialEvery    = 100 * time.Millisecond

	// batchLife is how long a follower keeps a batch for which nothing has asked.
	batchLife = time.Second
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
			if m.ID == p.Members.Self || !m.Reachable || p.queue(m.ID) != nil {
				continue
			}
			queue := make(chan []object.ID, queuedBatches)
			p.queues.Store(m.ID, queue)
			calls.Go(func() {
				defer p.queues.Delete(m.ID)
				p.serve(ctx, m.Member, queue)
			})
		}
	}
}

// queue returns nil unless a call is open.
func (p *Pusher) queue(to uint64) chan []object.ID {
	found, _ := p.queues.Load(to)
	queue, _ := found.(chan []object.ID)
	return queue
}

// Push sends a batch to every follower, in the given order. It doesn't wait.
func (p *Pusher) Push(ids []object.ID) {
	for _, m := range p.Members.Status().Members {
		select {
		case p.queue(m.ID) <- ids:
		default:
		}
	}
}

// serve empties a queue into a call, until that fails.
func (p *Pusher) serve(ctx context.Context, to consensus.Member, queue <-chan []object.ID) {
	ctx, cancel := p.Members.Until(ctx, func(s consensus.Status) bool { return !reachable(s, to.ID) })
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	writing.Go(func() { pipe.CloseWithError(p.write(ctx, pipe, queue)) })
	_ = PushCall.Do(ctx, p.Clients.Control(to), body) // Run calls again
}

func (p *Pusher) write(ctx context.Context, to io.Writer, queue <-chan []object.ID) error {
	w := bufio.NewWriterSize(to, 64<<10)
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	var batch []object.ID
	for {
		for _, id := range batch {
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
		case batch = <-queue:
		case <-time.After(keepaliveEvery):
			batch = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
