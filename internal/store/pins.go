package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/object"
)

// Pin seals and syncs a tree, and keeps it under a name until Unpin, across
// restarts. It replaces any tree that had the name.
func (s *Store) Pin(name string, tree object.ID) error {
	return s.PinAll(map[string]object.ID{name: tree})
}

// PinAll is Pin for many trees, by name, at the cost of one.
func (s *Store) PinAll(trees map[string]object.ID) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	release, err := s.hold(slices.Collect(maps.Values(trees)))
	defer release()
	if err != nil {
		return fmt.Errorf("pin a tree: %w", err)
	}
	s.editing.Lock()
	defer s.editing.Unlock()
	changes := map[string][]byte{}
	for name, tree := range trees {
		if old, pinned := s.roots.pins[name]; !pinned || old != tree {
			changes[pinPrefix+name] = []byte(tree.String())
		}
	}
	if err := s.writeCatalogAll(changes); err != nil {
		return err
	}
	for name, tree := range trees {
		old, pinned := s.roots.pins[name]
		s.roots.Lock()
		s.roots.pins[name] = tree
		s.roots.holds[tree]++
		s.roots.Unlock()
		if pinned {
			s.unhold(old)
		}
	}
	return nil
}

// Unpin drops a pin if it exists. It does not wait for the disk, so a power cut
// may bring the pin back, with its tree.
func (s *Store) Unpin(name string) error {
	return s.edit(func() error { return s.unpin(name, s.catalog.SetLazily) })
}

// unpin drops a pin, recording that with set. The caller holds editing.
func (s *Store) unpin(name string, set func(string, []byte) error) error {
	tree, ok := s.roots.pins[name]
	if !ok {
		return nil
	}
	if err := s.writeCatalog(set, pinPrefix+name, nil); err != nil {
		return err
	}
	defer s.unhold(tree)
	s.roots.Lock()
	defer s.roots.Unlock()
	delete(s.roots.pins, name)
	return nil
}

// Pins returns the pinned trees by name.
func (s *Store) Pins() map[string]object.ID {
	s.roots.Lock()
	defer s.roots.Unlock()
	return maps.Clone(s.roots.pins)
}

// Lease protects work in progress: until Release, nothing is freed that is put,
// sealed, or found by Has or Whole from now on. A lease that is already open
// keeps its start. It survives restarts, and after the next Sync a power cut.
func (s *Store) Lease(name string) error {
	return s.edit(func() error {
		if _, open := s.leases[name]; open {
			return nil
		}
		s.mu.Lock()
		s.epoch.Add(1)
		start := s.epoch.Load()
		s.leases[name] = start
		s.mu.Unlock()
		err := s.writeCatalog(s.catalog.SetLazily, leasePrefix+name, strconv.AppendUint(nil, uint64(start), 10))
		if err != nil {
			s.endLease(name)
		}
		return err
	})
}

// Release ends a lease if it is open. A power cut may bring it back.
func (s *Store) Release(name string) error {
	return s.edit(func() error {
		if _, open := s.leases[name]; !open {
			return nil
		}
		err := s.writeCatalog(s.catalog.SetLazily, leasePrefix+name, nil)
		if err == nil {
			s.endLease(name)
		}
		return err
	})
}

func (s *Store) endLease(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.leases, name)
	s.wakeMaintenance()
}

// Leases returns the names of the open leases, sorted.
func (s *Store) Leases() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.leases))
}

// oldestLeaseEpoch returns the epoch in which the oldest open lease began, or the next epoch if
// none is open. Objects used in that epoch or later are protected. The caller holds mu.
func (s *Store) oldestLeaseEpoch() uint32 {
	oldestLeaseEpoch := s.epoch.Load() + 1
	for _, start := range s.leases {
		oldestLeaseEpoch = min(oldestLeaseEpoch, start)
	}
	return oldestLeaseEpoch
}

// Meta returns what SetMeta last stored under a key, or nil and no error.
func (s *Store) Meta(key string) ([]byte, error) {
	if s.closed.Load() {
		return nil, ErrClosed
	}
	return bytes.Clone(s.catalog.Get(metaPrefix + key)), nil
}

// SetMeta durably stores a small value for the store's owner. An empty value
// deletes the key. All values are kept in memory.
func (s *Store) SetMeta(key string, value []byte) error {
	return s.edit(func() error { return s.writeCatalog(s.catalog.Set, metaPrefix+key, value) })
}

// edit runs a change to the catalog.
func (s *Store) edit(change func() error) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	s.editing.Lock()
	defer s.editing.Unlock()
	return change()
}
