package serve

import (
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// The objectGate says which objects may be given to whoever knows a hash: none that is private, or that only
// a file which has been taken down needs. It also tells clients which orders it obeys.
type objectGate struct {
	store Store
	board *bulletin.Board
	// These may be nil: see [Config.IsPublic], [Config.Silenced] and [Config.Withholds].
	isPublic               func(object.ID) bool
	whySilenced, whyClosed func() error
	forPeers               bool // which are given everything

	bans atomic.Pointer[bans]
}

// mentionTakedowns tells every client of the orders, since one with a file in its
// own cache would never ask for the bytes.
func (g *objectGate) mentionTakedowns(h http.Header) { g.setSerial(h, wire.HeaderTakedowns) }

// setSerial puts the serial of the orders, if there are any, in a header.
func (g *objectGate) setSerial(h http.Header, name string) {
	if serial := g.board.State().Takedowns.Serial; serial > 0 && g.silenced() == nil {
		h.Set(name, strconv.FormatUint(serial, 10))
	}
}

// bans is the objects that the orders of one serial name, while in force.
type bans struct {
	serial uint64
	orders map[object.ID]trust.Order
}

// orderAgainst returns any order in force that names an object.
func (g *objectGate) orderAgainst(id object.ID) (trust.Order, bool) {
	takedowns := g.board.State().Takedowns
	current := g.bans.Load()
	if current == nil || current.serial != takedowns.Serial {
		current = &bans{takedowns.Serial, takedown.ByObject(takedowns.Orders)}
		g.bans.Store(current)
	}
	order, named := current.orders[id]
	return order, named && !order.Lifted
}

// withholds reports whether an object is as if absent though no order names it, as an order names no chunks.
func (g *objectGate) withholds(id object.ID) bool { return !g.forPeers && g.store.MayBeWithdrawn(id) }

// checkObject says why an object may not be given to whoever asks by hash. One that an order names is
// as if absent, unless another file needs it. Origin nodes give each other everything.
func (g *objectGate) checkObject(id object.ID) error {
	order, banned := g.orderAgainst(id)
	if !banned && g.withholds(id) {
		return errNoSuchObject
	}
	if !banned || g.forPeers {
		return nil
	}
	// An earlier release's order names no object if the file is a part of another.
	isPart := len(order.Objects) == 0 || g.store.Contained(order.File)
	if isPart && g.store.Needed(id) && !g.withholds(id) {
		return nil
	}
	return order.Err()
}

func (g *objectGate) isPrivate(id object.ID) bool { return g.isPublic != nil && !g.isPublic(id) }

// beginObject is checkObject for a response that is about to send the object.
func (g *objectGate) beginObject(w *reply, id object.ID) error {
	if g.isPrivate(id) {
		return errNoSuchObject
	}
	w.sendWhile(func() bool { return g.checkObject(id) == nil })
	return g.checkObject(id)
}

func (g *objectGate) silenced() error {
	if g.whySilenced == nil {
		return nil
	}
	return g.whySilenced()
}

// closed says why no object or patch is given for now, or returns nil.
func (g *objectGate) closed() error {
	if g.whyClosed == nil {
		return nil
	}
	return g.whyClosed()
}
