package bulletin

import (
	"crypto/ed25519"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// KeepWarrantedOrders has the Board go on obeying the orders that the admin's key has signed, and that a rotation or
// a recovery has missed, until the origin has seen them. They follow the note's own in [State.Takedowns].
func (b *Board) KeepWarrantedOrders(admin ed25519.PublicKey) {
	b.showing.Lock()
	defer b.showing.Unlock()
	b.admin = admin
	b.putInForce(b.withWarranted(b.noted))
}

// dropSettledOrders follows a new checkpoint, which may show that the origin has seen some of those.
func (b *Board) dropSettledOrders() {
	b.showing.Lock()
	defer b.showing.Unlock()
	count := len(b.State().Takedowns.Orders)
	if count == len(b.noted.Orders) {
		return
	}
	if orders := b.withWarranted(b.noted); len(orders.Orders) < count {
		b.putInForce(orders)
	}
}

// withWarranted adds those orders to a note's. It needs showing.
func (b *Board) withWarranted(note trust.SignedTakedowns) trust.SignedTakedowns {
	if b.admin == nil {
		return note
	}
	add := func(from, later *checkpoint.Checkpoint) {
		for order, warrant := range from.OrdersUnknownTo(later) {
			if !checkpoint.Settles(note.Takedowns, order) && warrant.IsBy(b.admin) {
				note.Orders = append(slices.Clip(note.Orders), order)
			}
		}
	}
	held := b.State()
	add(held.Checkpoint, nil)
	for _, displaced := range held.Displaced {
		add(displaced, held.Checkpoint)
	}
	return note
}
