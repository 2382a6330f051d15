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

// maxDeferred bounds the shielded garbage remembered between collections. The
// rest is found again in its packs.
const maxDeferred = 16384

// Collect frees what nothing needs any more, and returns the space to the disk.
// Its cost follows what it frees. It may be stopped, or the power cut, at any
// point. Maintain calls it as needed.
func (s *Store) Collect(ctx context.Context) error { return s.collect(ctx, math.MaxUint32) }

// collect leaves alone objects that were never referenced, unless their pack has
// been quiet since before the given epoch.
func (s *Store) collect(ctx context.Context, quiet uint32) error {
	if err := s.rebuildIfDamaged(); err != nil {
		return err
	}
	if err := s.collectOnce(ctx, quiet); err != nil || !s.recountDue(quiet) {
		return err
	}
	if err := s.recount(ctx); err != nil {
		return err
	}
	return s.collectOnce(ctx, quiet)
}

func (s *Store) collectOnce(ctx context.Context, quiet uint32) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.collecting.Lock()
	defer s.collecting.Unlock()
	defer s.mergeIndex()
	err := errors.Join(s.countHeld(ctx), s.relistDamage())
	// An uncounted tree protects nothing, so nothing is known to be garbage.
	if err == nil && len(s.uncounted()) == 0 && !s.index.Damaged() {
		err = s.uncount()
		if err == nil {
			err = s.sweep(ctx, quiet)
		}
	}
	err = errors.Join(err, s.compact(ctx))
	if s.starved.Load() {
		err = errors.Join(err, s.shrinkIndex())
	}
	if s.packs.objects.Load() > 0 {
		_ = s.fillReserve() // before another program takes the room; the next Put reports a failure
	}
	return err
}

// uncount takes the reference away from each tree that is no longer held.
func (s *Store) uncount() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A restart may forget what the older leases have relied on, so they keep
	// everything. But a writer that is waiting for room would wait on its own for ever.
	if s.horizon() <= s.restarted && !s.starved.Load() {
		return nil
	}
	for tree := range s.counted {
		if err := s.uncountTree(tree); err != nil {
			return err
		}
	}
	return nil
}

// uncountTree is uncount for one tree. It needs mu.
func (s *Store) uncountTree(tree object.ID) error {
	if !s.counted[tree] || s.roots.isHeld(tree) {
		return nil
	}
	found, err := s.index.Get(tree)
	if err != nil {
		return err
	}
	s.dropRef(found.Item)
	delete(s.counted, tree)
	return nil
}

// dropRef needs mu.
func (s *Store) dropRef(item index.Item) {
	if item.Refs == 0 {
		return // a takedown has cleared its count
	}
	e := item.Entry
	e.Refs--
	s.set(item, e)
	if e.Refs == 0 {
		s.garbage = append(s.garbage, item.ID)
	}
}

// freeGarbage frees the listed objects and whatever that lets go, depth first.
func (s *Store) freeGarbage(ctx context.Context) error {
	var deferred []object.ID
	var full bool
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		slices.SortFunc(deferred, compareIDs)
		s.garbage = append(slices.Compact(deferred), s.garbage...)
	}()
	for ctx.Err() == nil {
		s.mu.Lock()
		if len(s.garbage) == 0 {
			s.mu.Unlock()
			return nil
		}
		last := len(s.garbage) - 1
		id := s.garbage[last]
		s.garbage = s.garbage[:last]
		s.mu.Unlock()

		shielded, err := s.free(ctx, id)
		if err != nil {
			return err
		}
		if shielded && len(deferred) < maxDeferred {
			deferred = append(deferred, id)
		}
		// If there is no room for a checkpoint, freeing more is the way to get some.
		if !full {
			err := s.pace()
			full = errors.Is(err, ErrFull)
			if err != nil && !full {
				return err
			}
		}
	}
	return ctx.Err()
}

// free deletes an object's entry unless something counts it or a lease shields
// it. A sealed node lets go of its children in the same step.
func (s *Store) free(ctx context.Context, id object.ID) (shielded bool, err error) {
	found, err := s.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	var children []child
	wasSealed := found.Sealed
	if wasSealed {
		s.mu.Lock()
		shielded = found.Seen >= s.horizon()
		s.mu.Unlock()
		if shielded {
			return true, nil // not worth reading yet
		}
		children, err = s.storedChildren(ctx, id)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.Damaged && errors.Is(err, fail.ErrCorrupt) {
		s.deadEnd = cmp.Or(s.deadEnd, &deadEnd{id, s.epoch.Load()})
		return false, nil
	}
	if err != nil {
		return false, err
	}
	found, err = s.index.Refresh(found)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return false, err
	}
	if found.Seen >= s.horizon() || found.Sealed != wasSealed || s.roots.isHeld(id) {
		return true, nil
	}
	if err := s.refresh(children); err != nil {
		return false, err
	}
	for _, c := range distinct(children) {
		s.dropRef(c.Item)
	}
	s.set(found.Item, index.Entry{})
	s.nodes.Forget(id)
	return false, nil
}

// storedChildren goes past the node cache, which has no use for dying nodes.
func (s *Store) storedChildren(ctx context.Context, id object.ID) ([]child, error) {
	o, err := s.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	node, err := manifest.Decode(o.Plain)
	if err != nil {
		return nil, err
	}
	return s.children(node)
}

// sweep searches packs for the unreferenced objects that their totals admit to:
// abandoned uploads, and garbage that was listed only in a process that died.
func (s *Store) sweep(ctx context.Context, quiet uint32) error {
	// Damaged frames cannot be found in their packs.
	s.mu.Lock()
	s.garbage = slices.AppendSeq(s.garbage, maps.Keys(s.damage.listed))
	s.mu.Unlock()
	if err := s.freeGarbage(ctx); err != nil {
		return err
	}
	for _, p := range s.packs.all() {
		s.mu.Lock()
		due := p.Loose > 0 && !p.swept && p.seen < min(quiet, s.horizon())
		p.swept = p.swept || due
		s.mu.Unlock()
		if !due {
			continue
		}
		_, err := s.scan(p, func(item pack.Item) error {
			found, err := s.index.Get(item.ID)
			if err != nil || found.Place != item.Place || found.Refs > 0 {
				return err
			}
			s.mu.Lock()
			s.garbage = append(s.garbage, item.ID)
			s.mu.Unlock()
			return nil
		})
		if err != nil {
			s.mu.Lock()
			p.Flawed = true // compaction finds out what is wrong with it
			s.mu.Unlock()
			return err
		}
		if err := s.freeGarbage(ctx); err != nil {
			return err
		}
	}
	return nil
}
