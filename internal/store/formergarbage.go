package store

import (
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// formerGarbage is what no tree needed before a recount cleared the counts. Any of it may be a piece of a
// withdrawn file, so it stays withheld until a tree is seen to need it. It is under [entryTable.mu].
type formerGarbage struct {
	ids map[object.ID]bool
	// overflowed says that there were over maxSpared, so any uncounted object may be one.
	overflowed bool
	// clearing says that the counts are being taken away, though the trees are still listed as counted.
	clearing bool
}

// wasGarbage reports whether an unreferenced object was unneeded when the counts were last trusted. The caller holds mu.
func (t *entryTable) wasGarbage(item index.Item) bool {
	switch {
	case t.wasUnneeded.overflowed || t.wasUnneeded.ids[item.ID]:
		return true
	case !t.miscounted || t.wasUnneeded.clearing || t.gate.rebuilding.Load() || len(t.unrecounted) > 0:
		return false
	}
	// A recount is due, and the old counts stand until it begins.
	return len(t.uncountedLocked()) == 0 || (t.spares.current && !t.isSpared(item))
}

// rememberGarbage precedes the clearing of the counts. The caller holds the gate exclusively.
func (t *entryTable) rememberGarbage() error {
	if !t.withdrawals().InForce() {
		return nil
	}
	garbage := formerGarbage{ids: map[object.ID]bool{}, clearing: true}
	err := t.index.Each(func(item index.Item) error {
		hidden := t.keepsPrivate && item.Private
		if item.Refs > 0 || hidden || garbage.overflowed {
			return nil
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.wasGarbage(item) {
			garbage.ids[item.ID] = true
			garbage.overflowed = len(garbage.ids) > maxSpared
		}
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wasUnneeded = garbage
	return err
}
