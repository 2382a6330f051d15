package store

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/harborline/slipway/internal/store/catalog"
)

// leasePrefix and a lease's name are the catalog's key for the epoch in which it began.
const leasePrefix = "lease/"

// The leaser keeps the open leases the same in the catalog and in the entryTable.
type leaser struct {
	gate    *changeGate
	entries *entryTable
	space   *diskSpace
	catalog *catalog.Catalog

	leasing sync.Mutex
}

func (ls *leaser) loadLeases() error {
	ls.entries.leases = map[string]uint32{}
	for name, text := range ls.catalog.Under(leasePrefix) {
		epoch, err := strconv.ParseUint(string(text), 10, 32)
		if err != nil {
			return fmt.Errorf("read the catalog: lease %q: %w", name, err)
		}
		ls.entries.leases[name] = uint32(epoch)
		ls.entries.epoch.Store(max(ls.entries.epoch.Load(), uint32(epoch)))
	}
	return nil
}

// Lease protects work in progress: until Release, nothing is freed that is put,
// sealed, or found by Has or Whole from now on. A lease that is already open
// keeps its start. It survives restarts, and after the next Sync a power cut.
func (ls *leaser) Lease(name string) error {
	return ls.changeLeases(func() error {
		if _, open := ls.entries.leases[name]; open {
			return nil
		}
		ls.entries.mu.Lock()
		ls.entries.epoch.Add(1)
		start := ls.entries.epoch.Load()
		ls.entries.leases[name] = start
		ls.entries.mu.Unlock()
		err := ls.space.writeCatalog(ls.catalog.SetLazily, leasePrefix+name, strconv.AppendUint(nil, uint64(start), 10))
		if err != nil {
			ls.endLease(name)
		}
		return err
	})
}

// Release ends a lease if it is open. A power cut may bring it back.
func (ls *leaser) Release(name string) error {
	return ls.changeLeases(func() error {
		if _, open := ls.entries.leases[name]; !open {
			return nil
		}
		err := ls.space.writeCatalog(ls.catalog.SetLazily, leasePrefix+name, nil)
		if err == nil {
			ls.endLease(name)
		}
		return err
	})
}

func (ls *leaser) endLease(name string) {
	ls.entries.mu.Lock()
	defer ls.entries.mu.Unlock()
	delete(ls.entries.leases, name)
	ls.gate.wakeMaintenance()
}

// Leases returns the names of the open leases, sorted.
func (ls *leaser) Leases() []string {
	ls.entries.mu.Lock()
	defer ls.entries.mu.Unlock()
	return slices.Sorted(maps.Keys(ls.entries.leases))
}

// oldestLeaseEpoch returns the epoch in which the oldest open lease began, or the next epoch if
// none is open. Objects used in that epoch or later are protected. The caller holds mu.
func (t *entryTable) oldestLeaseEpoch() uint32 {
	oldestLeaseEpoch := t.epoch.Load() + 1
	for _, start := range t.leases {
		oldestLeaseEpoch = min(oldestLeaseEpoch, start)
	}
	return oldestLeaseEpoch
}

// changeLeases runs one change to the leases at a time.
func (ls *leaser) changeLeases(change func() error) error {
	return ls.gate.change(func() error {
		ls.leasing.Lock()
		defer ls.leasing.Unlock()
		return change()
	})
}
