package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Takedown is an order as the leader drew it up, from the versions up to Head.
type Takedown struct {
	Order trust.Order  `json:"order"` // with no ID or stamp yet
	Path  control.Path `json:"path"`  // as the admin named it
	Head  uint64       `json:"head"`
	// Replaces is the ID of an order in force against the same file, which is lifted in the same step.
	Replaces uint64 `json:"replaces,omitempty"`
	// Late is only in the logs of releases before 0.9.0, for an order that had no warrant.
	Late *LateOrder `json:"late,omitempty"`
	// Warrant is that of another history's order, which this one gives again.
	Warrant *checkpoint.Warrant `json:"warrant,omitempty"`
}

// Takedowns returns the orders, signed under the current key.
func (s *State) Takedowns() trust.SignedTakedowns { return s.takedowns }

// TakedownsNote is Takedowns for passing on. A key that follows another signs a note even
// if there are no orders, since only a later note undoes what a stolen key has signed.
func (s *State) TakedownsNote() trust.SignedTakedowns {
	if s.takedowns.Serial > 0 || s.chain.Seq() <= 1 {
		return s.takedowns
	}
	none := trust.Takedowns{Repository: s.chain.Repository(), Serial: trust.TakedownSerial(s.chain.Seq(), 0)}
	signed, err := s.signer.SignTakedowns(none)
	if err != nil { // only for a name that no root could carry either
		return s.takedowns
	}
	return signed
}

func (s *State) takeDown(by credential.Identity, t Takedown) error {
	if err := s.addOrder(by, t); err != nil {
		return err
	}
	s.noteWarrant(t.Warrant)
	s.noteOrderedPath(t)
	if t.Late != nil {
		s.Late.Orders = append(s.Late.Orders, *t.Late)
	}
	return nil
}

func (s *State) addOrder(by credential.Identity, t Takedown) error {
	if _, err := s.Authorize(by, control.MayAdminister); err != nil {
		return err
	}
	latest, found := s.takedowns.Latest(t.Order.File)
	inForce := found && !latest.Lifted
	if t.Replaces == 0 && inForce {
		return nil
	}
	if t.Replaces != 0 && (!inForce || latest.ID != t.Replaces) {
		return nil // it has been lifted or replaced meanwhile
	}
	if t.Head != s.Head().Version {
		return ErrStale
	}
	t.Order.ID = uint64(len(s.takedowns.Orders)) + 1
	t.Order.Stamp = max(s.Head().Stamp, s.Staged.latestStamp())
	orders := slices.Concat(s.takedowns.Orders, []trust.Order{t.Order})
	if t.Replaces != 0 {
		orders[t.Replaces-1].Lifted = true
	}
	return s.signOrders(orders)
}

func (s *State) lift(by credential.Identity, id uint64) error {
	if _, err := s.Authorize(by, control.MayAdminister); err != nil {
		return err
	}
	if id > uint64(len(s.takedowns.Orders)) {
		return fail.As(fail.ErrNotFound, "there is no takedown %d", id)
	}
	orders := slices.Clone(s.takedowns.Orders)
	orders[id-1].Lifted = true
	return s.signOrders(orders)
}

// A Restoration says that a version has the bytes of a lifted order again.
type Restoration struct {
	Order   uint64 `json:"order"`
	Version uint64 `json:"version"` // the oldest that is relied on
}

// restoreFile tells the servers to fetch a file for its old entries. It needs [Version7].
func (s *State) restoreFile(r Restoration) error {
	orders := slices.Clone(s.takedowns.Orders)
	if r.Order == 0 || r.Order > uint64(len(orders)) {
		return ErrStale
	}
	latest, _ := s.takedowns.Latest(orders[r.Order-1].File)
	if _, retained := s.findRoot(r.Version); !retained || latest.ID != r.Order || !latest.Lifted {
		return ErrStale
	}
	orders[r.Order-1] = latest.AsRestored()
	return s.signOrders(orders)
}

// signOrders replaces the orders, or signs them again under a new key.
func (s *State) signOrders(orders []trust.Order) error {
	s.unsigned.takedowns = true
	if len(orders) == 0 {
		return nil
	}
	var changes uint32
	for _, order := range orders {
		changes++
		if order.Lifted {
			changes++
		}
		if order.Restored() && s.AtVersion7() {
			changes++
		}
	}
	serial := trust.TakedownSerial(s.chain.Seq(), changes)
	note := trust.Takedowns{Repository: s.chain.Repository(), Serial: serial, Orders: orders}
	if s.AtVersion9() {
		note = note.Fitted()
	}
	signed, err := s.signer.SignTakedowns(note)
	if err != nil {
		return fail.As(fail.ErrUsage, "%w", err)
	}
	s.takedowns = signed
	return nil
}
