package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// An expired version keeps its counts while a download, a lagging peer or a lease holds it. So a count above zero
// doesn't show that a retained file shares a piece of a withdrawn one.

// expiredObjects tells which pieces only expired trees count. It reads the nodes that the collector
// will free, but only when someone asks for a piece.
type expiredObjects struct {
	entries *entryTable
	reader  *objectReader
	pieces  *pieceSet
	index   *index.Index
	refs    *refs.List

	mu sync.Mutex // taken before [entryTable.mu]
	// parents has, for the pieces and nodes that a search reached, the expired nodes that point to each.
	// Answers check it against the counts, so one that is out of date withholds nothing that is needed.
	parents  map[object.ID][]object.ID
	remnants map[object.ID]bool
	asOf     expiryCounters
	// orphans had no reference at the first search. They stand for the garbage that was listed before a restart.
	orphans []object.ID
	scanned bool
}

// expiryCounters count the events after which a search may find more.
type expiryCounters struct{ endedRefs, collections, remnantChanges int }

// contains reports whether nothing counts a piece but expired trees and remnants.
func (e *expiredObjects) contains(piece object.ID, remnants func() map[object.ID]bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.refresh(remnants)
	return e.isExpired(piece)
}

// reached returns the objects that [expiredObjects.contains] may be true of.
func (e *expiredObjects) reached(remnants func() map[object.ID]bool) []object.ID {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.refresh(remnants)
	return slices.Collect(maps.Keys(e.parents))
}

func (e *expiredObjects) refresh(remnants func() map[object.ID]bool) {
	e.entries.mu.Lock()
	now := expiryCounters{e.refs.Endings(), e.entries.collections, e.entries.remnants.changes}
	e.entries.mu.Unlock()
	if e.parents == nil || e.asOf != now {
		e.remnants = remnants()
		e.search()
		e.asOf = now
	}
}

func (e *expiredObjects) search() {
	e.parents = map[object.ID][]object.ID{}
	read := map[object.ID]bool{}
	e.updateOrphans()
	// If the collector frees a node first, what was beneath that is among the next roots.
	for {
		roots, freed := e.roots()
		for _, root := range slices.AppendSeq(roots, maps.Keys(e.remnants)) {
			if _, reached := e.parents[root]; !reached {
				e.parents[root] = nil
			}
			e.descend(root, read)
		}
		if _, now := e.roots(); now == freed {
			return
		}
	}
}

// updateOrphans reads the whole index once, and from then on forgets those that have been freed.
func (e *expiredObjects) updateOrphans() {
	if e.scanned {
		e.orphans = slices.DeleteFunc(e.orphans, func(id object.ID) bool { return !e.entries.Holds(id) })
		return
	}
	e.orphans = nil
	err := e.index.Each(func(item index.Item) error {
		if item.Refs == 0 && (item.Sealed || e.pieces.has(item.ID)) {
			e.orphans = append(e.orphans, item.ID)
		}
		return nil
	})
	e.scanned = err == nil
}

// roots returns the trees whose refs have ended, the garbage, and how many nodes have been freed so far.
func (e *expiredObjects) roots() (ids []object.ID, freed int) {
	e.entries.mu.Lock()
	defer e.entries.mu.Unlock()
	ids = slices.Concat(e.refs.Ended(), e.entries.garbage, e.entries.deferred, e.orphans)
	ids = slices.AppendSeq(ids, maps.Keys(e.entries.shelved))
	return slices.AppendSeq(ids, maps.Keys(e.entries.released)), e.entries.freedNodes
}

// shelve keeps garbage among the roots when the collector takes it off its list. It needs mu.
func (t *entryTable) shelve(item index.Item) {
	if item.Sealed || (t.remnants.orders.InForce() && len(t.shelved) < maxSpared) {
		t.shelved[item.ID] = true
	}
}

// descend notes what an object points to, if it is an expired node.
func (e *expiredObjects) descend(id object.ID, read map[object.ID]bool) {
	if read[id] || !e.entries.Sealed(id) || !e.isExpired(id) {
		return
	}
	read[id] = true
	node, err := e.reader.storedNode(context.Background(), id)
	if err != nil {
		return // nothing tells what it counts
	}
	for _, c := range distinct(childrenOf(node, e.entries.withdrawals())) {
		if c.ref.Node || e.pieces.has(c.ID) || (e.pieces.has(unknownPieces) && len(e.parents) < maxSpared) {
			e.parents[c.ID] = append(e.parents[c.ID], id)
			e.descend(c.ID, read)
		}
	}
}

// isExpired reports whether the search reached an object, and expired trees explain all of its count.
func (e *expiredObjects) isExpired(id object.ID) bool {
	if _, reached := e.parents[id]; !reached {
		return false
	}
	e.entries.mu.Lock()
	defer e.entries.mu.Unlock()
	return e.isExpiredLocked(id, map[object.ID]bool{})
}

func (e *expiredObjects) isExpiredLocked(id object.ID, checked map[object.ID]bool) bool {
	if e.remnants[id] {
		return true
	}
	checked[id] = true // and if it isn't expired, nothing more is asked
	found, err := e.index.Get(id)
	if err != nil || !found.Exists() || e.refs.IsWanted(id) {
		return false
	}
	if !e.entries.isUnneeded(found.Item) && !e.entries.staysExpired(id) {
		return false
	}
	unexplained := int(found.Refs)
	if e.entries.counted.has(id) {
		unexplained--
	}
	if unexplained > len(e.parents[id]) {
		return false
	}
	for _, parent := range e.parents[id] {
		if !e.entries.Sealed(parent) {
			continue // it has been freed
		}
		if !checked[parent] && !e.isExpiredLocked(parent, checked) {
			return false
		}
		unexplained--
	}
	return unexplained <= 0
}
