package store

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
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

// withdrawals returns those in force.
func (t *entryTable) withdrawals() takedown.Set {
	if w := t.withdrawn.Load(); w != nil {
		return *w
	}
	return nil
}

// Withdrawn reports whether a reference is that of an entry which has been taken down.
func (t *entryTable) Withdrawn(ref manifest.Ref) bool { return t.withdrawals().Covers(ref) }

// Withhold hides the orders' chunks from readers, with no write to the disk.
func (er *eraser) Withhold(t trust.Takedowns) {
	er.withholder.withhold(t.Serial, takedown.Of(t.Orders))
}

// Withdraw durably takes the orders' files out of every tree. Their bytes stay in the
// packs until [Store.Erase].
//
// The orders replace those given before. If one has gone, writers wait for a recount, and the
// versions that list its file are [Store.Incomplete] until that has been put again.
func (er *eraser) Withdraw(orders []trust.Order) error {
	next := takedown.Of(orders)
	er.withholder.withhold(0, maps.Clone(next)) // unless Withhold has been given these, or later ones
	er.withdrawing.Lock()
	defer er.withdrawing.Unlock()
	for file, was := range er.entries.withdrawals() {
		if was.Through == takedown.None && next[file].Restored {
			next[file] = was
		}
	}
	return er.replaceWithdrawals(next)
}

// HoldsAll reports whether the store has a node and all beneath it, even while a recount has taken the seals away.
func (er *eraser) HoldsAll(node manifest.Ref) bool {
	return er.entries.Sealed(node.ID) || er.checkHolds([]manifest.Ref{node}) == nil
}

// checkHolds fails unless the store has some objects, and all beneath them.
func (er *eraser) checkHolds(roots []manifest.Ref) error {
	var lacks error
	_, err := er.reader.walk(context.Background(), roots, func(c child) bool {
		if !readable(c.Entry) {
			lacks = &MissingError{[]object.ID{c.ID}}
		}
		return lacks == nil
	})
	return cmp.Or(err, lacks)
}

// replaceWithdrawals does so only if the store has what is needed. It needs the lock withdrawing.
func (er *eraser) replaceWithdrawals(next takedown.Set, needed ...manifest.Ref) error {
	if maps.EqualFunc(er.entries.withdrawals(), next, takedown.File.Equal) {
		return nil
	}
	restores := next.Restores(er.entries.withdrawals())
	gate := er.gate.changes.RLocker()
	if restores {
		gate = &er.gate.changes
	}
	gate.Lock()
	defer gate.Unlock()
	if err := er.gate.usable(); err != nil {
		return err
	}
	if err := er.checkHolds(needed); err != nil { // only now, since an erasure heeds no lease
		return err
	}
	if err := er.saveWithdrawals(next); err != nil {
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

func (er *eraser) saveWithdrawals(next takedown.Set) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return er.space.writeCatalog(er.catalog.Set, withdrawalsKey, encoded)
}

// setWithdrawals puts a set into force, and notes the work that it brings. The caller holds mu.
func (er *eraser) setWithdrawals(next takedown.Set) {
	previous := er.entries.withdrawals()
	if next.Restores(previous) {
		er.entries.noteUndercount()
		clear(er.entries.spares.lost.Covered) // those nodes may need more than they counted
	}
	for file, w := range next {
		was, known := previous[file]
		if !known || (w.Through != was.Through && w.Through != takedown.None) || (was.Lifted && !w.Lifted) {
			er.entries.overcounted[file]++
		}
	}
	er.enforce(next)
}

// enforce has all later seals and reads go by a set. The caller holds mu.
func (er *eraser) enforce(next takedown.Set) {
	er.reader.forgetBases(next) // first, so that whoever sees the new set compares under it
	er.entries.withdrawn.Store(&next)
	er.entries.remnants.invalidate()
}

func (er *eraser) savedWithdrawals() (saved takedown.Set, err error) {
	if encoded := er.catalog.Get(withdrawalsKey); encoded != nil {
		err = json.Unmarshal(encoded, &saved)
	} else if er.catalog.Get(oldWithdrawalsKey) != nil {
		var orders trust.SignedTakedowns
		orders, err = trust.ParseTakedowns(er.catalog.Get(oldOrdersKey))
		saved = takedown.Of(orders.Orders)
	}
	return saved, wrapStep("read the catalog's takedowns", err)
}
