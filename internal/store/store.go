// Package store keeps a node's objects and versions on disk.
//
// Objects are appended to packs. Refs, leases and the owner's metadata are in the
// catalog. Those two are the source of truth. The index, which has each object's place,
// reference count and seal, is a checkpointed cache that [Open] brings up to date from them, or
// rebuilds whole.
//
// Three terms recur:
//
//   - A manifest node is sealed once everything beneath it is known to be present.
//   - A ref keeps a whole tree under a name. A retained version is one kind: see package refs.
//   - A lease keeps the objects of a tree that is still being written.
//
// The invariants, from which the order of every write follows:
//
//   - A sealed node's children are all present, and it counts each of them once. An entry that
//     has been taken down has no child.
//   - A tree is sealed and its packs are synced before the catalog names it.
//   - An object is freed only when nothing counts it, no open lease protects it, and no incomplete tree may need it.
//   - A checkpoint is saved only after the packs and the catalog that it relies on.
//   - A pack is deleted only when no checkpoint on disk points into it.
//
// collect.go explains how objects are freed, base.go why an update reads only what changed, and
// layout.go how files stay together on the disk.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// DirName is the store's folder inside a node's data folder.
const DirName = "store"

const (
	packDirName  = "packs"
	indexDirName = "index"
	lockName     = "lock"
)

var (
	// ErrFull means that the disk, or the limit set on it, has no room.
	ErrFull = errors.New("no room in the store")
	// ErrNotHeld is a version that this store does not have and has not seen expire.
	ErrNotHeld = refs.ErrNotHeld
	// ErrIndexDamaged is the read that finds the index unusable, which is then rebuilt.
	ErrIndexDamaged = index.ErrDamaged
	// ErrRebuilding is any use of the index until that has succeeded.
	ErrRebuilding = fail.As(fail.ErrUnavailable, "the store is rebuilding its index")
	// ErrClosed is any use of a store after Close.
	ErrClosed = fail.As(fail.ErrUnavailable, "the store is closed")
)

// FS is the file system under a store.
type FS = disk.FS

// OS is the real one.
var OS = disk.OS

// Options configure a store. The zero value is ready to use.
type Options struct {
	// Logger hears of damage and of failed background work.
	Logger *slog.Logger
	// DiskLimit is the size, reserve included, past which Put refuses new objects; 0 for none.
	DiskLimit units.Bytes
	// KeepFree is how much of the file system new objects must leave free. Clean-up may use it.
	KeepFree units.Bytes
	// MemoryBudget is shared by the node cache and the index's table. It is
	// taken only as needed. The default is 32 MiB.
	MemoryBudget units.Bytes
	// OpenPacks is how many finished packs may be open at once; by default 96.
	OpenPacks int
	// TakesUploads says that objects are put which no version may come to list. Nothing tells whose
	// bytes those hold, so while an order is in force they are erased as soon as they are freed.
	TakesUploads bool
	// Refetches says that the owner repairs what [Store.Damaged] lists at once, beside [Store.Maintain].
	// A lost pack is then left to that repair for a while, which spares a recount: see refetch.go.
	Refetches bool
	// NoReserve holds no disk space back for clean-up. It is for a store that is open only briefly, and may fail when full.
	NoReserve bool
	// FS is the file system; by default [OS].
	FS FS
}

// Store is one process's hold on a store folder. All its methods are safe for concurrent use.
//
// It is made of parts, each of which keeps one invariant, and uses only those above it here.
//
// Locks are taken in this order: withdrawing, rereading, changes, collecting, checkpointing,
// syncing, a lane, the reserve, leasing, mu. The refs may be read under any of them.
type Store struct {
	*changeGate
	*entryTable
	*objectReader
	*diskSpace
	*leaser
	*packWriter
	*checkpointer
	*discloser
	*refCounter
	*compactor
	*withholder
	*eraser
	*recoverer
	*collector
	*scrubber
	*summarizer
	*defragmenter

	excused sync.Map // of trees: see [Store.Excuse]

	// The settings and the open files, of which each part is given those that it needs.
	options Options
	minPack int64
	log     *slog.Logger
	dir     disk.Dir
	packDir disk.Dir
	lock    io.Closer
	catalog *catalog.Catalog
	refs    *refs.List
	index   *index.Index

	searched searchedTrees
}

// Open opens the store in dir, creating it if need be. After a crash it redoes
// the work since the last checkpoint; with a lost index it reads every pack that has no summary.
func Open(dir string, o Options) (*Store, error) { return openSized(dir, o, minPackSize) }

// openSized is Open with the size below which no pack is closed.
func openSized(dir string, o Options, minPack int64) (*Store, error) {
	s := &Store{options: o, minPack: minPack, log: cmp.Or(o.Logger, slog.New(slog.DiscardHandler))}
	s.dir = disk.Dir{FS: cmp.Or(o.FS, disk.OS), Path: dir}
	s.packDir = s.dir.Sub(packDirName)
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open store %s: %w", dir, errors.Join(err, s.release()))
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if err := s.packDir.Make(); err != nil {
		return err
	}
	lock, err := s.dir.FS.Lock(s.dir.Join(lockName))
	if err != nil {
		return fmt.Errorf("lock it (is another slipway using it?): %w", err)
	}
	s.lock = lock
	reserve := disk.OpenReserve(s.dir)
	var skipped int
	if s.catalog, skipped, err = catalog.Open(s.dir, s.catalogPadding()); err != nil {
		return err
	}
	if skipped > 0 {
		s.log.Warn("skipped torn or damaged lines in the store's catalog", "lines", skipped)
	}
	if s.refs, err = refs.Load(reservedCatalog{s.catalog, reserve}, func() { s.wakeMaintenance() }); err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	var state []byte
	if s.index, state, err = index.Open(s.dir.Sub(indexDirName)); err != nil {
		return err
	}
	s.assemble(reserve)
	if err := s.loadLeases(); err != nil {
		return err
	}
	if err := s.start(state); err != nil {
		s.shut()
		return err
	}
	s.disclosePublicRefs() // a checkpoint may have come between a tree's seals and its marks
	return nil
}

// Close saves a checkpoint, so that the next Open has nothing to redo, and
// releases the folder. It needs no room: only [Store.Sync] and refs promise that objects are durable.
func (s *Store) Close() error {
	if !s.shut() {
		return nil
	}
	if s.index.Damaged() || s.rebuilding.Load() {
		return errors.Join(s.syncAll(), s.index.Forget(), s.release())
	}
	err := s.checkpoint()
	if disk.IsFull(err) {
		s.log.Warn("the disk is too full for a checkpoint, so the next start reads the newest packs again", "error", err)
		err = nil
	}
	return errors.Join(err, s.release())
}

func (s *Store) release() (err error) {
	if s.entryTable != nil {
		err = s.packs.close()
	}
	if s.index != nil {
		err = errors.Join(err, s.index.Close())
	}
	if s.catalog != nil {
		err = errors.Join(err, s.catalog.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Stats describe a store at one moment.
type Stats struct {
	Objects    int64
	LiveBytes  int64 // the objects as stored
	DiskBytes  int64 // packs, with what compaction has yet to reclaim, and the index
	Versions   int
	Damaged    int       // objects known to be unreadable, or missing from a held tree
	Full       bool      // the last new object was refused for lack of room
	ScrubbedAt time.Time // when the scrub last finished a pass; zero if it never has
}

// Stats is cheap.
func (s *Store) Stats() Stats {
	kept := s.refs.Kept()
	stats := Stats{Versions: kept.Count - kept.Freeing, Full: s.full.Load(), ScrubbedAt: s.scrubbedAt()}
	s.mu.Lock()
	defer s.mu.Unlock()
	stats.Objects = s.packs.objects.Load()
	stats.DiskBytes = s.diskBytes()
	stats.Damaged = s.damage.flagged + len(s.damage.wanted)
	stats.LiveBytes = s.packs.live
	return stats
}

// catalogPadding is the room that the catalog keeps, to record an expiry on a full disk.
func (s *Store) catalogPadding() int64 {
	if s.options.NoReserve {
		return 0
	}
	return s.minPack / 4
}
