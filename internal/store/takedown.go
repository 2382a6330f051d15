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
func (t *entryTable) withdrawals() withdrawals {
	if w := t.withdrawn.Load(); w != nil {
		return *w
	}
	return nil
}

// Withdrawn reports whether a reference is that of an entry which has been taken down.
func (t *entryTable) Withdrawn(ref manifest.Ref) bool { return t.withdrawals().covers(ref) }

// WithdrawnBy returns what [Store.Withdrawn] will say once [Store.Withdraw] has been given the orders.
func WithdrawnBy(orders []trust.Order) func(manifest.Ref) bool { return withdrawalsOf(orders).covers }

func (w withdrawals) covers(ref manifest.Ref) bool {
	one, found := w[ref.File]
	return found && ref.Stamp <= one.Through
}

// Withhold hides the orders' chunks from readers, with no write to the disk.
func (er *eraser) Withhold(t trust.Takedowns) {
	er.withholder.withhold(t.Serial, withdrawalsOf(t.Orders))
}

// Withdraw durably takes the orders' files out of every tree. Their bytes stay in the
// packs until [Store.Erase].
//
// The orders replace those given before. If one has gone, writers wait for a recount, and the
// versions that list its file are [Store.Incomplete] until that has been put again.
func (er *eraser) Withdraw(orders []trust.Order) error {
	next := withdrawalsOf(orders)
	er.withholder.withhold(0, next) // unless Withhold has been given these, or later ones
	if maps.EqualFunc(er.entries.withdrawals(), next, withdrawal.equal) {
		return nil
	}
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	er.withdrawing.Lock()
	defer er.withdrawing.Unlock()
	restores := next.restores(er.entries.withdrawals())
	gate := er.gate.changes.RLocker()
	if restores {
		gate = &er.gate.changes
	}
	gate.Lock()
	defer gate.Unlock()
	if err := er.gate.usable(); err != nil {
		return err
	}
	if err := er.space.writeCatalog(er.catalog.Set, withdrawalsKey, encoded); err != nil {
		return err
	}
	er.entries.mu.Lock()
	er.setWithdrawals(next)
	er.entries.mu.Unlock()
	defer er.gate.wakeMaintenance()
	if restores {
		return er.counter.recountIfNeeded(context.Background())
	}
	return nil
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
func (er *eraser) setWithdrawals(next withdrawals) {
	previous := er.entries.withdrawals()
	if next.restores(previous) {
		er.entries.noteUndercount()
		clear(er.entries.spares.lost.Covered) // those nodes may need more than they counted
	}
	for file, w := range next {
		was, known := previous[file]
		if !known || w.Through != was.Through || (was.Lifted && !w.Lifted) {
			er.entries.overcounted[file]++
		}
	}
	er.reader.forgetBases(next) // first, so that whoever sees the new set compares under it
	er.entries.withdrawn.Store(&next)
	er.entries.remnants.invalidate()
}

func (er *eraser) savedWithdrawals() (saved withdrawals, err error) {
	if encoded := er.catalog.Get(withdrawalsKey); encoded != nil {
		err = json.Unmarshal(encoded, &saved)
	} else if er.catalog.Get(oldWithdrawalsKey) != nil {
		var orders trust.SignedTakedowns
		orders, err = trust.ParseTakedowns(er.catalog.Get(oldOrdersKey))
		saved = withdrawalsOf(orders.Orders)
	}
	return saved, wrapStep("read the catalog's takedowns", err)
}
