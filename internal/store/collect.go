package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// The collector frees objects by reference counting, so that its cost follows what
// it frees and not the size of the store.
//
// An object's count is the number of sealed nodes that point to it, plus one if it
// is the root of a held tree. A tree is held by a ref, a reader
// or a commit in progress. Every object is in one of three states:
//
//   - Referenced: its count is above zero. It is never freed.
//   - Protected: its count is zero, but a writer has put it or found it present
//     since the oldest open lease began. An upload or a sync is in this state until
//     its tree is sealed. It is not freed until those leases end.
//   - Garbage: neither. It may be freed at any time.
//
// Leases are tracked by epoch, a counter that rises whenever a lease opens. Each
// index entry records the epoch in which a writer last relied on it (Seen), so an
// object is protected if Seen >= oldestLeaseEpoch. That takes no memory per lease.
//
// Invariant: all the children of a sealed node are present, and it counts each once.
// Sealing (sealer.attach) and freeing (collector.free) each check and change the counts
// in one step under entryTable.mu. So a writer that races with the collector either seals
// a whole subtree or is told what is missing. It never seals over a freed object.
//
// A collection has four steps:
//
//  1. Count any held tree that is not yet counted, as after a restart. If one can't
//     be, because it has lost objects, find what it needs, and spare that (incomplete.go).
//  2. Take the reference from each root that is no longer held.
//  3. Free the objects whose count is zero. Freeing a node lowers its children's
//     counts, which may free them in turn. Then search the packs for objects that were
//     never referenced, such as those of an abandoned upload.
//  4. Compact: copy the live objects out of mostly dead packs, and delete those packs.
//
// Steps 1 to 3 change only the index. A crash takes the index back to its last
// checkpoint, where the counts were consistent, and the work is done again.
// journal/collector.md compares this with mark and sweep.

// maxDeferred bounds the protected garbage remembered between collections. The
// rest is found again in its packs.
const maxDeferred = 16384

// The collector frees an object only when nothing counts it, no open lease protects it, and no
// incomplete tree may need it.
type collector struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	space       *diskSpace
	writer      *packWriter
	checkpoints *checkpointer
	counter     *refCounter
	compactor   *compactor
	withholder  *withholder
	eraser      *eraser
	recoverer   *recoverer
	options     Options
	log         *slog.Logger
	dir         disk.Dir
	packDir     disk.Dir
	index       *index.Index
	refs        *refs.List
}

// Collect frees what nothing needs any more, and returns the space to the disk.
// Its cost follows what it frees. It may be stopped, or the power cut, at any
// point. Maintain calls it as needed.
func (gc *collector) Collect(ctx context.Context) error { return gc.collect(ctx, math.MaxUint32) }

// collect is Collect with a grace period. An object that was never referenced is kept unless
// its pack's unreferenced objects were all last used before the epoch quietSince.
func (gc *collector) collect(ctx context.Context, quietSince uint32) error {
	if err := errors.Join(gc.recoverer.rebuildIfDamaged(), gc.counter.recount(ctx)); err != nil {
		return err
	}
	if err := gc.collectOnce(ctx, quietSince); err != nil {
		return err
	}
	gc.giveUpUnreadableNode(quietSince)
	if !gc.entries.needsRecount() {
		return nil
	}
	if err := gc.counter.recount(ctx); err != nil {
		return err
	}
	return gc.collectOnce(ctx, quietSince)
}

func (gc *collector) collectOnce(ctx context.Context, quietSince uint32) error {
	if err := gc.gate.beginChange(); err != nil {
		return err
	}
	defer gc.gate.endChange()
	gc.compactor.collecting.Lock()
	defer gc.compactor.collecting.Unlock()
	defer gc.refs.BeginFreeing()()
	defer gc.checkpoints.mergeIndex()
	err := errors.Join(gc.counter.countHeld(ctx), gc.entries.relistDamage(), gc.eraser.applyWithdrawals(ctx))
	if err == nil && !gc.index.Damaged() {
		err = gc.freeUnneeded(ctx, quietSince)
	}
	gc.entries.mu.Lock()
	gc.entries.collections++
	gc.entries.mu.Unlock()
	err = errors.Join(err, gc.compactor.compact(ctx))
	if gc.space.full.Load() {
		err = errors.Join(err, gc.checkpoints.shrinkIndex())
	}
	if gc.entries.packs.objects.Load() > 0 {
		_ = gc.space.fillReserve() // before another program takes the room; the next Put reports a failure
	}
	return err
}

func (gc *collector) freeUnneeded(ctx context.Context, quietSince uint32) error {
	if err := gc.counter.findSpares(ctx); err != nil {
		return err
	}
	if err := gc.uncountReleased(); err != nil {
		return err
	}
	return gc.sweep(ctx, quietSince)
}

// uncountReleased takes the reference away from each tree that is no longer held.
func (gc *collector) uncountReleased() error {
	gc.entries.mu.Lock()
	defer gc.entries.mu.Unlock()
	// A restart may lose the record of which objects a lease has relied on. So while a lease
	// from before the restart is open, no tree loses its reference. The exception is a full
	// store, where that lease's own writer is waiting for the space.
	keep := gc.entries.oldestLeaseEpoch() <= gc.entries.restarted && !gc.space.full.Load()
	maps.Copy(gc.entries.released, gc.refs.TakeReleased())
	for tree := range gc.entries.released {
		if keep && !gc.entries.aboveWithheld[tree] {
			continue
		}
		if err := gc.counter.uncountTree(tree); err != nil {
			return err
		}
		delete(gc.entries.released, tree)
	}
	return nil
}

// freeGarbage frees the objects in s.garbage, and then, depth first, the children that this
// leaves unreferenced. Protected objects stay listed for a later collection.
// orphans says that they were found by a search, and so may never have been in a version.
func (gc *collector) freeGarbage(ctx context.Context, orphans bool) error {
	var unsaved bool
	kept := 0 // how many of the deferred stay listed; after them comes the one in hand
	banned := gc.entries.withdrawals().Contents()
	defer func() {
		gc.entries.mu.Lock()
		defer gc.entries.mu.Unlock()
		deferred := gc.entries.deferred[:kept]
		gc.entries.deferred = nil
		slices.SortFunc(deferred, compareIDs)
		gc.entries.garbage = append(slices.Compact(deferred), gc.entries.garbage...)
	}()
	for ctx.Err() == nil {
		gc.entries.mu.Lock()
		// A partial recount must see the nodes that count a newly withdrawn file.
		if len(gc.entries.garbage) == 0 || gc.entries.miscounted || len(gc.entries.overcounted) > 0 {
			gc.entries.mu.Unlock()
			return nil
		}
		last := len(gc.entries.garbage) - 1
		id := gc.entries.garbage[last]
		gc.entries.garbage = gc.entries.garbage[:last]
		gc.entries.deferred = append(gc.entries.deferred[:kept], id)
		gc.entries.mu.Unlock()
		if banned[id] {
			if gc.entries.Holds(id) {
				kept++ // its order may be lifted before an erasure takes it
			}
			continue
		}

		protected, err := gc.free(ctx, id, orphans)
		if err != nil {
			return err
		}
		if protected && kept < maxDeferred {
			kept++
		}
		// If a checkpoint lacks room, or waits for the objects that a failed sync lost, freeing more is the way on.
		if !unsaved {
			err := gc.checkpoints.checkpointIfDue()
			unsaved = errors.Is(err, ErrFull) || (err != nil && gc.entries.anySyncFailed())
			if err != nil && !unsaved {
				return err
			}
		}
	}
	return ctx.Err()
}

// free deletes an object's index entry, unless it is referenced, spared or protected. If it is a sealed
// node, its children's counts fall in the same step.
//
// The node is read without the lock, so everything is checked again once the lock is held.
func (gc *collector) free(ctx context.Context, id object.ID, orphan bool) (protected bool, err error) {
	found, err := gc.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	gc.entries.mu.Lock()
	spared, protected := gc.entries.isSpared(found.Item), gc.isProtected(found.Item)
	if spared {
		gc.entries.shelve(found.Item)
	}
	gc.entries.mu.Unlock()
	if spared {
		return false, nil // its pack is searched again when that ends
	}
	var children []child
	wasSealed := found.Sealed
	if wasSealed {
		if protected {
			return true, nil // not worth reading yet
		}
		children, err = gc.countedChildren(ctx, id)
	}
	gc.entries.mu.Lock()
	defer gc.entries.mu.Unlock()
	if found.Damaged && errors.Is(err, fail.ErrCorrupt) {
		gc.entries.unreadableNode = cmp.Or(gc.entries.unreadableNode, &unreadableNode{id, gc.entries.epoch.Load()})
		return false, nil
	}
	if err != nil {
		return false, err
	}
	found, err = gc.index.Refresh(found)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	if gc.isProtected(found.Item) || found.Sealed != wasSealed || gc.refs.IsHeld(id) {
		return true, nil
	}
	switch p := gc.entries.packs.get(found.Pack); {
	case orphan && gc.erasesOrphans(), gc.withholder.isPiece(id):
		p.markToErase()
	case orphan || p.Suspect:
		p.markOrphan()
	}
	return false, gc.counter.delete(found.Item, distinct(children))
}

// erasesOrphans reports whether any orphan may be a piece of a withdrawn file that was uploaded again.
func (gc *collector) erasesOrphans() bool {
	return gc.options.TakesUploads && gc.entries.withdrawals().InForce()
}

// isProtected reports whether a lease keeps an object. A damaged one is of no use to the lease's
// writer, unless its seal keeps others. The caller holds mu.
func (gc *collector) isProtected(item index.Item) bool {
	useless := (item.Damaged && !item.Sealed) || gc.entries.aboveWithheld[item.ID]
	return item.Seen >= gc.entries.oldestLeaseEpoch() && !useless
}

// countedChildren is storedChildren for [refCounter.delete], which needn't read what a base vouches for.
func (gc *collector) countedChildren(ctx context.Context, id object.ID) ([]child, error) {
	node, err := gc.reader.storedNode(ctx, id)
	if err != nil {
		return nil, err
	}
	content, err := gc.reader.contentOf(node)
	for i, c := range content.children {
		if gc.index.IsPending(c.ID) {
			content.children[i].base = nil // its count can be checked at no cost
		}
	}
	return content.children, err
}

// sweep frees the listed garbage. Then it scans the packs whose totals show unreferenced
// objects that the list doesn't have: abandoned uploads, and garbage that was listed before a
// restart.
func (gc *collector) sweep(ctx context.Context, quietSince uint32) error {
	// A scan would miss damaged frames, so take those from the list of damage.
	gc.entries.mu.Lock()
	gc.entries.garbage = slices.AppendSeq(gc.entries.garbage, maps.Keys(gc.entries.damage.listed))
	gc.entries.garbage = slices.AppendSeq(gc.entries.garbage, maps.Keys(gc.entries.aboveWithheld)) // which wait for no lease
	gc.entries.mu.Unlock()
	if err := gc.freeGarbage(ctx, false); err != nil {
		return err
	}
	gc.withholder.clearSuspects()
	for _, p := range gc.entries.packs.all() {
		gc.entries.mu.Lock()
		idleBelow := min(quietSince, gc.entries.oldestLeaseEpoch())
		if p.Suspect {
			idleBelow = gc.entries.oldestLeaseEpoch() // a takedown is waiting, so there is no grace
		}
		allIdle := p.seen < idleBelow
		// A full store can't wait for the last of a pack's objects to fall idle. Nor can
		// an erasure, if the pack is open: steady publishing would keep it waiting.
		urgent := gc.space.full.Load() || (p.open.Load() && gc.erasesOrphans())
		someIdle := urgent && p.sweptBelow < idleBelow
		due := p.Loose > p.spared && !p.Quarantined && !p.swept && (allIdle || someIdle)
		if due {
			p.swept = allIdle
			p.sweptBelow = idleBelow
		}
		gc.entries.mu.Unlock()
		if !due {
			continue
		}
		_, err := gc.reader.scan(p, func(item pack.Item) error {
			found, err := gc.index.Get(item.ID)
			if err != nil || found.Place != item.Place || found.Refs > 0 || (!allIdle && found.Seen >= idleBelow) {
				return err
			}
			gc.entries.mu.Lock()
			defer gc.entries.mu.Unlock()
			if !gc.entries.isSpared(found.Item) {
				gc.entries.garbage = append(gc.entries.garbage, item.ID)
				p.Orphans = true // even if a lease keeps it for now
			}
			return nil
		})
		if err != nil {
			gc.entries.mu.Lock()
			p.Flawed = true // compaction finds out what is wrong with it
			gc.entries.mu.Unlock()
			return err
		}
		if err := gc.freeGarbage(ctx, true); err != nil {
			return err
		}
	}
	return nil
}

// giveUpUnreadableNode calls for a recount if such a node has gone unrepaired since before an epoch.
func (gc *collector) giveUpUnreadableNode(quietSince uint32) {
	gc.entries.mu.Lock()
	defer gc.entries.mu.Unlock()
	if gc.entries.unreadableNode == nil {
		return
	}
	found, err := gc.index.Get(gc.entries.unreadableNode.id)
	if err != nil || !found.Sealed || !found.Damaged || found.Refs > 0 {
		gc.entries.unreadableNode = nil
	} else if gc.entries.unreadableNode.since < quietSince {
		gc.entries.miscounted = true
	}
}
