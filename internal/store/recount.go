package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// Whatever may have made a count too low, or a seal untrue, sets
// [entryTable.miscounted]: an order that has gone, a lost pack, a node that can't be read, or a
// count that would go below zero. Nothing is then freed until all have been made again.

var errMiscounted = fail.As(fail.ErrUnavailable, "the store must count its references again")

// leastWanted is how many objects a tree may ask for when newer ones have filled the list.
const leastWanted = 64

// countHeld seals and counts the held trees that the index does not know to be
// whole. What they lack is listed as damage, in the refs' order of priority.
func (rc *refCounter) countHeld(ctx context.Context) error {
	defer rc.reviewKeptBack()
	if rc.entries.awaitsRefetch() {
		return nil // the seals prove nothing yet
	}
	wanted := map[object.ID]int{}
	uncounted := rc.entries.uncounted()
	if len(uncounted) > 0 {
		defer rc.discloser.disclosePublicRefs()
	}
	for _, tree := range uncounted {
		w := &sealer{counter: rc, held: true, limit: max(maxListed-len(wanted), leastWanted)}
		rc.reader.Expect(tree)
		err := w.sealTree(ctx, tree)
		if err == nil {
			err = rc.count(ctx, tree)
		}
		if missing, ok := errors.AsType[*MissingError](err); ok {
			rc.entries.noteLacking(tree)
			for _, id := range missing.IDs {
				wanted[id] = w.sizes[id]
			}
		} else if err != nil {
			return err
		}
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	first := len(rc.entries.damage.wanted) == 0
	if rc.entries.damage.want(wanted) && first {
		rc.log.Warn("retained trees lack objects", "objects", len(wanted))
	}
	return nil
}

// noteLacking marks a tree that failed to be counted, unless a commit has counted it since.
func (t *entryTable) noteLacking(tree object.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refs.SetIncomplete(tree, !t.counted.has(tree))
}

// recheckHeld makes countHeld look at every tree now held, even if only by a reader. The caller
// holds mu, and no commit may be in progress.
func (t *entryTable) recheckHeld() {
	t.maybeUncounted = t.refs.Held()
	t.spares.current = false
}

// uncounted returns the held trees that are not known to be whole.
func (t *entryTable) uncounted() []object.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.uncountedLocked())
}

func (t *entryTable) uncountedLocked() []object.ID {
	t.maybeUncounted = slices.DeleteFunc(t.maybeUncounted, func(tree object.ID) bool {
		return t.counted.has(tree) || tree.IsZero() || !t.refs.IsHeld(tree)
	})
	return t.maybeUncounted
}

// isFullyCounted reports whether a count of zero proves that no held tree needs an object. The caller holds mu.
func (t *entryTable) isFullyCounted() bool {
	return !t.gate.rebuilding.Load() && !t.miscounted && len(t.unrecounted) == 0 && len(t.uncountedLocked()) == 0
}

// unreadableNode is a sealed node that is garbage but cannot be read. Nothing says which
// objects it counts, so unless it is healed they can be freed only by counting
// the whole store again.
type unreadableNode struct {
	id    object.ID
	since uint32 // the epoch in which it was met
}

// distrustSeals calls for a recount, though every count is true.
func (t *entryTable) distrustSeals() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.miscounted = true
	t.gate.wakeMaintenance()
}

// distrustCounts calls for a recount that takes nothing from the old counts.
func (t *entryTable) distrustCounts() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteUndercount()
}

// noteUndercount is distrustCounts for a caller that holds mu.
func (t *entryTable) noteUndercount() {
	t.miscounted = true
	t.undercounted = true
	t.gate.wakeMaintenance()
}

func (t *entryTable) needsRecount() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.miscounted
}

// BeforeRecount has warn called when a recount is about to hold up writes, which go on until it returns.
// A recount that is part of a start or of [Store.Withdraw] comes with no warning.
func (rc *refCounter) BeforeRecount(warn func(ctx context.Context, objects int64)) {
	rc.warn.Store(&warn)
}

// recount is recountIfNeeded for a caller that doesn't hold the gate.
func (rc *refCounter) recount(ctx context.Context) error {
	if !rc.entries.needsRecount() {
		return nil
	}
	if warn := rc.warn.Load(); warn != nil {
		(*warn)(ctx, rc.entries.packs.objects.Load())
	}
	rc.gate.changes.Lock()
	defer rc.gate.changes.Unlock()
	if err := rc.gate.usable(); err != nil {
		return err
	}
	return rc.recountIfNeeded(ctx)
}

// recountIfNeeded forgets every count and seal, and makes them again from the held trees.
// The caller holds the gate exclusively, so writers wait for it; readers do not.
func (rc *refCounter) recountIfNeeded(ctx context.Context) error {
	if !rc.entries.needsRecount() {
		return nil
	}
	if !rc.entries.recovering { // or else it is logged already
		defer rc.entries.logUpkeep(rc.log)()
	}
	// A recount writes every entry twice. On a disk without room for that it works in memory,
	// and then saves the entries in place of the old index.
	const indexCopies = 4
	cramped := rc.space.room() < indexCopies*rc.space.leanIndexSize()
	rc.checkpoints.checkpointing.Lock()
	rc.checkpoints.postponed.Store(cramped)
	rc.index.Supersede(false)
	rc.checkpoints.checkpointing.Unlock()
	defer rc.checkpoints.postponed.Store(false)
	if err := rc.clearCounts(ctx); err != nil {
		return err
	}
	rc.index.Supersede(cramped)
	return rc.countHeld(ctx)
}

// clearCounts sets every count to zero, unseals every node, and forgets the objects that are
// lost. The caller holds the gate exclusively. Until it finishes the counts are inconsistent, so
// checkpoints record that the store is miscounted, and a restart does it again.
func (rc *refCounter) clearCounts(ctx context.Context) error {
	rc.log.Info("counting the store's references again; writes wait for that")
	if err := rc.withholder.keepBack(); err != nil {
		return err
	}
	if err := rc.saveKeptBack(); err != nil { // a store that can't write must still recount
		rc.log.Warn("could not yet save which pieces of taken-down files the store withholds", "error", err)
	}
	rc.entries.mu.Lock()
	exact := !rc.entries.undercounted && len(rc.entries.overcounted) == 0 && len(rc.entries.unrecounted) == 0
	damaged := rc.entries.damage.flagged > 0
	rc.entries.undercounted = true
	rc.entries.mu.Unlock()
	if exact && damaged {
		_ = rc.findLostChildren(ctx) // without them, the packs are quarantined
	}
	lost := rc.entries.lostFrames(rc.entries.packs.all())
	rc.entries.mu.Lock()
	rc.entries.counted.clear()
	rc.entries.refetch = nil
	rc.entries.aboveWithheld = map[object.ID]bool{}
	rc.entries.unrecounted = map[object.ID]bool{}
	rc.entries.unreadableNode = nil
	rc.entries.recheckHeld()
	rc.entries.mu.Unlock()
	var stuck error
	err := rc.index.Each(func(item index.Item) error {
		rc.entries.mu.Lock()
		found, err := rc.index.Get(item.ID)
		if err == nil {
			// A lease may have relied on a sealed node to keep its subtree. With the seals
			// gone, protect everything.
			e := found.Entry
			e.Refs = 0
			e.Sealed = false
			e.Seen = rc.entries.epoch.Load()
			if e.Damaged && lost(e) {
				e = index.Entry{}
				rc.reader.nodes.Forget(item.ID)
			}
			rc.entries.set(found.Item, e)
		}
		rc.entries.mu.Unlock()
		if stuck == nil { // with no room for checkpoints, go on in memory
			stuck = rc.checkpoints.checkpointIfDue()
		}
		return err
	})
	if err != nil {
		return err // only a damaged index fails
	}
	rc.entries.mu.Lock()
	defer rc.entries.mu.Unlock()
	rc.entries.miscounted = false
	rc.entries.undercounted = false
	return nil
}
