package bulletin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	takedownsKey = "bulletin/takedowns"
	// enforceEvery is how soon a failed erasure is tried again, and how long bytes
	// that arrive against an order may stay.
	enforceEvery = 5 * time.Second
)

func (b *Board) loadTakedowns() error {
	note, err := b.store.Meta(takedownsKey)
	if err != nil {
		return err
	}
	// Orders stay in force after their key has retired, until the new key's arrive.
	saved, err := trust.ParseTakedowns(note)
	if err != nil {
		return fmt.Errorf("saved takedowns: %w", err)
	}
	b.ShowTakedowns(saved)
	return nil
}

// PostTakedowns verifies the orders, and shows them.
func (b *Board) PostTakedowns(note []byte) error {
	orders, err := b.Chain().OpenTakedowns(note)
	if err != nil {
		return err
	}
	b.ShowTakedowns(orders)
	return nil
}

// ShowTakedowns puts trusted orders into force, unless the Board has later ones. It waits for no
// disk, so whoever listens for orders is free to hear the next. [Board.Run] saves them at once.
func (b *Board) ShowTakedowns(orders trust.SignedTakedowns) {
	if !b.replaceTakedowns(orders) {
		return
	}
	if hooks := b.onTakedown.Load(); hooks != nil {
		hooks.ordered()
	}
}

// AdoptTakedowns is ShowTakedowns, but waits until new orders are durable.
func (b *Board) AdoptTakedowns(orders trust.SignedTakedowns) error {
	if orders.Serial <= b.State().Takedowns.Serial {
		return nil
	}
	b.ShowTakedowns(orders)
	return b.SaveTakedowns()
}

// replaceTakedowns puts the orders in the state, and reports whether they are later than those there. The store
// withholds their chunks first, since a cache keeps whatever comes from a server that shows their serial.
func (b *Board) replaceTakedowns(orders trust.SignedTakedowns) bool {
	b.showing.Lock()
	defer b.showing.Unlock()
	if orders.Serial <= b.State().Takedowns.Serial {
		return false
	}
	b.noted = orders
	b.putInForce(b.withWarranted(orders))
	return true
}

// putInForce needs showing.
func (b *Board) putInForce(orders trust.SignedTakedowns) {
	b.store.Withhold(orders.Takedowns)
	b.update(func(s *State) bool {
		s.Takedowns = orders
		s.Patches = slices.DeleteFunc(slices.Clone(s.Patches), func(p trust.SignedPatch) bool { return orders.CoversPatch(p.Version) })
		return true
	})
}

// SaveTakedowns saves the orders, and has the store follow them.
func (b *Board) SaveTakedowns() error {
	b.withdrawing.Lock()
	defer b.withdrawing.Unlock()
	orders := b.State().Takedowns
	if orders.Serial == b.withdrawn.Serial && len(orders.Orders) == len(b.withdrawn.Orders) {
		return nil
	}
	if err := errors.Join(b.store.SetMeta(takedownsKey, orders.Note), b.store.Withdraw(orders.Orders)); err != nil {
		return err
	}
	b.withdrawn = orders.Takedowns
	return nil
}

// keepTakedownsSaved saves each new note, even while an earlier one is being erased, until ctx ends.
func (b *Board) keepTakedownsSaved(ctx context.Context) {
	for ctx.Err() == nil {
		serial := b.State().Takedowns.Serial
		_ = b.SaveTakedowns() // Erase tries again, and reports it
		_, _ = b.Wait(ctx, func(s *State) bool { return s.Takedowns.Serial > serial })
	}
}

// FetchTakedowns posts a server's orders, with any key lists that they need.
func (b *Board) FetchTakedowns(ctx context.Context, source *wire.Client) error {
	note, err := source.Takedowns(ctx)
	if err != nil {
		return fmt.Errorf("takedowns: %w", err)
	}
	for {
		if err := b.PostTakedowns(note); !errors.Is(err, trust.ErrUnknownKey) {
			return err
		}
		if err := b.FetchKeyLists(ctx, b.Chain().Seq()+1, source.KeyList); err != nil {
			return err
		}
	}
}

// CatchUpTakedowns fetches the orders of a server that claims that serial, if the
// Board's are older. It must come before any root from that server is posted.
func (b *Board) CatchUpTakedowns(ctx context.Context, serial uint64, source *wire.Client) error {
	if serial <= b.State().Takedowns.Serial {
		return nil
	}
	err := b.FetchTakedowns(ctx, source)
	if errors.Is(err, trust.ErrRetiredKey) {
		return nil // the source lags a rotation
	}
	return err
}

type takedownHooks struct{ ordered, erased func() }

// OnTakedown has the Board call ordered when new orders come into force, and erased once it has erased what they name.
// A server then drops whatever of that it has in memory, or on its way to a client. ordered must wait for no disk.
func (b *Board) OnTakedown(ordered, erased func()) {
	b.onTakedown.Store(&takedownHooks{ordered, erased})
}

// Erase takes the bytes that the orders name off the disk, and then raises
// [State.Erased]. sweepPatches purges the patches that they cover.
func (b *Board) Erase(ctx context.Context, sweepPatches func() error) error {
	serial := b.State().Takedowns.Serial
	if serial == 0 {
		return nil
	}
	if err := errors.Join(b.SaveTakedowns(), b.stopOlderTransfers(ctx), sweepPatches(), b.store.Erase(ctx)); err != nil {
		return fmt.Errorf("erase what was taken down: %w", err)
	}
	if hooks := b.onTakedown.Load(); hooks != nil && serial > b.State().Erased {
		hooks.erased()
	}
	b.update(func(s *State) bool {
		raised := serial > s.Erased
		s.Erased = max(s.Erased, serial)
		return raised
	})
	return nil
}

// Enforce calls Erase for each new note, and now and then after that, until ctx ends.
// It reports each outcome.
func (b *Board) Enforce(ctx context.Context, sweepPatches func() error, report func(error)) {
	if _, err := b.Wait(ctx, func(s *State) bool { return s.Takedowns.Serial > 0 }); err != nil {
		return
	}
	for ctx.Err() == nil {
		serial := b.State().Takedowns.Serial
		report(b.Erase(ctx, sweepPatches))
		waiting, cancel := context.WithTimeout(ctx, enforceEvery)
		_, _ = b.Wait(waiting, func(s *State) bool { return s.Takedowns.Serial > serial })
		cancel()
	}
}

// Erasure returns what a check-in says of takedowns: [State.Erased], and the hash of that note if it is still the latest.
func (s *State) Erasure() (serial uint64, note object.ID) {
	if s.Erased > 0 && s.Erased == s.Takedowns.Serial {
		note = object.Sum(s.Takedowns.Note)
	}
	return s.Erased, note
}
