package origin

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A mirror may have a well-signed takedown order, or a lift, that this node lacks. Then the
// node is behind, the origin has lost data, or the online key was stolen. The node doesn't take
// the order, or a thief could erase the origin's own copies. It keeps the note as evidence, until
// its own orders include all that the note has, or are signed under a later key.

// peerOrdersKey holds that note in the store's metadata.
const peerOrdersKey = "shown-takedowns"

var errLostOrders = errors.New("a mirror has a takedown order or lift that this origin node lacks, so it takes no changes " +
	"and, if it is an order, gives no files; unless another node has it, the origin has lost data: " +
	"run slipway recover or, if no admin gave that order, slipway rotate")

// loadPeerOrders restores what an earlier run was shown.
func (r *replica) loadPeerOrders() {
	note, _ := r.store.Meta(peerOrdersKey) // the store is open
	if theirs, err := trust.ParseTakedowns(note); err == nil {
		r.peerOrders.Store(&theirs)
	}
}

// savePeerOrders keeps a note that has what this node lacks, if it is the latest such.
func (r *replica) savePeerOrders(theirs trust.SignedTakedowns) {
	r.savingPeerOrders.Lock()
	defer r.savingPeerOrders.Unlock()
	if kept := r.peerOrders.Load(); len(r.ordersLacking(kept)) > 0 && kept.Serial >= theirs.Serial {
		return
	}
	r.peerOrders.Store(&theirs)
	if err := r.store.SetMeta(peerOrdersKey, theirs.Note); err != nil {
		r.log.Warn("can't record a mirror's takedown orders", "error", err)
	}
}

// ordersLacking returns the orders of a note that this node doesn't have, or has not lifted.
// Serials can't tell, since an origin that has lost an order uses its serial again.
func (r *replica) ordersLacking(theirs *trust.SignedTakedowns) []trust.Order {
	held := r.board.State().Takedowns
	if theirs == nil || held.Serial>>32 > theirs.Serial>>32 { // see [trust.TakedownSerial]
		return nil
	}
	var lacking []trust.Order
	for i, order := range theirs.Orders {
		if i >= len(held.Orders) || held.Orders[i].File != order.File || (order.Lifted && !held.Orders[i].Lifted) || (order.Restored() && !held.Orders[i].Restored()) {
			lacking = append(lacking, order)
		}
	}
	return lacking
}

// checkOrdersNotLost fails while the node lacks any order or lift that a mirror has shown it.
func (r *replica) checkOrdersNotLost() error {
	if len(r.ordersLacking(r.peerOrders.Load())) > 0 {
		return errLostOrders
	}
	return nil
}

// checkNoFileExposed fails while such an order is in force against a file that the node would give.
func (r *replica) checkNoFileExposed() error {
	held := r.board.State().Takedowns
	exposed := func(o trust.Order) bool { return !o.Lifted && held.Check(o.File) == nil }
	if slices.ContainsFunc(r.ordersLacking(r.peerOrders.Load()), exposed) {
		return errLostOrders
	}
	return nil
}

// readOrders verifies a server's orders, with any later key lists that they need.
func readOrders(ctx context.Context, server *wire.Client, chain *trust.Chain) (trust.SignedTakedowns, error) {
	note, err := server.Takedowns(ctx)
	for err == nil {
		orders, refusal := chain.OpenTakedowns(note)
		if !errors.Is(refusal, trust.ErrUnknownKey) {
			return orders, refusal
		}
		var list []byte
		if list, err = server.KeyList(ctx, chain.Seq()+1); err == nil {
			chain, err = chain.Extend(list)
		}
	}
	return trust.SignedTakedowns{}, err
}
