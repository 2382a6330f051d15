package state

import (
	"crypto/ed25519"
	"encoding/hex"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A rotation or a recovery may miss a takedown, a revocation or a pattern, whose only copy is then in a checkpoint of a retired key.
// If it has a [checkpoint.Warrant], it comes into force whenever that turns up. The warrant is kept for good, so that
// an order comes back only once, and stays lifted.

var errNoRoomForWarrants = fail.As(fail.ErrUsage, "the checkpoint has no room for more signatures")

// countersign keeps those of a caller's warrants that are for an order, a pattern, or for a key that it may revoke.
func (s *State) countersign(by credential.Identity, warrants []checkpoint.Warrant) error {
	if _, err := s.Authorize(by, control.MayGrantMirrors); err != nil || !s.AtVersion8() {
		return err
	}
	if !s.hasRoomFor(anyWarrant) {
		return errNoRoomForWarrants
	}
	isAdmin := by.Role == credential.Admin
	allowed, crowdedOut := map[object.ID]bool{}, map[object.ID]bool{}
	for _, order := range s.takedowns.Orders {
		allowed[checkpoint.OrderSubject(order)] = isAdmin
	}
	for _, i := range s.checkpoint.Immutable() {
		allowed[checkpoint.PatternSubject(i.Pattern)] = isAdmin
	}
	for _, g := range s.allGrants() {
		subject := checkpoint.RevocationSubject(g.Key)
		allowed[subject] = isAdmin || roleOf(g) == credential.Mirror
		if g.TTL != 0 && !s.hasRoomFor(briefWarrant) {
			crowdedOut[subject] = true
		}
	}
	var err error
	key, _ := hex.DecodeString(by.Key) // or nothing is by it
	for _, w := range warrants {
		_, known := s.checkpoint.Warrant(w.Subject)
		if crowdedOut[w.Subject] {
			err = errNoRoomForWarrants
		} else if allowed[w.Subject] && (isAdmin || !known) && w.IsBy(key) {
			w.Order = nil
			s.noteWarrant(&w)
		}
	}
	return err
}

func (s *State) noteWarrant(w *checkpoint.Warrant) {
	if w == nil {
		return
	}
	noted := *w
	if !s.AtVersion9() {
		noted.Order = nil
	}
	s.unsigned.warrants = append(s.unsigned.warrants, noted)
}

// Unsigned returns the IDs of the confirmed orders in force that have no warrant.
func (s *State) Unsigned() (ids []uint64) {
	for _, order := range s.takedowns.Orders {
		if _, signed := s.checkpoint.Warrant(checkpoint.OrderSubject(order)); !signed && !order.Lifted && !order.Unconfirmed() {
			ids = append(ids, order.ID)
		}
	}
	return ids
}

// Supersedes reports whether a checkpoint is of a retired key, and may have what this history lacks.
func (s *State) Supersedes(p checkpoint.Position) bool {
	return s.AtVersion8() && checkpoint.Compare(s.checkpoint, p) == checkpoint.Superseded
}

// WarrantedCommands returns those that take into force what such a checkpoint has warrants for.
// A takedown among them has the order as it was given, and needs the search of any other.
func (s *State) WarrantedCommands(found *checkpoint.Checkpoint, admin ed25519.PublicKey) (commands []Command) {
	if !s.Supersedes(found.Position()) {
		return nil
	}
	by := credential.Identity{Role: credential.Admin, Name: recoverer}
	contents, _ := found.Contents()          // or it has none
	revoked := map[checkpoint.KeyHash]bool{} // a warrant is stored first, so its revocation may have failed
	for _, g := range contents.Grants {
		revoked[g.Key] = g.State == checkpoint.Revoked
	}
	for _, g := range s.allGrants() {
		w, has := found.Warrant(checkpoint.RevocationSubject(g.Key))
		if has && revoked[g.Key] && g.State != checkpoint.Revoked && (w.IsBy(admin) || roleOf(g) == credential.Mirror && s.isByRegistrar(w)) {
			commands = append(commands, Command{By: by, LateGrant: &LateGrant{fromCheckpoint(g), checkpoint.Revoked, &w}})
		}
		delete(revoked, g.Key)
	}
	for _, g := range contents.Grants { // a key that the origin never knew may have staged what an old node gives back
		w, has := found.Warrant(checkpoint.RevocationSubject(g.Key))
		if _, known := s.checkpoint.Warrant(w.Subject); has && !known && revoked[g.Key] && roleOf(g) == credential.Publisher && w.IsBy(admin) {
			commands = append(commands, Command{By: by, LateGrant: &LateGrant{fromCheckpoint(g), checkpoint.Revoked, &w}})
		}
	}
	for order, w := range found.OrdersUnknownTo(s.checkpoint) {
		if !w.IsBy(admin) {
			continue
		}
		w.Order = &order
		if checkpoint.Settles(s.takedowns.Takedowns, order) {
			commands = append(commands, Command{By: by, Settled: &w})
			continue
		}
		takedown := Takedown{Order: order, Warrant: &w}
		if own, _ := s.takedowns.Latest(order.File); own.Unconfirmed() {
			takedown.Replaces = own.ID
		}
		commands = append(commands, Command{By: by, Takedown: &takedown})
	}
	return commands
}

// A LatePattern is an immutable pattern of such a checkpoint. It needs the review of any other.
type LatePattern struct {
	Pattern string
	// Settle keeps its warrant, once it has been declared.
	Settle Command
}

// WarrantedPatterns returns those of such a checkpoint that the admin has signed, and whose warrants this history lacks.
// A pattern is for good, so a retired key's word is never enough.
func (s *State) WarrantedPatterns(found *checkpoint.Checkpoint, admin ed25519.PublicKey) (patterns []LatePattern) {
	if !s.Supersedes(found.Position()) {
		return nil
	}
	for _, i := range found.Immutable() {
		w, has := found.Warrant(checkpoint.PatternSubject(i.Pattern))
		if _, known := s.checkpoint.Warrant(w.Subject); has && !known && w.IsBy(admin) {
			by := credential.Identity{Role: credential.Admin, Name: recoverer}
			patterns = append(patterns, LatePattern{i.Pattern, Command{By: by, Settled: &w}})
		}
	}
	return patterns
}

// isByRegistrar reports whether a registrar that hasn't been revoked has signed a warrant.
func (s *State) isByRegistrar(w checkpoint.Warrant) bool {
	key := hex.EncodeToString(w.Signer)
	g, known := s.findGrant(key)
	if !known {
		g.Grant, known = s.findSuspended(key)
	}
	return known && g.Role == credential.Registrar && !g.Revoked && w.IsBy(w.Signer)
}
