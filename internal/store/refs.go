package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/refs"
)

// Refs returns the refs of some kinds, or with none given, every tree that the store must keep.
// The highest priority comes first, and within it the highest number.
func (s *Store) Refs(only ...refs.Kind) []refs.Ref { return s.refs.All(only...) }

// IncompleteRefs returns the refs that have lost objects, in the same order. Damaged lists what
// they lack, and Maintain, Recheck or a new Commit notices when it has all been put.
func (s *Store) IncompleteRefs() []refs.Ref { return s.refs.Incomplete() }

// AcquireRef keeps a ref's tree until release, even if the ref ends. It fails if that has happened already.
func (s *Store) AcquireRef(ref refs.Ref) (release func(), ok bool) { return s.refs.Acquire(ref) }

// AddRefs seals and syncs trees, and keeps them across restarts, at the cost of one. Each ref
// replaces any with its kind and name. A version needs [Store.Commit].
func (s *Store) AddRefs(added ...refs.Ref) error {
	trees := make([]object.ID, len(added))
	for i, ref := range added {
		trees[i] = ref.Tree
	}
	if err := s.keep(trees, func() error { return s.refs.Add(added...) }); err != nil {
		return wrapStep("keep a tree", err)
	}
	for _, ref := range added {
		if ref.Kind.IsPublic() {
			s.Disclose(ref.Tree)
		}
	}
	return nil
}

// RemoveRef ends a ref, if the store has it, in the way that its [refs.Lifetime] says. The bytes
// of a disposable one leave the packs when any file is next taken down, if not before.
func (s *Store) RemoveRef(ref refs.Ref) error {
	if ref.Kind.Lifetime() == refs.Disposable {
		return s.removeAndFree(ref, forSpace)
	}
	return s.change(func() error { return s.refs.Remove(ref) })
}

// keep makes trees whole, counted and durable, and holds them while name gives them refs.
func (s *Store) keep(trees []object.ID, name func() error) error {
	return s.change(func() error {
		defer s.refs.Hold(trees...)()
		for _, tree := range trees {
			if err := s.countOrExcuse(tree); err != nil {
				return err
			}
		}
		s.lanes.unsynced.Store(0)
		if err := s.syncPacks(); err != nil {
			return err
		}
		defer s.checkpointIfReplayIsSlow()
		return name()
	})
}

// Excuse lets a tree be given refs, until the store is closed, though it lacks objects. They are then
// among the [Store.IncompleteRefs], as if the objects had been lost afterwards.
func (s *Store) Excuse(tree object.ID) { s.excused.Store(tree, true) }

func (s *Store) countOrExcuse(tree object.ID) error {
	err := s.count(context.Background(), tree)
	_, incomplete := errors.AsType[*MissingError](err)
	if _, excused := s.excused.Load(tree); !incomplete || !excused {
		return err
	}
	t := s.entryTable
	t.noteLacking(tree)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.maybeUncounted, tree) {
		t.maybeUncounted = append(t.maybeUncounted, tree)
	}
	t.spares.current = false
	t.gate.wakeMaintenance()
	return nil
}

// reservedCatalog is the catalog, with writes that may spend the reserve.
type reservedCatalog struct {
	*catalog.Catalog
	reserve *disk.Reserve
}

func (c reservedCatalog) SetAll(values map[string][]byte) error {
	return wrapStep("write the catalog", c.reserve.Spend(func() error { return c.Catalog.SetAll(values) }))
}

func (c reservedCatalog) SetLazily(key string, value []byte) error {
	return wrapStep("write the catalog", c.reserve.Spend(func() error { return c.Catalog.SetLazily(key, value) }))
}

// HoldTree seals a tree, and keeps it as a reader keeps an expired version: until release, and not across a restart.
func (s *Store) HoldTree(ctx context.Context, tree object.ID) (release func(), _ error) {
	release = s.refs.AcquirePart(tree)
	if err := s.change(func() error { return s.count(ctx, tree) }); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// AcquirePart keeps a node of an acquired version, and all beneath it, until release. The version may then be released.
func (s *Store) AcquirePart(node object.ID) (release func()) { return s.refs.AcquirePart(node) }
