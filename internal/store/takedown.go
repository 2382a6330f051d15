package store

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// An entry that has been taken down refers to nothing. So no seal, transfer or
// check asks for its content, and the counts tell what other files still need.
//
// Any sealed node may have such an entry, even one that no version holds. uncount.go takes away
// the counts that those gave, and erase.go removes the bytes.

const (
	// withdrawalsKey is the catalog's key for the withdrawals, as JSON.
	withdrawalsKey = "withdrawn-files"
	// Release 0.4.0 listed objects, not files, under oldWithdrawalsKey. The orders
	// that it drew them from are under oldOrdersKey.
	oldWithdrawalsKey = "withdrawals"
	oldOrdersKey      = metaPrefix + "bulletin/takedowns"
)

// withdrawals are by the file's SHA-256. A map is never changed once it is in use.
type withdrawals map[object.ID]withdrawal

type withdrawal struct {
	// Through is the last stamp whose entries have lost their content.
	Through int64
	// Lifted says that the file may be published again.
	Lifted bool
	// Lists are the chunk lists that its entries are known to point to.
	Lists []object.ID `json:",omitempty"`
}

func withdrawalsOf(orders []trust.Order) withdrawals {
	all := withdrawals{}
	for _, order := range orders {
		if len(order.Objects) == 0 {
			continue // from an earlier release, whose servers need the file until the origin replaces the order
		}
		w := all[order.File]
		w.Through = max(w.Through, order.Stamp)
		w.Lifted = order.Lifted
		for _, id := range order.Objects {
			if id != order.File && !slices.Contains(w.Lists, id) {
				w.Lists = append(w.Lists, id)
			}
		}
		all[order.File] = w
	}
	return all
}

func (w withdrawal) equal(other withdrawal) bool {
	return w.Through == other.Through && w.Lifted == other.Lifted && slices.Equal(w.Lists, other.Lists)
}

// inForce reports whether any order has not been lifted.
func (w withdrawals) inForce() bool {
	for _, one := range w {
		if !one.Lifted {
			return true
		}
	}
	return false
}

// withdrawals returns those in force.
func (s *Store) withdrawals() withdrawals {
	if w := s.withdrawn.Load(); w != nil {
		return *w
	}
	return nil
}

// Withdrawn reports whether a reference is that of an entry which has been taken down.
func (s *Store) Withdrawn(ref manifest.Ref) bool { return s.withdrawals().covers(ref) }

// WithdrawnBy returns what [Store.Withdrawn] will say once [Store.Withdraw] has been given the orders.
func WithdrawnBy(orders []trust.Order) func(manifest.Ref) bool { return withdrawalsOf(orders).covers }

func (w withdrawals) covers(ref manifest.Ref) bool {
	one, found := w[ref.File]
	return found && ref.Stamp <= one.Through
}

// NodesLessWithdrawn is Nodes for a walk of what the store should hold. It leaves
// out the entries that have been taken down.
func (s *Store) NodesLessWithdrawn() manifest.Loader { return lessWithdrawn{s} }

type lessWithdrawn struct{ store *Store }

func (l lessWithdrawn) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	withdrawn := func(e manifest.Entry) bool {
		ref, ok := e.Ref()
		return ok && l.store.Withdrawn(ref)
	}
	node, err := l.store.nodes.Load(ctx, id)
	if err != nil || !slices.ContainsFunc(node.Entries, withdrawn) {
		return node, err
	}
	return &manifest.Node{Entries: slices.DeleteFunc(slices.Clone(node.Entries), withdrawn)}, nil
}

// Withdraw durably takes the orders' files out of every tree. Their bytes stay in the
// packs until [Store.Erase].
//
// The orders replace those given before. If one has gone, writers wait for a recount, and the
// versions that list its file are [Store.Incomplete] until that has been put again.
func (s *Store) Withdraw(orders []trust.Order) error {
	next := withdrawalsOf(orders)
	s.withhold(next)
	if maps.EqualFunc(s.withdrawals(), next, withdrawal.equal) {
		return nil
	}
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	s.withdrawing.Lock()
	defer s.withdrawing.Unlock()
	restores := next.restores(s.withdrawals())
	gate := s.gate.RLocker()
	if restores {
		gate = &s.gate
	}
	gate.Lock()
	defer gate.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	if err := s.writeCatalog(s.catalog.Set, withdrawalsKey, encoded); err != nil {
		return err
	}
	s.mu.Lock()
	s.setWithdrawals(next)
	s.mu.Unlock()
	defer s.wakeMaintenance()
	if restores {
		return s.recountIfNeeded(context.Background())
	}
	return nil
}

// withhold hides the orders' files from readers, whether or not the disk takes the orders.
func (s *Store) withhold(orders withdrawals) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remnants.orders = orders
	s.remnants.invalidate()
}

// restores reports whether any entry that was withdrawn before needs its content again.
func (w withdrawals) restores(before withdrawals) bool {
	for file, was := range before {
		if now, kept := w[file]; !kept || now.Through < was.Through {
			return true
		}
	}
	return false
}

// setWithdrawals puts a set into force, and notes the work that it brings. The caller holds mu.
func (s *Store) setWithdrawals(next withdrawals) {
	previous := s.withdrawals()
	if next.restores(previous) {
		s.noteUndercount()
		clear(s.spares.lost.Covered) // those nodes may need more than they counted
	}
	for file, w := range next {
		was, known := previous[file]
		if !known || w.Through != was.Through || (was.Lifted && !w.Lifted) {
			s.overcounted[file]++
		}
	}
	s.forgetBases(next) // first, so that whoever sees the new set compares under it
	s.withdrawn.Store(&next)
	s.remnants.invalidate()
}

func (s *Store) savedWithdrawals() (saved withdrawals, err error) {
	if encoded := s.catalog.Get(withdrawalsKey); encoded != nil {
		err = json.Unmarshal(encoded, &saved)
	} else if s.catalog.Get(oldWithdrawalsKey) != nil {
		var orders trust.SignedTakedowns
		orders, err = trust.ParseTakedowns(s.catalog.Get(oldOrdersKey))
		saved = withdrawalsOf(orders.Orders)
	}
	return saved, wrapStep("read the catalog's takedowns", err)
}
