package store

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// leasePrefix and a lease's name are the catalog's key for the epoch in which it began.
const leasePrefix = "lease/"

func (s *Store) loadLeases() error {
	s.leases = map[string]uint32{}
	for name, text := range s.catalog.Under(leasePrefix) {
		epoch, err := strconv.ParseUint(string(text), 10, 32)
		if err != nil {
			return fmt.Errorf("read the catalog: lease %q: %w", name, err)
		}
		s.leases[name] = uint32(epoch)
		s.epoch.Store(max(s.epoch.Load(), uint32(epoch)))
	}
	return nil
}

// Lease protects work in progress: until Release, nothing is freed that is put,
// sealed, or found by Has or Whole from now on. A lease that is already open
// keeps its start. It survives restarts, and after the next Sync a power cut.
func (s *Store) Lease(name string) error {
	return s.changeLeases(func() error {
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
	return s.changeLeases(func() error {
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

// changeLeases runs one change to the leases at a time.
func (s *Store) changeLeases(change func() error) error {
	return s.change(func() error {
		s.leasing.Lock()
		defer s.leasing.Unlock()
		return change()
	})
}
