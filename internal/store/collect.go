package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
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
// Sealing (sealer.attach) and freeing (Store.free) each check and change the counts
// in one step under Store.mu. So a writer that races with the collector either seals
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

// Collect frees what nothing needs any more, and returns the space to the disk.
// Its cost follows what it frees. It may be stopped, or the power cut, at any
// point. Maintain calls it as needed.
func (s *Store) Collect(ctx context.Context) error { return s.collect(ctx, math.MaxUint32) }

// collect is Collect with a grace period. An object that was never referenced is kept unless
// its pack's unreferenced objects were all last used before the epoch quietSince.
func (s *Store) collect(ctx context.Context, quietSince uint32) error {
	if err := errors.Join(s.rebuildIfDamaged(), s.recount(ctx)); err != nil {
		return err
	}
	if err := s.collectOnce(ctx, quietSince); err != nil {
		return err
	}
	s.giveUpUnreadableNode(quietSince)
	if !s.needsRecount() {
		return nil
	}
	if err := s.recount(ctx); err != nil {
		return err
	}
	return s.collectOnce(ctx, quietSince)
}

func (s *Store) collectOnce(ctx context.Context, quietSince uint32) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	s.collecting.Lock()
	defer s.collecting.Unlock()
	defer s.refs.BeginFreeing()()
	defer s.mergeIndex()
	err := errors.Join(s.countHeld(ctx), s.relistDamage(), s.applyWithdrawals(ctx))
	if err == nil && !s.index.Damaged() {
		err = s.freeUnneeded(ctx, quietSince)
	}
	err = errors.Join(err, s.compact(ctx))
	if s.full.Load() {
		err = errors.Join(err, s.shrinkIndex())
	}
	if s.packs.objects.Load() > 0 {
		_ = s.fillReserve() // before another program takes the room; the next Put reports a failure
	}
	return err
}

func (s *Store) freeUnneeded(ctx context.Context, quietSince uint32) error {
	if err := s.findSpares(ctx); err != nil {
		return err
	}
	if err := s.uncountReleased(); err != nil {
		return err
	}
	return s.sweep(ctx, quietSince)
}

// uncountReleased takes the reference away from each tree that is no longer held.
func (s *Store) uncountReleased() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A restart may lose the record of which objects a lease has relied on. So while a lease
	// from before the restart is open, no tree loses its reference. The exception is a full
	// store, where that lease's own writer is waiting for the space.
	keep := s.oldestLeaseEpoch() <= s.restarted && !s.full.Load()
	maps.Copy(s.released, s.refs.TakeReleased())
	for tree := range s.released {
		if keep && !s.carriers[tree] {
			continue
		}
		if err := s.uncountTree(tree); err != nil {
			return err
		}
		delete(s.released, tree)
	}
	return nil
}

// uncountTree takes the reference from one tree, unless it is held. The caller holds mu.
func (s *Store) uncountTree(tree object.ID) error {
	if !s.counted.has(tree) || s.refs.IsHeld(tree) {
		return nil
	}
	found, err := s.index.Get(tree)
	if err != nil {
		return err
	}
	s.dropRef(found.Item)
	s.counted.remove(tree)
	s.overlap.Load().Compare(tree, s.refs.OldestTree(s.counted.has))
	return nil
}

// dropRef lowers an object's count, and lists it as garbage at zero. The caller holds mu.
func (s *Store) dropRef(item index.Item) {
	if item.Refs == 0 {
		s.log.Warn("the store has miscounted an object's references", "object", item.ID)
		s.noteUndercount()
		return
	}
	e := item.Entry
	e.Refs--
	s.set(item, e)
	if e.Refs == 0 {
		s.garbage = append(s.garbage, item.ID)
	}
}

// freeGarbage frees the objects in s.garbage, and then, depth first, the children that this
// leaves unreferenced. Protected objects stay listed for a later collection.
// scraps says that they were found by a search, and so may never have been in a version.
func (s *Store) freeGarbage(ctx context.Context, scraps bool) error {
	var deferred []object.ID
	var unsaved bool
	banned := s.withdrawals().contents()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		slices.SortFunc(deferred, compareIDs)
		s.garbage = append(slices.Compact(deferred), s.garbage...)
	}()
	for ctx.Err() == nil {
		s.mu.Lock()
		// A census must see the nodes that count a newly withdrawn file.
		if len(s.garbage) == 0 || s.miscounted || len(s.overcounted) > 0 {
			s.mu.Unlock()
			return nil
		}
		last := len(s.garbage) - 1
		id := s.garbage[last]
		s.garbage = s.garbage[:last]
		s.mu.Unlock()
		if banned[id] {
			if s.Holds(id) {
				deferred = append(deferred, id) // its order may be lifted before an erasure takes it
			}
			continue
		}

		protected, err := s.free(ctx, id, scraps)
		if err != nil {
			return err
		}
		if protected && len(deferred) < maxDeferred {
			deferred = append(deferred, id)
		}
		// If a checkpoint lacks room, or waits for the objects that a failed sync lost, freeing more is the way on.
		if !unsaved {
			err := s.checkpointIfDue()
			unsaved = errors.Is(err, ErrFull) || (err != nil && s.anySyncFailed())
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
func (s *Store) free(ctx context.Context, id object.ID, scrap bool) (protected bool, err error) {
	found, err := s.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	s.mu.Lock()
	spared, protected := s.isSpared(found.Item), s.isProtected(found.Item)
	s.mu.Unlock()
	if spared {
		return false, nil // its pack is searched again when that ends
	}
	var children []child
	wasSealed := found.Sealed
	if wasSealed {
		if protected {
			return true, nil // not worth reading yet
		}
		children, err = s.countedChildren(ctx, id)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.Damaged && errors.Is(err, fail.ErrCorrupt) {
		s.unreadableNode = cmp.Or(s.unreadableNode, &unreadableNode{id, s.epoch.Load()})
		return false, nil
	}
	if err != nil {
		return false, err
	}
	found, err = s.index.Refresh(found)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	if s.isProtected(found.Item) || found.Sealed != wasSealed || s.refs.IsHeld(id) {
		return true, nil
	}
	switch p := s.packs.get(found.Pack); {
	case scrap && s.options.TakesUploads && s.withdrawals().inForce():
		p.markToErase()
	case scrap || p.Suspect:
		p.markScrap()
	}
	return false, s.delete(found.Item, distinct(children))
}

// isProtected reports whether a lease keeps an object. A damaged one is of no use to the lease's
// writer, unless its seal keeps others. The caller holds mu.
func (s *Store) isProtected(item index.Item) bool {
	useless := (item.Damaged && !item.Sealed) || s.carriers[item.ID]
	return item.Seen >= s.oldestLeaseEpoch() && !useless
}

// delete removes an entry, and lowers the counts of the objects that it counts. The caller holds mu.
func (s *Store) delete(item index.Item, counted []child) error {
	if err := s.refresh(counted); err != nil {
		return err
	}
	for _, c := range counted {
		if c.base != nil {
			s.index.Add(c.ID, -1, 0) // the base counts it too
		} else {
			s.dropRef(c.Item)
		}
	}
	s.set(item, index.Entry{})
	s.nodes.Forget(item.ID)
	delete(s.carriers, item.ID)
	delete(s.uncensused, item.ID)
	return nil
}

// storedNode reads a node from its pack. It bypasses the node cache, since the node is about to
// be freed or is read only once.
func (s *Store) storedNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	o, err := s.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	return manifest.Decode(o.Plain)
}

func (s *Store) storedChildren(ctx context.Context, id object.ID) ([]child, error) {
	node, err := s.storedNode(ctx, id)
	if err != nil {
		return nil, err
	}
	return s.children(node)
}

// countedChildren is storedChildren for [Store.delete], which needn't read what a base vouches for.
func (s *Store) countedChildren(ctx context.Context, id object.ID) ([]child, error) {
	node, err := s.storedNode(ctx, id)
	if err != nil {
		return nil, err
	}
	content, err := s.contentOf(node)
	for i, c := range content.children {
		if s.index.IsPending(c.ID) {
			content.children[i].base = nil // its count can be checked at no cost
		}
	}
	return content.children, err
}

// sweep frees the listed garbage. Then it scans the packs whose totals show unreferenced
// objects that the list doesn't have: abandoned uploads, and garbage that was listed before a
// restart.
func (s *Store) sweep(ctx context.Context, quietSince uint32) error {
	// A scan would miss damaged frames, so take those from the list of damage.
	s.mu.Lock()
	s.garbage = slices.AppendSeq(s.garbage, maps.Keys(s.damage.listed))
	s.garbage = slices.AppendSeq(s.garbage, maps.Keys(s.carriers)) // which wait for no lease
	s.mu.Unlock()
	if err := s.freeGarbage(ctx, false); err != nil {
		return err
	}
	s.clearSuspects()
	for _, p := range s.packs.all() {
		s.mu.Lock()
		idleBelow := min(quietSince, s.oldestLeaseEpoch())
		if p.Suspect {
			idleBelow = s.oldestLeaseEpoch() // a takedown is waiting, so there is no grace
		}
		allIdle := p.seen < idleBelow
		// A full store can't wait for the last of a pack's objects to fall idle.
		someIdle := s.full.Load() && p.sweptBelow < idleBelow
		due := p.Loose > p.spared && !p.Quarantined && !p.swept && (allIdle || someIdle)
		if due {
			p.swept = allIdle
			p.sweptBelow = idleBelow
		}
		s.mu.Unlock()
		if !due {
			continue
		}
		_, err := s.scan(p, func(item pack.Item) error {
			found, err := s.index.Get(item.ID)
			if err != nil || found.Place != item.Place || found.Refs > 0 || (!allIdle && found.Seen >= idleBelow) {
				return err
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if !s.isSpared(found.Item) {
				s.garbage = append(s.garbage, item.ID)
				p.Scraps = true // even if a lease keeps it for now
			}
			return nil
		})
		if err != nil {
			s.mu.Lock()
			p.Flawed = true // compaction finds out what is wrong with it
			s.mu.Unlock()
			return err
		}
		if err := s.freeGarbage(ctx, true); err != nil {
			return err
		}
	}
	return nil
}
