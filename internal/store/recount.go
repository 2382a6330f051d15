package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
)

// countHeld seals and counts the held trees that the index does not know to be
// whole. What they lack is listed as damage.
func (s *Store) countHeld(ctx context.Context) error {
	wanted := map[object.ID]struct{}{}
	for _, tree := range s.uncounted() {
		var missing *MissingError
		if err := s.count(ctx, tree); errors.As(err, &missing) {
			s.noteLacking(tree)
			for _, id := range missing.IDs[:min(len(missing.IDs), maxListed-len(wanted))] {
				wanted[id] = struct{}{}
			}
		} else if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damage.want(wanted) && len(wanted) > 0 {
		s.log.Warn("retained trees lack objects", "objects", len(wanted))
	}
	return nil
}

// noteLacking marks a tree that failed to be counted, unless a commit has counted it since.
func (s *Store) noteLacking(tree object.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roots.setLacking(tree, !s.counted[tree])
}

// recheckHeld makes countHeld look at every tree now held, even if only by a reader. The caller
// holds mu, and no commit may be in progress.
func (s *Store) recheckHeld() {
	s.roots.Lock()
	defer s.roots.Unlock()
	s.maybeUncounted = slices.Collect(maps.Keys(s.roots.holds))
}

// uncounted returns the held trees that are not known to be whole.
func (s *Store) uncounted() []object.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.maybeUncounted = slices.DeleteFunc(s.maybeUncounted, func(tree object.ID) bool {
		return s.counted[tree] || tree.IsZero() || !s.roots.isHeld(tree)
	})
	return slices.Clone(s.maybeUncounted)
}

// Incomplete returns the retained versions that lost objects along with the
// index. Damaged lists what they lack, and Maintain or a new Commit notices when
// it has all been put. Nothing is freed until then, or until they expire.
func (s *Store) Incomplete() (versions []uint64) {
	s.roots.Lock()
	defer s.roots.Unlock()
	for _, v := range s.roots.versions {
		if s.roots.lacking[v.Tree] {
			versions = append(versions, v.Version)
		}
	}
	return versions
}

// unreadableNode is a sealed node that is garbage but cannot be read. Nothing says which
// objects it counts, so unless it is healed they can be freed only by counting
// the whole store again.
type unreadableNode struct {
	id    object.ID
	since uint32 // the epoch in which it was met
}

// recountDue reports whether an unreadable node has gone unrepaired since before an epoch.
func (s *Store) recountDue(quietSince uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unreadableNode == nil {
		return false
	}
	found, err := s.index.Get(s.unreadableNode.id)
	if err != nil || !found.Sealed || !found.Damaged || found.Refs > 0 {
		s.unreadableNode = nil
		return false
	}
	return s.unreadableNode.since < quietSince
}

// recount forgets every count and seal, and makes them again from the held
// trees. Writers wait for it; readers do not.
func (s *Store) recount(ctx context.Context) error {
	s.gate.Lock()
	defer s.gate.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	s.log.Warn("an expired tree is damaged; counting the store's references again to free it")
	if err := s.clearCounts(); err != nil {
		return err
	}
	return s.countHeld(ctx)
}

// clearCounts sets every count to zero and unseals every node. The caller holds the gate
// exclusively. Until it finishes the counts are inconsistent, so checkpoints record that it has
// begun, and a restart does it again.
func (s *Store) clearCounts() error {
	s.mu.Lock()
	s.clearingCounts = true
	s.counted = map[object.ID]bool{}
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
	s.clearingCounts = false
	return nil
}
