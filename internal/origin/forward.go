package origin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
)

const (
	// A parcel goes once it has parcelBytes or fetch.MaxBatch objects, or has
	// leastParcel when a call ends. Less than that waits to go with the tree.
	parcelBytes = 1 << 20
	leastParcel = 64 << 10
	// parcelsAtOnce to each member fill 1 Gbit/s at a round trip of 30 ms.
	parcelsAtOnce = 8
	// maxParcels bounds one upload's backlog to 64 MiB of IDs. What doesn't fit
	// goes with the tree, and the members' links have no lack of work meanwhile.
	maxParcels = 1024
)

// A parcel is some objects, and their size as stored.
type parcel struct {
	ids   []object.ID
	bytes int
}

func (p parcel) with(bytes int, ids ...object.ID) parcel {
	return parcel{append(p.ids, ids...), p.bytes + bytes}
}

func (p parcel) reaches(bytes int) bool { return p.bytes >= bytes || len(p.ids) >= fetch.MaxBatch }

// A forwarder passes an upload down the chain of followers while it arrives. Each
// is told of a parcel only once the one before it holds that, so none has cause
// to turn to the leader, whose link carries one copy.
type forwarder struct {
	node    *node
	upload  string
	term    context.Context
	ctx     context.Context // of the parcels that have been begun
	backlog context.Context // ends when the tree takes over from the parcels not yet begun
	cutOff  context.CancelFunc
	parcels *semaphore.Weighted

	mu    sync.Mutex
	open  parcel
	lanes map[uint64]*lane // by member
}

// A lane counts one member's parcels.
type lane struct {
	fetching *semaphore.Weighted
	owed     *semaphore.Weighted // those too that wait for a turn, or for the member before
}

func (n *node) newForwarder(term, ctx context.Context, upload string) *forwarder {
	f := &forwarder{node: n, upload: upload, term: term, ctx: outlast(term, ctx), parcels: semaphore.NewWeighted(maxParcels), lanes: map[uint64]*lane{}}
	f.backlog, f.cutOff = context.WithCancel(f.ctx)
	return f
}

// forward sends objects that the store now holds, unless they are too few so far.
// All of an upload's calls fill one parcel, so the first goes early even when they
// share a link and end together.
func (f *forwarder) forward(more parcel, lastOfCall bool) {
	enough := parcelBytes
	if lastOfCall {
		enough = leastParcel
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open = f.open.with(more.bytes, more.ids...)
	if !f.open.reaches(enough) {
		return
	}
	ids := f.open.ids
	f.open = parcel{}
	chain := f.node.chain()
	if len(chain) == 0 || !f.parcels.TryAcquire(1) {
		return
	}
	var stops []stop
	for _, m := range chain {
		// This fails only once the tree is about to take over.
		if lane := f.lane(m.ID); lane.owed.TryAcquire(1) {
			stops = append(stops, stop{m, lane})
		}
	}
	f.node.background.Go(func() {
		defer f.parcels.Release(1)
		f.pass(ids, stops)
	})
}

// A stop is a member that is owed a parcel.
type stop struct {
	consensus.Member
	*lane
}

func (f *forwarder) pass(ids []object.ID, stops []stop) {
	leader := f.node.config.ID
	from := []uint64{leader}
	for _, to := range stops {
		if to.fetching.Acquire(f.backlog, 1) == nil {
			if f.node.order(f.ctx, to.Member, fetchOrder{Upload: f.upload, Objects: ids, From: from}) == nil {
				from = []uint64{to.ID, leader}
			}
			to.fetching.Release(1)
		}
		to.owed.Release(1)
	}
}

// lane needs mu.
func (f *forwarder) lane(member uint64) *lane {
	if f.lanes[member] == nil {
		f.lanes[member] = &lane{fetching: semaphore.NewWeighted(parcelsAtOnce), owed: semaphore.NewWeighted(maxParcels)}
	}
	return f.lanes[member]
}

// handOver returns the open parcel. Those on their way get a moment to pass down
// the chain, and the rest are then left to the tree's fetch, which can race past
// a slow member.
func (f *forwarder) handOver() []object.ID {
	time.AfterFunc(chainWait/2, f.cutOff)
	f.mu.Lock()
	defer f.mu.Unlock()
	ids := f.open.ids
	f.open = parcel{}
	return ids
}

// awaitParcels gives a member's parcels a moment to arrive, or its fetch of the
// tree would ask for the same objects.
func (f *forwarder) awaitParcels(ctx context.Context, member uint64) {
	ctx, cancel := context.WithTimeout(ctx, chainWait)
	defer cancel()
	f.mu.Lock()
	lane := f.lane(member)
	f.mu.Unlock()
	if lane.owed.Acquire(ctx, maxParcels) == nil {
		lane.owed.Release(maxParcels)
	}
}
