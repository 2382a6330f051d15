package bulletin

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// Offers are spaced by a fiftieth of how long objects have been arriving, within
	// these bounds. That adds little to any transfer, and spares a long one the packets.
	minOfferGap = 10 * time.Millisecond
	maxOfferGap = 100 * time.Millisecond
	offerShare  = 50
)

// arrivals is the last wire.MaxHints objects that reached the store.
type arrivals struct {
	mu    sync.Mutex
	ring  [wire.MaxHints]object.Hint
	count uint64        // ever added
	stale uint64        // of those, the ones that a whole version has superseded
	added chan struct{} // closed at the next; nil while nobody waits
}

// Arrived says that an object can now be read from the store. It doesn't block.
func (b *Board) Arrived(id object.ID) {
	a := &b.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ring[a.count%wire.MaxHints] = id.Hint()
	a.count++
	if a.added != nil {
		close(a.added)
		a.added = nil
	}
}

// supersede spares followers the objects so far, which a whole version covers.
func (a *arrivals) supersede() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stale = a.count
}

// since returns the objects after the first seen, how many there have now been,
// and a channel that is closed at the next.
func (a *arrivals) since(seen uint64) (hints []object.Hint, count uint64, added <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	overwritten := a.count - min(a.count, wire.MaxHints)
	for i := max(seen, a.stale, overwritten); i < a.count; i++ {
		hints = append(hints, a.ring[i%wire.MaxHints])
	}
	if a.added == nil {
		a.added = make(chan struct{})
	}
	return hints, a.count, a.added
}

// Offers calls send at once, whenever the server holds more, and at least every
// wire.OfferEvery, until ctx ends or send fails.
func (b *Board) Offers(ctx context.Context, send func(wire.Offer) error) error {
	var last wire.Offer
	var seen uint64
	keepAlive := time.NewTimer(0)
	defer keepAlive.Stop()
	for due := true; ; {
		hints, count, added := b.arrivals.since(seen)
		seen = count
		state := b.State()
		offer := wire.Offer{Newest: state.Newest.Version, Whole: state.Whole, Hints: hints}
		if due || len(hints) > 0 || offer.Newest != last.Newest || offer.Whole != last.Whole {
			if err := send(offer); err != nil {
				return err
			}
			last = offer
			keepAlive.Reset(wire.OfferEvery)
		}
		if len(hints) > 0 {
			delay.For(ctx, offerGap(state))
		}

		due = false
		select {
		case <-added:
		case <-state.Changed:
		case <-keepAlive.C:
			due = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func offerGap(s *State) time.Duration {
	if s.BehindSince.IsZero() {
		return minOfferGap
	}
	return OfferGap(time.Since(s.BehindSince))
}

// OfferGap is the pause after an offer, by a server that has been behind for that long.
func OfferGap(behind time.Duration) time.Duration {
	return min(max(behind/offerShare, minOfferGap), maxOfferGap)
}
