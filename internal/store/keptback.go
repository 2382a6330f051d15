package store

import (
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// keptBack is what was withheld as a possible piece of a withdrawn file when a recount began. The counts
// that showed it are gone, so it stays withheld until all are back. It is under [entryTable.mu].
type keptBack struct {
	ids map[object.ID]bool
	// overflowed says that there were over maxSpared, so any object that has yet to be counted may be one.
	overflowed bool
}

// isKeptBack needs mu.
func (t *entryTable) isKeptBack(item index.Item) bool {
	kept := &t.keptBack
	if t.recounting.Load() {
		return kept.ids[item.ID] || (kept.overflowed && item.Refs == 0)
	}
	return kept.ids[item.ID] && item.Refs == 0 && !t.spares.ids[item.ID] // while a tree is incomplete
}

// keepBack precedes the clearing of the counts. The caller holds the gate exclusively.
func (wh *withholder) keepBack() (err error) {
	kept := keptBack{ids: map[object.ID]bool{}}
	if wh.entries.withdrawals().InForce() {
		for _, id := range wh.expired.reached(wh.currentRemnants) {
			if wh.isExpiredPiece(id) {
				kept.ids[id] = true
			}
		}
		err = wh.index.Each(func(item index.Item) error {
			if item.Refs > 0 || kept.overflowed || (wh.entries.keepsPrivate && item.Private) {
				return nil
			}
			wh.entries.mu.Lock()
			defer wh.entries.mu.Unlock()
			if wh.isLoosePiece(item) || wh.entries.isKeptBack(item) {
				kept.ids[item.ID] = true
				kept.overflowed = len(kept.ids) > maxSpared
			}
			return nil
		})
	}
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	wh.entries.keptBack = kept
	wh.entries.recounting.Store(true)
	return err
}

// reviewKeptBack follows an attempt to count every held tree.
func (t *entryTable) reviewKeptBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recounting.Store(false)
	if t.isFullyCounted() {
		t.keptBack = keptBack{}
	}
}
