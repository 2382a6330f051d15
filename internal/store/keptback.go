package store

import (
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// keptBackPrefix and a batch's hash are the catalog's key for a batch of short IDs.
const keptBackPrefix = "kept-back/"

// While a store recounts, or has quarantined its packs, the counts can't show that only an expired file needs a piece
// of a withdrawn one. The store is then blind: it gives a possible piece only if a retained tree is seen to need it.
// If any chunk may be a piece, that would stop most reads by hash. So a recount first lists what the old counts
// withhold, and that list serves instead for as long as the refs and the orders stay the same.

// keptBack is that list. It lasts until all counts are back, even across a restart. It is under [entryTable.mu].
type keptBack struct {
	ids     shortIDs // if they are all there, also [entryTable.situation]
	unsaved bool     // the catalog has other IDs

	// situation is cached, as of those counters.
	situation object.ID
	asOf      expiryCounters
}

// situation is a digest of the refs and the orders. It needs mu.
func (t *entryTable) situation() object.ID {
	var facts []byte
	for _, ref := range t.refs.All() {
		facts = append(facts, ref.Tree[:]...)
	}
	return object.Sum(append(facts, t.remnants.orders.Digest()...))
}

// isBlind reports whether the counts are in doubt, and no list makes up for them. It needs mu.
func (t *entryTable) isBlind() bool {
	if !t.isCounting() && len(t.unrecounted) == 0 && len(t.uncountedLocked()) == 0 {
		return false
	}
	kept := &t.keptBack
	if len(kept.ids) == 0 {
		return true
	}
	now := expiryCounters{endedRefs: t.refs.Endings(), remnantChanges: t.remnants.changes}
	if kept.situation.IsZero() || kept.asOf != now {
		kept.situation, kept.asOf = t.situation(), now
	}
	return !kept.ids.has(kept.situation)
}

// isCounting reports whether the counts are being made from nothing. It may be called without mu.
func (t *entryTable) isCounting() bool { return t.recounting.Load() || t.gate.rebuilding.Load() }

// isKeptBack needs mu.
func (wh *withholder) isKeptBack(item index.Item) bool {
	t := wh.entries
	if t.isCounting() {
		return t.keptBack.ids.has(item.ID) || (wh.isPossiblePiece(item.ID) && t.isBlind())
	}
	if item.Refs > 0 || t.spares.ids[item.ID] {
		return false
	}
	return t.keptBack.ids.has(item.ID) || (wh.isPossiblePiece(item.ID) && !t.isUnneeded(item) && t.isBlind())
}

// withholdsBlindly reports whether the store may be keeping a piece only because it is blind.
func (wh *withholder) withholdsBlindly() bool {
	wh.entries.mu.Lock()
	blind, missesAList := wh.entries.remnants.orders.InForce() && wh.entries.isBlind(), wh.missesAList()
	wh.entries.mu.Unlock()
	return blind && (missesAList || slices.ContainsFunc(wh.expired.reached(wh.currentRemnants), wh.isExpiredPiece))
}

// isPossiblePiece needs mu, and an order in force.
func (wh *withholder) isPossiblePiece(id object.ID) bool {
	return wh.pieces.has(id) || wh.missesAList()
}

// missesAList reports whether any chunk may be a piece. It needs mu.
func (wh *withholder) missesAList() bool { return wh.pieces.has(unknownPieces) || wh.awaitsSuspects() }

// keepBack precedes the clearing of the counts. The caller holds the gate exclusively.
func (wh *withholder) keepBack() (err error) {
	var kept keptBack
	if wh.entries.withdrawals().InForce() {
		kept.ids, err = wh.listWithheld()
	}
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	kept.unsaved = wh.entries.keptBack.unsaved || !slices.Equal(kept.ids, wh.entries.keptBack.ids)
	wh.entries.keptBack = kept
	wh.entries.recounting.Store(true)
	wh.entries.suspectEveryPack()
	return err
}

// suspectEveryPack is for when the counts are about to be made again. Those that stay at zero may
// be an expired file's. It needs mu.
func (t *entryTable) suspectEveryPack() {
	if !t.pieces.has(unknownPieces) || !t.remnants.orders.InForce() {
		return
	}
	t.erasure.listMissed = true
	for _, p := range t.packs.all() {
		p.Suspect = true
		p.open.Store(false) // or later objects would be suspect too
	}
}

// listWithheld returns nothing if it can't list them all.
func (wh *withholder) listWithheld() (ids shortIDs, _ error) {
	wh.entries.mu.Lock()
	situation, blind := wh.entries.situation(), wh.entries.isBlind()
	wh.entries.mu.Unlock()
	if blind {
		return nil, nil
	}
	for _, id := range wh.expired.reached(wh.currentRemnants) {
		if wh.isExpiredPiece(id) {
			ids = append(ids, shortID(id))
		}
	}
	err := wh.index.Each(func(item index.Item) error {
		if len(ids) <= maxSpared && wh.mustKeepBack(item) {
			ids = append(ids, shortID(item.ID))
		}
		return nil
	})
	if err != nil || len(ids) > maxSpared {
		return nil, err
	}
	ids = append(ids, shortID(situation))
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (wh *withholder) mustKeepBack(item index.Item) bool {
	wh.entries.mu.Lock()
	defer wh.entries.mu.Unlock()
	if item.Refs > 0 { // which may be left over from a recount that was cut short
		return wh.entries.undercounted && wh.entries.keptBack.ids.has(item.ID)
	}
	isPrivate := wh.entries.keepsPrivate && item.Private
	return wh.isKeptBack(item) || (!isPrivate && wh.isLoosePiece(item))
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

// staysExpired reports whether an object that only expired trees count is known to no incomplete one, and can't be
// shown to be needed. It needs mu.
func (t *entryTable) staysExpired(id object.ID) bool {
	return !t.spares.ids[id] && !t.isCounting() && (t.keptBack.ids.has(id) || t.isBlind())
}
