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

// doubtHeld makes countHeld look at every tree now held, even if only by a
// reader. It needs mu, and no commit under way.
func (s *Store) doubtHeld() {
	s.roots.Lock()
	defer s.roots.Unlock()
	s.doubted = slices.Collect(maps.Keys(s.roots.holds))
}

// uncounted returns the held trees that are not known to be whole.
func (s *Store) uncounted() []object.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubted = slices.DeleteFunc(s.doubted, func(tree object.ID) bool {
		return s.counted[tree] || tree.IsZero() || !s.roots.isHeld(tree)
	})
	return slices.Clone(s.doubted)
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

// deadEnd is a sealed node that is garbage but cannot be read. Nothing says which
// objects it counts, so unless it is healed they can be freed only by counting
// the whole store again.
type deadEnd struct {
	id    object.ID
	since uint32 // the epoch in which it was met
}

// recountDue reports whether a dead end has stood since before an epoch.
func (s *Store) recountDue(quiet uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deadEnd == nil {
		return false
	}
	found, err := s.index.Get(s.deadEnd.id)
	if err != nil || !found.Sealed || !found.Damaged || found.Refs > 0 {
		s.deadEnd = nil
		return false
	}
	return s.deadEnd.since < quiet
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
	if err := s.forgetCounts(); err != nil {
		return err
	}
	return s.countHeld(ctx)
}

// forgetCounts needs the gate alone. Halfway, the counts are nonsense; a restart
// then begins it again, and a failure calls for a rebuild.
func (s *Store) forgetCounts() error {
	s.mu.Lock()
	s.forgetting = true
	s.counted = map[object.ID]bool{}
	s.deadEnd = nil
	s.doubtHeld()
	s.mu.Unlock()
	var stuck error
	err := s.index.Each(func(item index.Item) error {
		s.mu.Lock()
		found, err := s.index.Get(item.ID)
		if err == nil {
			// Leases shielded whole subtrees through their seals.
			e := found.Entry
			e.Refs = 0
			e.Sealed = false
			e.Seen = s.epoch.Load()
			s.set(found.Item, e)
		}
		s.mu.Unlock()
		if stuck == nil { // with no room for checkpoints, go on in memory
			stuck = s.pace()
		}
		return err
	})
	if err != nil {
		return err // only a damaged index fails
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetting = false
	return nil
}
