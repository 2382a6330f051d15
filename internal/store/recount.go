package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
)

// Whatever may have made a count too low, or a seal untrue, sets
// [Store.miscounted]: an order that has gone, a lost pack, a node that can't be read, or a
// count that would go below zero. Nothing is then freed until all have been made again.

var errMiscounted = fail.As(fail.ErrUnavailable, "the store must count its references again")

// leastWanted is how many objects a tree may ask for when newer ones have filled the list.
const leastWanted = 64

// Recheck finds out what the held trees still lack, after objects that [Store.Damaged]
// listed have been put. Maintain does the same.
func (s *Store) Recheck(ctx context.Context) error {
	if err := errors.Join(s.rebuildIfDamaged(), s.recount(ctx)); err != nil {
		return err
	}
	return s.asCollector(func() error { return errors.Join(s.countHeld(ctx), s.relistDamage()) })
}

// countHeld seals and counts the held trees that the index does not know to be
// whole. What they lack is listed as damage, in the refs' order of priority.
func (s *Store) countHeld(ctx context.Context) error {
	wanted := map[object.ID]int{}
	for _, tree := range s.uncounted() {
		w := &sealer{store: s, held: true, limit: max(maxListed-len(wanted), leastWanted)}
		s.Expect(tree)
		err := w.sealTree(ctx, tree)
		if err == nil {
			err = s.count(ctx, tree)
		}
		if missing, ok := errors.AsType[*MissingError](err); ok {
			s.noteLacking(tree)
			for _, id := range missing.IDs {
				wanted[id] = w.sizes[id]
			}
		} else if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	first := len(s.damage.wanted) == 0
	if s.damage.want(wanted) && first {
		s.log.Warn("retained trees lack objects", "objects", len(wanted))
	}
	return nil
}

// noteLacking marks a tree that failed to be counted, unless a commit has counted it since.
func (s *Store) noteLacking(tree object.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refs.SetIncomplete(tree, !s.counted.has(tree))
}

// recheckHeld makes countHeld look at every tree now held, even if only by a reader. The caller
// holds mu, and no commit may be in progress.
func (s *Store) recheckHeld() {
	s.maybeUncounted = s.refs.Held()
	s.spares.current = false
}

// uncounted returns the held trees that are not known to be whole.
func (s *Store) uncounted() []object.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.uncountedLocked())
}

func (s *Store) uncountedLocked() []object.ID {
	s.maybeUncounted = slices.DeleteFunc(s.maybeUncounted, func(tree object.ID) bool {
		return s.counted.has(tree) || tree.IsZero() || !s.refs.IsHeld(tree)
	})
	return s.maybeUncounted
}

// isFullyCounted reports whether a count of zero proves that no held tree needs an object. The caller holds mu.
func (s *Store) isFullyCounted() bool {
	return !s.rebuilding.Load() && !s.miscounted && len(s.uncensused) == 0 && len(s.uncountedLocked()) == 0
}

// unreadableNode is a sealed node that is garbage but cannot be read. Nothing says which
// objects it counts, so unless it is healed they can be freed only by counting
// the whole store again.
type unreadableNode struct {
	id    object.ID
	since uint32 // the epoch in which it was met
}

// giveUpUnreadableNode calls for a recount if such a node has gone unrepaired since before an epoch.
func (s *Store) giveUpUnreadableNode(quietSince uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadableNode == nil {
		return
	}
	found, err := s.index.Get(s.unreadableNode.id)
	if err != nil || !found.Sealed || !found.Damaged || found.Refs > 0 {
		s.unreadableNode = nil
	} else if s.unreadableNode.since < quietSince {
		s.miscounted = true
	}
}

// distrustSeals calls for a recount, though every count is true.
func (s *Store) distrustSeals() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.miscounted = true
	s.wakeMaintenance()
}

// distrustCounts calls for a recount that takes nothing from the old counts.
func (s *Store) distrustCounts() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteUndercount()
}

// noteUndercount is distrustCounts for a caller that holds mu.
func (s *Store) noteUndercount() {
	s.miscounted = true
	s.undercounted = true
	s.wakeMaintenance()
}

func (s *Store) needsRecount() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.miscounted
}

// recount is recountIfNeeded for a caller that doesn't hold the gate.
func (s *Store) recount(ctx context.Context) error {
	if !s.needsRecount() {
		return nil
	}
	s.gate.Lock()
	defer s.gate.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	return s.recountIfNeeded(ctx)
}

// recountIfNeeded forgets every count and seal, and makes them again from the held trees.
// The caller holds the gate exclusively, so writers wait for it; readers do not.
func (s *Store) recountIfNeeded(ctx context.Context) error {
	if !s.needsRecount() {
		return nil
	}
	// A recount writes every entry twice. On a disk without room for that it works in memory,
	// and then saves the entries in place of the old index.
	const indexCopies = 4
	cramped := s.room() < indexCopies*s.leanIndexSize()
	s.checkpointing.Lock()
	s.postponed.Store(cramped)
	s.index.Supersede(false)
	s.checkpointing.Unlock()
	defer s.postponed.Store(false)
	if err := s.clearCounts(ctx); err != nil {
		return err
	}
	s.index.Supersede(cramped)
	return s.countHeld(ctx)
}

// clearCounts sets every count to zero, unseals every node, and forgets the objects that are
// lost. The caller holds the gate exclusively. Until it finishes the counts are inconsistent, so
// checkpoints record that the store is miscounted, and a restart does it again.
func (s *Store) clearCounts(ctx context.Context) error {
	s.log.Info("counting the store's references again; writes wait for that")
	s.mu.Lock()
	exact := !s.undercounted && len(s.overcounted) == 0 && len(s.uncensused) == 0
	damaged := s.damage.flagged > 0
	s.undercounted = true
	s.mu.Unlock()
	if exact && damaged {
		_ = s.findLostChildren(ctx) // without them, the packs are quarantined
	}
	lost := s.lostFrames(s.packs.all())
	s.mu.Lock()
	s.counted.clear()
	s.carriers = map[object.ID]bool{}
	s.uncensused = map[object.ID]bool{}
	s.unreadableNode = nil
	s.recheckHeld()
	s.mu.Unlock()
	var stuck error
	err := s.index.Each(func(item index.Item) error {
		s.mu.Lock()
		found, err := s.index.Get(item.ID)
		if err == nil {
			// A lease may have relied on a sealed node to keep its subtree. With the seals
			// gone, protect everything.
			e := found.Entry
			e.Refs = 0
			e.Sealed = false
			e.Seen = s.epoch.Load()
			if e.Damaged && lost(e) {
				e = index.Entry{}
				s.nodes.Forget(item.ID)
			}
			s.set(found.Item, e)
		}
		s.mu.Unlock()
		if stuck == nil { // with no room for checkpoints, go on in memory
			stuck = s.checkpointIfDue()
		}
		return err
	})
	if err != nil {
		return err // only a damaged index fails
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.miscounted = false
	s.undercounted = false
	return nil
}
