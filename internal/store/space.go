package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/units"
)

// SetDiskLimit replaces [Options.DiskLimit].
func (s *Store) SetDiskLimit(limit units.Bytes) { s.diskLimit.Store(int64(limit)) }

// admit decides whether that many bytes of new objects may be written.
func (s *Store) admit(size int) error {
	err := s.checkpointIfDue()
	used := s.diskBytes() + s.catalog.Footprint() + max(s.reserve.Size(), s.reserveStep())
	if limit := units.Bytes(s.diskLimit.Load()); err == nil && limit > 0 && used+int64(size) > int64(limit) {
		err = fail.As(ErrFull, "the store has reached its disk limit of %v", limit)
	}
	if err == nil {
		err = wrapStep("reserve room for clean-up", s.fillReserve())
	}
	if errors.Is(err, ErrFull) && !s.full.Swap(true) {
		s.wakeMaintenance()
	}
	return err
}

// room is how many more bytes the disk and the limit allow, as far as is known.
func (s *Store) room() int64 {
	free, err := s.dir.FS.Free(s.dir.Path)
	if err != nil {
		return s.roomUnderLimit()
	}
	return min(int64(free), s.roomUnderLimit())
}

// roomUnderLimit is how many bytes the store's files may grow by.
func (s *Store) roomUnderLimit() int64 {
	limit := s.diskLimit.Load()
	if limit == 0 {
		return math.MaxInt64
	}
	return limit - s.diskBytes() - s.catalog.Footprint() - s.reserve.Size()
}

// makeRoomUnderLimit spends the reserve if clean-up needs that to write so many bytes, as it
// would on a disk of the limit's size.
func (s *Store) makeRoomUnderLimit(size int64) error {
	if size <= max(0, s.roomUnderLimit()) {
		return nil
	}
	return s.reserve.Release()
}

func (s *Store) diskBytes() int64 { return s.packs.bytes.Load() + s.index.Size() }

// leanIndexSize is an upper bound on the index with nothing in it to merge away.
func (s *Store) leanIndexSize() int64 {
	rows := len(s.packs.all()) + s.refs.HeldCount() // each about as large as an entry
	return (s.packs.objects.Load() + int64(rows)) * index.EntryBytes * 9 / 8
}

// shrinkIndex is for a full store, where ordinary merges find no room and each
// object freed or moved would make the index larger.
func (s *Store) shrinkIndex() error {
	// After a crash the open leases protect all the garbage that follows the
	// checkpoint. A full store cannot afford that either.
	if s.index.Pending() > 0 {
		if err := s.checkpoint(); err != nil {
			return err
		}
	}
	if s.index.Size() <= s.leanIndexSize()+s.minPack/16 {
		return nil
	}
	if err := s.makeRoomUnderLimit(s.leanIndexSize()); err != nil {
		return err
	}
	return wrapStep("shrink the index", s.withReserve(s.index.MergeAll))
}

// reserveNeed is room to rewrite one pack or the index, and the catalog.
func (s *Store) reserveNeed() int64 { return max(s.packSize(), s.leanIndexSize()) + s.catalog.Size() }

// ReserveFor is about the room that a store of that size holds back for clean-up, if its packs decide that.
func ReserveFor(size uint64) uint64 { return uint64(packSizeFor(int64(size), minPackSize)) * 5 / 4 }

// reserveStep is what the reserve is raised to, since the store is growing.
func (s *Store) reserveStep() int64 { return s.reserveNeed() * 5 / 4 }

func (s *Store) fillReserve() error {
	if s.options.NoReserve {
		return nil
	}
	return s.reserve.Fill(s.reserveNeed(), s.reserveStep())
}

// catalogPadding is the room that the catalog keeps, to record an expiry on a full disk.
func (s *Store) catalogPadding() int64 {
	if s.options.NoReserve {
		return 0
	}
	return s.minPack / 4
}

// withReserve runs a step that frees space or records a decision. If the disk is full, it
// releases the reserved space for the step to use.
func (s *Store) withReserve(step func() error) error { return s.reserve.Spend(step) }

// wrapStep names the step that failed, and marks a full disk as [ErrFull].
func wrapStep(step string, err error) error {
	switch {
	case err == nil:
		return nil
	case disk.IsFull(err):
		return fail.As(ErrFull, "%s: %w", step, err)
	}
	return fmt.Errorf("%s: %w", step, err)
}
