package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
)

// departures tracks the objects of one upload that were given to a follower's lanes. It is safe for concurrent use.
type departures struct {
	count   atomic.Int64  // of those that have left
	changed chan struct{} // has room for one token

	mu       sync.Mutex
	lost     map[object.ID]bool // those that may never arrive
	intact   context.Context    // ends at the next loss
	noteLoss context.CancelFunc
}

func newDepartures() *departures {
	d := &departures{changed: make(chan struct{}, 1), lost: map[object.ID]bool{}}
	d.intact, d.noteLoss = context.WithCancel(context.Background())
	return d
}

func (d *departures) add(count int) {
	d.count.Add(int64(count))
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// await reports whether so many have left before ctx ends.
func (d *departures) await(ctx context.Context, count int) bool {
	for d.count.Load() < int64(count) {
		select {
		case <-d.changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (d *departures) lose(ids ...object.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range ids {
		d.lost[id] = true
		d.noteLoss()
	}
}

// withoutLost returns the others of some objects, and a context that ends at the next loss.
func (d *departures) withoutLost(ids []object.ID) ([]object.ID, context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.intact.Err() != nil {
		d.intact, d.noteLoss = context.WithCancel(context.Background())
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return d.lost[id] }), d.intact
}

// announce sends a request that may name some of the objects as pushed. The follower waits
// for those, for seconds, so the request is replaced whenever one turns out not to be coming.
func (d *departures) announce(ctx context.Context, to consensus.Member, request Request, send func(context.Context, consensus.Member, Request) error) error {
	for len(request.Pushed) > 0 {
		var intact context.Context
		request.Pushed, intact = d.withoutLost(request.Pushed)
		try, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(intact, cancel)
		err := send(try, to, request)
		replaced := !stop()
		cancel()
		if err == nil || !replaced {
			return err
		}
		request.PushedBytes = 0 // the follower has counted them
	}
	return send(ctx, to, request)
}
