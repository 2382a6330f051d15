package store

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// diskSpace keeps the store within its limit, and keeps the room that clean-up needs to make more.
type diskSpace struct {
	entries *entryTable
	options Options
	minPack int64
	dir     disk.Dir
	index   *index.Index
	catalog *catalog.Catalog
	refs    *refs.List

	reserve    *disk.Reserve
	diskLimit  atomic.Int64 // 0 for none
	keepFree   atomic.Int64
	unsavedRun atomic.Int64          // the size of the index run that is being written
	unwritten  atomic.Int64          // the size of the new objects that are on their way to packs
	summaries  atomic.Int64          // the size of the packs' summaries
	full       atomic.Bool           // the last new object found no room
	refusal    atomic.Pointer[error] // the latest for want of room, which is set before full
}

// SetDiskLimit replaces [Options.DiskLimit].
func (sp *diskSpace) SetDiskLimit(limit units.Bytes) { sp.diskLimit.Store(int64(limit)) }

// SetKeepFree replaces [Options.KeepFree].
func (sp *diskSpace) SetKeepFree(room units.Bytes) {
	sp.keepFree.Store(int64(min(room, math.MaxInt64/2)))
}

// checkKeepsFree refuses so many bytes of new objects if they would leave less free than [Options.KeepFree].
func (sp *diskSpace) checkKeepsFree(size int64) error {
	keep := sp.keepFree.Load()
	if keep == 0 {
		return nil
	}
	free, err := sp.dir.FS.Free(sp.dir.Path)
	if err == nil && int64(free)-size-max(sp.reserveStep()-sp.reserve.Size(), 0) < keep {
		return fail.As(ErrFull, "the disk has %v free, and keep_free is %v", units.Bytes(free), units.Bytes(keep))
	}
	return nil
}

// room is how many more bytes the disk and the limit allow, as far as is known.
func (sp *diskSpace) room() int64 {
	free, err := sp.dir.FS.Free(sp.dir.Path)
	if err != nil {
		return sp.roomUnderLimit()
	}
	return min(int64(free), sp.roomUnderLimit())
}

// roomUnderLimit is how many bytes the store's files may grow by.
func (sp *diskSpace) roomUnderLimit() int64 {
	limit := sp.diskLimit.Load()
	if limit == 0 {
		return math.MaxInt64
	}
	return limit - sp.diskBytes() - sp.unfinishedRuns() - sp.catalog.Footprint() - sp.reserve.Size()
}

// makeRoomUnderLimit spends the reserve if clean-up needs that to write so many bytes, as it
// would on a disk of the limit's size.
func (sp *diskSpace) makeRoomUnderLimit(size int64) error {
	if size <= max(0, sp.roomUnderLimit()) {
		return nil
	}
	return sp.reserve.Release()
}

func (sp *diskSpace) diskBytes() int64 {
	return sp.entries.packs.bytes.Load() + sp.index.Size() + sp.summaries.Load()
}

func (sp *diskSpace) unfinishedRuns() int64 { return sp.unsavedRun.Load() + sp.index.MergingSize() }

// leanIndexSize is an upper bound on the index with nothing in it to merge away.
func (sp *diskSpace) leanIndexSize() int64 {
	rows := len(sp.entries.packs.all()) + sp.refs.HeldCount() // each about as large as an entry
	return (sp.entries.packs.objects.Load() + int64(rows)) * index.EntryBytes * 9 / 8
}

// reserveNeed is room to rewrite one pack or the index, and the catalog.
func (sp *diskSpace) reserveNeed() int64 {
	return max(sp.packSize(), sp.leanIndexSize()) + sp.catalog.Size()
}

// ReserveFor is about the room that a store of that size holds back for clean-up, if its packs decide that.
func ReserveFor(size uint64) uint64 { return uint64(packSizeFor(int64(size), minPackSize)) * 5 / 4 }

// reserveStep is what the reserve is raised to, since the store is growing.
func (sp *diskSpace) reserveStep() int64 { return sp.reserveNeed() * 5 / 4 }

// fillReserve raises the reserve, if the limit allows that. New objects leave room for it either way.
func (sp *diskSpace) fillReserve() error {
	if sp.options.NoReserve {
		return nil
	}
	if sp.reserveStep()-sp.reserve.Size() > sp.roomUnderLimit() {
		return nil
	}
	return sp.reserve.Fill(sp.reserveNeed(), sp.reserveStep())
}

// withReserve runs a step that frees space or records a decision. If the disk is full, it
// releases the reserved space for the step to use.
func (sp *diskSpace) withReserve(step func() error) error { return sp.reserve.Spend(step) }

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

func (sp *diskSpace) packSize() int64 {
	return packSizeFor(sp.entries.packs.bytes.Load(), sp.minPack)
}

// writeCatalog writes a key of the catalog, with Set or SetLazily.
func (sp *diskSpace) writeCatalog(set func(string, []byte) error, key string, value []byte) error {
	return wrapStep("write the catalog", sp.withReserve(func() error { return set(key, value) }))
}
