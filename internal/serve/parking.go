package serve

import (
	"context"
	"errors"
	"net/url"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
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
	p.relay, p.board, p.stopping = o.relay, o.board, o.stopping.Done()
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
	ctx, giveUp := context.WithCancel(b.ctx)
	defer giveUp()

	// Each wait ends by putting its id here, whether or not the object came.
	ended := make(chan object.ID, min(len(absent), maxAwaitsEach))
	for waiting := 0; len(absent) > 0 || waiting > 0; waiting-- {
		hoping := ctx.Err() == nil
		if !hoping && waiting == 0 {
			return b.sendAll(absent)
		}
		for ; hoping && len(absent) > 0 && waiting < cap(ended) && b.await(ctx, absent[0], waiting == 0, ended); waiting++ {
			absent = absent[1:]
		}
		if len(ended) == 0 {
			if err := errors.Join(b.out.Flush(), b.reply.flush()); err != nil {
				return err
			}
		}
		id, came := p.nextArrival(ended)
		if !came {
			giveUp()
			id = <-ended
		}
		if err := b.sendAll([]object.ID{id}); err != nil {
			return err
		}
	}
	return nil
}

// nextArrival receives an id, unless the parking ends first.
func (p parking) nextArrival(ended <-chan object.ID) (_ object.ID, came bool) {
	idle := time.NewTimer(p.wait)
	defer idle.Stop()
	review := time.NewTimer(p.nextReview())
	defer review.Stop()
	for state := p.board.State(); p.version == 0 || state.Whole < p.version; state = p.board.State() {
		select {
		case id := <-ended:
			return id, true
		case <-state.Changed:
			continue
		case <-review.C:
			review.Reset(p.nextReview())
			if !p.movedDown() && !p.skipped() {
				continue
			}
		case <-idle.C:
		case <-p.stopping:
		}
		break
	}
	return object.ID{}, false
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

// await starts waiting for one object, unless the server waits for too many
// already. A request may always wait for one.
func (b *batch) await(ctx context.Context, id object.ID, first bool, ended chan<- object.ID) bool {
	awaits := b.reader.limits.awaits
	if !first && !awaits.TryAcquire(1) {
		return false
	}
	go func() {
		_ = b.reader.store.Await(ctx, id)                     // sendAll finds out how it ended
		for b.reader.gate.isPrivate(id) && ctx.Err() == nil { // an earlier answer would confirm its hash
			delay.For(ctx, reviewParkingEvery)
		}
		if !first {
			awaits.Release(1)
		}
		ended <- id
	}()
	return true
}
