package serve

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// Relay is a [Node] that passes on objects while it is still receiving their tree.
type Relay interface {
	// Place is its own in the fleet's plan.
	Place() fleet.Place
	// Target is the version that it is fetching, or 0.
	Target() uint64
}

// reviewParkingEvery is how soon a request stops waiting once the relay has moved down, or has skipped
// its version. That is well before a mirror passes a relay over for its silence.
const reviewParkingEvery = 100 * time.Millisecond

// parking is how a request waits for the objects that the server lacks.
type parking struct {
	wait        time.Duration // since the last one came
	version     uint64        // unless 0, it ends once the server holds this version or a later one
	own, theirs fleet.Place
	relay       Relay // or nil
	board       *bulletin.Board
	isPrivate   func(object.ID) bool
	stopping    <-chan struct{}
	began       time.Time
}

// nextReview grows with the request's age. A fleet in which requests wait for seconds may have no CPU to spare.
func (p parking) nextReview() time.Duration {
	return min(max(reviewParkingEvery, time.Since(p.began)/4), 2*time.Second)
}

func (o *objectHandler) parkingFor(query url.Values) (p parking, err error) {
	if p.wait, err = wire.ParseWait(query); err != nil {
		return p, err
	}
	spread, err := wire.ParseSpread(query)
	if err != nil {
		return p, err
	}
	p.version, p.began = spread.Version, time.Now()
	p.relay, p.board, p.isPrivate, p.stopping = o.relay, o.board, o.gate.isPrivate, o.stopping.Done()
	if p.relay != nil {
		p.own = p.relay.Place()
	}
	if spread.Place != "" {
		p.theirs, err = fleet.ParsePlace(spread.Place)
	}
	return p, err
}

// relay sends the objects at hand, and then each other one as it reaches the store.
func (b *batch) relay(ids []object.ID, p parking) error {
	absent := ids[:0]
	for _, id := range ids {
		held, err := b.sendIfHeld(id)
		switch {
		case err != nil || held:
		case p.own.Above(p.theirs, id):
			absent = append(absent, id)
		default: // this server may be waiting for the one that asks
			err = b.sendAll([]object.ID{id})
		}
		if err != nil {
			return err
		}
	}
	if len(absent) == 0 {
		return nil
	}
	return b.sendAsTheyCome(absent, p)
}

func (b *batch) sendAsTheyCome(absent []object.ID, p parking) error {
	store, awaits := b.reader.store, b.reader.limits.awaits
	// It waits for so many at a time. If the server waits for too many already, that is fewer, but at least one.
	most := min(len(absent), maxAwaitsEach)
	for most > 1 && !awaits.TryAcquire(int64(most-1)) {
		most /= 2
	}
	defer awaits.Release(int64(most - 1))
	arrived := make(chan object.ID, most)
	awaited := 0 // of the first that are absent
	defer func() { store.StopNotifying(absent[:awaited], arrived) }()

	for len(absent) > 0 {
		for ; awaited < min(most, len(absent)); awaited++ {
			if store.Notify(absent[awaited], arrived) != nil {
				arrived <- absent[awaited] // sendAll meets the fault too
			}
		}
		if len(arrived) == 0 {
			if err := errors.Join(b.out.Flush(), b.reply.flush()); err != nil {
				return err
			}
		}
		id, came := p.nextArrival(b.ctx, arrived)
		if !came {
			return b.sendAll(absent)
		}
		absent[slices.Index(absent, id)] = absent[0]
		absent, awaited = absent[1:], awaited-1
		if err := b.sendAll([]object.ID{id}); err != nil {
			return err
		}
	}
	return nil
}

// nextArrival receives an id, unless the parking ends first.
func (p parking) nextArrival(ctx context.Context, arrived chan object.ID) (_ object.ID, came bool) {
	for range len(arrived) { // timers cost more than a small object does
		if id := <-arrived; p.mayAnswer(id, arrived) {
			return id, true
		}
	}
	idle := time.NewTimer(p.wait)
	defer idle.Stop()
	review := time.NewTimer(p.nextReview())
	defer review.Stop()
	for state := p.board.State(); p.version == 0 || state.Whole < p.version; state = p.board.State() {
		select {
		case id := <-arrived:
			if p.mayAnswer(id, arrived) {
				return id, true
			}
			continue
		case <-state.Changed:
			continue
		case <-review.C:
			review.Reset(p.nextReview())
			if !p.movedDown() && !p.skipped() {
				continue
			}
		case <-idle.C:
		case <-p.stopping:
		case <-ctx.Done():
		}
		break
	}
	return object.ID{}, false
}

// mayAnswer reports whether an object that has arrived is public. If not, an answer would
// confirm its hash, and it arrives again in a moment.
func (p parking) mayAnswer(id object.ID, arrived chan<- object.ID) bool {
	if !p.isPrivate(id) {
		return true
	}
	time.AfterFunc(reviewParkingEvery, func() { arrived <- id })
	return false
}

// skipped reports whether this server is fetching a later version. Only the objects which that has too will come.
func (p parking) skipped() bool {
	return p.relay != nil && p.version > 0 && p.relay.Target() > p.version
}

// movedDown reports whether a new plan may have this server wait for the one that asks.
func (p parking) movedDown() bool {
	if p.relay == nil || p.theirs == (fleet.Place{}) {
		return false
	}
	now := p.relay.Place()
	return now.Level >= p.theirs.Level && (now.Level > p.own.Level || now.Weight < p.own.Weight)
}
