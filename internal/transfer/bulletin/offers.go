package bulletin

import (
	"context"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// Offers calls send at once, whenever the server knows of or holds a newer version, and at least
// every wire.OfferEvery, until ctx ends or send fails.
func (b *Board) Offers(ctx context.Context, send func(wire.Offer) error) error {
	for state := b.State(); ctx.Err() == nil; {
		offer := offerOf(state)
		if err := send(offer); err != nil {
			return err
		}
		waiting, cancel := context.WithTimeout(ctx, wire.OfferEvery)
		state, _ = b.Wait(waiting, func(s *State) bool { return offerOf(s) != offer })
		cancel()
	}
	return ctx.Err()
}

func offerOf(s *State) wire.Offer {
	s = s.Announced()
	return wire.Offer{Newest: s.Newest.Version, Whole: s.Whole}
}
