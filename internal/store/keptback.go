package store

import (
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// keptBackPrefix and a batch's hash are the catalog's key for a batch of short IDs.
const keptBackPrefix = "kept-back/"

// keptBack is what was withheld as a possible piece of a withdrawn file when a recount began. The counts that showed it
// are gone, so it stays withheld until all are back, even across a restart. It is under [entryTable.mu].
type keptBack struct {
	ids shortIDs
	// overflowed says that there were over maxSpared, so any object that has yet to be counted may be one.
	overflowed bool
	unsaved    bool // the catalog has other IDs
}

// isKeptBack needs mu.
func (t *entryTable) isKeptBack(item index.Item) bool {
	if t.recounting.Load() {
		return t.keptBack.ids.has(item.ID) || (t.keptBack.overflowed && item.Refs == 0)
	}
	return t.keptBack.ids.has(item.ID) && item.Refs == 0 && !t.spares.ids[item.ID] // while a tree is incomplete
}

// keepBack precedes the clearing of the counts. The caller holds the gate exclusively.
func (wh *withholder) keepBack() (err error) {
	var kept keptBack
	if wh.entries.withdrawals().InForce() {
		kept, err = wh.listWithheld()
	}
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	kept.unsaved = wh.entries.keptBack.unsaved || !slices.Equal(kept.ids, wh.entries.keptBack.ids)
	wh.entries.keptBack = kept
	wh.entries.recounting.Store(true)
	return err
}

func (wh *withholder) listWithheld() (kept keptBack, _ error) {
	for _, id := range wh.expired.reached(wh.currentRemnants) {
		if wh.isExpiredPiece(id) {
			kept.ids = append(kept.ids, shortID(id))
		}
	}
	err := wh.index.Each(func(item index.Item) error {
		if !kept.overflowed && wh.mustKeepBack(item) {
			kept.ids = append(kept.ids, shortID(item.ID))
			kept.overflowed = len(kept.ids) > maxSpared
		}
		return nil
	})
	slices.Sort(kept.ids)
	kept.ids = slices.Compact(kept.ids)
	return kept, err
}

func (wh *withholder) mustKeepBack(item index.Item) bool {
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	if item.Refs > 0 { // which may be left over from a recount that was cut short
		return wh.entries.undercounted && wh.entries.keptBack.ids.has(item.ID)
	}
	isPrivate := wh.entries.keepsPrivate && item.Private
	return wh.entries.isKeptBack(item) || (!isPrivate && wh.isLoosePiece(item))
}

// reviewKeptBack follows an attempt to count every held tree.
func (rc *refCounter) reviewKeptBack() {
	rc.entries.mu.Lock()
	rc.entries.recounting.Store(false)
	if kept := &rc.entries.keptBack; rc.entries.isFullyCounted() {
		*kept = keptBack{unsaved: kept.unsaved || len(kept.ids) > 0}
	}
	rc.entries.mu.Unlock()
	_ = rc.saveKeptBack() // the next collection tries again
}

// saveKeptBack brings the catalog up to date. The collector must be kept out.
func (rc *refCounter) saveKeptBack() error {
	rc.entries.mu.Lock()
	kept := rc.entries.keptBack
	rc.entries.mu.Unlock()
	if !kept.unsaved {
		return nil
	}
	writer := rc.checkpoints.writer
	if len(kept.ids) == 0 {
		if err := writer.syncAll(); err != nil { // a power cut must not undo the repair, and leave no list
			return err
		}
	}
	if err := rc.space.withReserve(func() error { return replaceKeptBack(writer.catalog, kept.ids) }); err != nil {
		return err
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	rc.entries.keptBack.unsaved = false
	return nil
}

// replaceKeptBack adds before it deletes, so that a crash loses nothing that is in both lists.
func replaceKeptBack(catalog refs.Catalog, ids shortIDs) error {
	batches, stale := batchesOf(keptBackPrefix, ids), map[string][]byte{}
	for hash := range catalog.Under(keptBackPrefix) {
		if batches[keptBackPrefix+hash] == nil {
			stale[keptBackPrefix+hash] = nil
		}
	}
	for _, changes := range []map[string][]byte{batches, stale} {
		if len(changes) == 0 {
			continue
		}
		if err := catalog.SetAll(changes); err != nil {
			return err
		}
	}
	return nil
}

// staysExpired reports whether an object that only expired trees needed at the last recount is known to no incomplete one. It needs mu.
func (t *entryTable) staysExpired(id object.ID) bool {
	return t.keptBack.ids.has(id) && !t.spares.ids[id] && !t.recounting.Load()
}
