package serve

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/takedown"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

func (s *Server) takedowns(w *reply, r *http.Request, _ string) error {
	note := s.Board.State().Takedowns.Note
	if note == nil {
		return refusal{http.StatusNotFound, "this server knows of no takedown"}
	}
	return s.sendText(w, r, plainText, note)
}

// mentionTakedowns tells every client of the orders, since one with a file in its
// own cache would never ask for the bytes.
func (s *Server) mentionTakedowns(h http.Header) { s.setSerial(h, wire.HeaderTakedowns) }

// setSerial puts the serial of the orders, if there are any, in a header.
func (s *Server) setSerial(h http.Header, name string) {
	if serial := s.Board.State().Takedowns.Serial; serial > 0 && s.silenced() == nil {
		h.Set(name, strconv.FormatUint(serial, 10))
	}
}

// checkTakedown returns the order in place of the outcome of opening a file, if
// one is in force or has erased it.
func (s *Server) checkTakedown(ctx context.Context, root trust.SignedRoot, path string, file manifest.Entry, outcome error) error {
	orders := s.Board.State().Takedowns
	if err := orders.Check(file.Sum); err != nil {
		return err
	}
	if errors.Is(outcome, fail.ErrNotFound) {
		return orders.Explain(file.Sum, s.tree(root).OwnStamp(ctx, path, file), outcome)
	}
	if _, lifted := orders.Latest(file.Sum); lifted && !s.isBack(file) {
		return orders.Explain(file.Sum, s.tree(root).OwnStamp(ctx, path, file), outcome)
	}
	return outcome
}

// isBack reports whether an erased file may be served again. The store may have only
// part of it, so that a reply would break off, or have it only for a stage or an upload.
func (s *Server) isBack(file manifest.Entry) bool {
	ref, hasContent := file.Ref()
	return !hasContent || ((!ref.Node || s.Store.Sealed(ref.ID)) && !s.isPrivate(ref.ID))
}

// bans is the objects that the orders of one serial name, while in force.
type bans struct {
	serial uint64
	orders map[object.ID]trust.Order
}

// orderAgainst returns any order in force that names an object.
func (s *Server) orderAgainst(id object.ID) (trust.Order, bool) {
	takedowns := s.Board.State().Takedowns
	current := s.bans.Load()
	if current == nil || current.serial != takedowns.Serial {
		current = &bans{takedowns.Serial, takedown.ByObject(takedowns.Orders)}
		s.bans.Store(current)
	}
	order, named := current.orders[id]
	return order, named && !order.Lifted
}

// withholds reports whether an object is as if absent though no order names it, as an order names no chunks.
func (s *Server) withholds(id object.ID) bool { return s.public == nil && s.Store.MayBeWithdrawn(id) }

// checkObject says why an object may not be given to whoever asks by hash. One that an order names is
// as if absent, unless another file needs it. Origin nodes give each other everything.
func (s *Server) checkObject(id object.ID) error {
	order, banned := s.orderAgainst(id)
	if !banned && s.withholds(id) {
		return errNoSuchObject
	}
	if !banned || s.public != nil {
		return nil
	}
	// An earlier release's order names no object if the file is a part of another.
	isPart := len(order.Objects) == 0 || s.Store.Contained(order.File)
	if isPart && s.Store.Needed(id) && !s.withholds(id) {
		return nil
	}
	return order.Err()
}

func (s *Server) isPrivate(id object.ID) bool { return s.IsPublic != nil && !s.IsPublic(id) }

// beginObject is checkObject for a response that is about to send the object.
func (s *Server) beginObject(w *reply, id object.ID) error {
	if s.isPrivate(id) {
		return errNoSuchObject
	}
	w.sendWhile(func() bool { return s.checkObject(id) == nil })
	return s.checkObject(id)
}

// withholdTakenDown cuts off the responses that a new order forbids, and empties the caches. It waits for no disk.
func (s *Server) withholdTakenDown() {
	s.port.CutForbidden()
	s.cache.clear()
	go s.copies.Clear()
}

// forgetTakenDown is withholdTakenDown, but waits until the plain copies have left the disk.
func (s *Server) forgetTakenDown() {
	s.port.CutForbidden()
	s.cache.clear()
	s.copies.Clear()
}
