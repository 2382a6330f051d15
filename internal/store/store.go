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
// collect.go explains how objects are freed.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/overlap"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/units"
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
	// MemoryBudget is shared by the node cache and the index's table. It is
	// taken only as needed. The default is 32 MiB.
	MemoryBudget units.Bytes
	// OpenPacks is how many finished packs may be open at once; by default 96.
	OpenPacks int
	// TakesUploads says that objects are put which no version may come to list. Nothing tells whose
	// bytes those hold, so while an order is in force they are erased as soon as they are freed.
	TakesUploads bool
	// NoReserve holds no disk space back for clean-up. It is for a store that is open only briefly, and may fail when full.
	NoReserve bool
	// FS is the file system; by default [OS].
	FS FS
}

// Store is one process's hold on a store folder. All its methods are safe for
// concurrent use.
//
// Locks are taken in the order of the fields below.
type Store struct {
	options    Options
	minPack    int64
	log        *slog.Logger
	dir        disk.Dir
	packDir    disk.Dir
	lock       io.Closer
	index      *index.Index
	catalog    *catalog.Catalog
	nodes      *manifest.Cache
	budget     int                            // of memory
	overlap    atomic.Pointer[overlap.Finder] // changes under mu
	baseReads  atomic.Int64
	savedReads atomic.Int64  // the reads up to the last checkpoint
	tableLimit int           // changed index entries that call for a checkpoint
	wake       chan struct{} // tells Maintain that there may be work
	urgent     chan struct{} // and that it should not wait for more
	helpers    chan struct{} // a token for each goroutine that Seal may add
	background sync.WaitGroup

	withdrawing sync.Mutex
	rereading   sync.Mutex
	nextReread  time.Time // under rereading

	// gate is shared by everything that changes the store, and held exclusively to
	// close it or rebuild its index. Reads do not take it.
	gate       sync.RWMutex
	closed     atomic.Bool
	rebuilding atomic.Bool                 // a miss in the index proves nothing
	withdrawn  atomic.Pointer[withdrawals] // changes under mu

	collecting    sync.Mutex
	checkpointing sync.Mutex
	postponed     atomic.Bool // no checkpoint is due until a recount has ended
	flushing      atomic.Bool // a background checkpoint has been started
	syncing       sync.Mutex
	lanes         lanes
	warmer        indexWarmer
	defragmented  atomic.Uint64 // the last version whose files were
	reserve       *disk.Reserve // for clean-up on a full disk
	diskLimit     atomic.Int64  // 0 for none
	full          atomic.Bool   // the last new object found no room
	leasing       sync.Mutex    // orders changes to leases
	refs          *refs.List    // may be read under mu

	// mu orders changes to index entries and guards what is derived from them.
	mu             sync.Mutex
	packs          packTable
	epoch          atomic.Uint32     // rises with each lease; may be read without mu
	restarted      uint32            // the epoch in which the index was last recovered
	leases         map[string]uint32 // the epoch in which each began
	counted        countedTrees
	released       map[object.ID]bool // counted trees that may no longer be held
	garbage        []object.ID        // objects that have lost their last reference
	maybeUncounted []object.ID        // held trees that may be uncounted, after a restart or a recount
	unreadableNode *unreadableNode
	miscounted     bool               // the counts and seals may be untrue; see recount.go
	undercounted   bool               // and a count may be too low
	overcounted    map[object.ID]int  // the changes to each withdrawal that no census has covered
	census         *census            // nil unless one is under way
	uncensused     map[object.ID]bool // the sealed nodes that a census couldn't read
	// carriers are the sealed nodes above an entry that counts a file against an order in force,
	// as in a publish that the order overtook. No lease keeps them.
	carriers   map[object.ID]bool
	remnants   remnants
	erasure    erasure
	recovering bool
	damage     damage
	spares     spares
	arrivals   map[object.ID]*arrival
	onArrival  func(object.ID) // nil until OnArrival
}

// Open opens the store in dir, creating it if need be. After a crash it redoes
// the work since the last checkpoint; with a lost index it reads every pack.
func Open(dir string, o Options) (*Store, error) { return openSized(dir, o, minPackSize) }

// openSized is Open with the size below which no pack is closed.
func openSized(dir string, o Options, minPack int64) (*Store, error) {
	s := newStore(dir, o, minPack)
	if err := s.open(); err != nil {
		s.shut()
		return nil, fmt.Errorf("open store %s: %w", dir, errors.Join(err, s.release()))
	}
	return s, nil
}

func newStore(dir string, o Options, minPack int64) *Store {
	const tableEntryBytes = 128 // in a map, at its average load
	budget := int(cmp.Or(o.MemoryBudget, 32<<20))
	s := &Store{
		options:    o,
		minPack:    minPack,
		warmer:     indexWarmer{limit: warmShare * int64(budget), due: make(chan struct{}, 1)},
		budget:     budget,
		log:        cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		dir:        disk.Dir{FS: cmp.Or(o.FS, disk.OS), Path: dir},
		tableLimit: budget / 4 / tableEntryBytes, // as much again may be frozen
		wake:       make(chan struct{}, 1),
		urgent:     make(chan struct{}, 1),
		helpers:    make(chan struct{}, parallelism()-1),
		arrivals:   map[object.ID]*arrival{},
	}
	s.packs.finished.Size = o.OpenPacks
	s.SetDiskLimit(o.DiskLimit)
	s.packDir = s.dir.Sub(packDirName)
	s.nodes = manifest.NewCache(s, budget/2)
	s.forgetBases(nil)
	s.damage.changed = make(chan struct{})
	s.damage.supplied = s.urgent
	return s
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
	s.reserve = disk.OpenReserve(s.dir)
	var skipped int
	if s.catalog, skipped, err = catalog.Open(s.dir, s.catalogPadding()); err != nil {
		return err
	}
	if skipped > 0 {
		s.log.Warn("skipped torn or damaged lines in the store's catalog", "lines", skipped)
	}
	if err := errors.Join(s.loadRefs(), s.loadLeases()); err != nil {
		return err
	}
	var state []byte
	if s.index, state, err = index.Open(s.dir.Sub(indexDirName)); err != nil {
		return err
	}
	s.gate.Lock()
	defer s.gate.Unlock()
	if !s.index.Damaged() {
		err = s.recover(state)
	}
	if s.index.Damaged() {
		return s.rebuild()
	}
	return err
}

// Close saves a checkpoint, so that the next Open has nothing to redo, and
// releases the folder.
func (s *Store) Close() error {
	if !s.shut() {
		return nil
	}
	if s.index.Damaged() || s.rebuilding.Load() {
		return errors.Join(s.syncAll(), s.index.Forget(), s.release())
	}
	return errors.Join(s.checkpoint(), s.release())
}

// shut waits out all changes and refuses new ones. It reports whether it was first.
func (s *Store) shut() (first bool) {
	s.gate.Lock()
	first = !s.closed.Swap(true)
	s.gate.Unlock()
	s.background.Wait()
	return first
}

func (s *Store) release() error {
	err := s.packs.close()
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

// beginChange takes the gate for a change to the store. Unless it fails, endChange must follow.
func (s *Store) beginChange() error {
	s.gate.RLock()
	if err := s.usable(); err != nil {
		s.gate.RUnlock()
		return err
	}
	return nil
}

func (s *Store) endChange() {
	s.gate.RUnlock()
	if s.index.Damaged() {
		s.wakeMaintenance()
	}
}

// change runs work between beginChange and endChange.
func (s *Store) change(work func() error) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	return work()
}

func (s *Store) usable() error {
	switch {
	case s.closed.Load():
		return ErrClosed
	case s.rebuilding.Load():
		return ErrRebuilding
	}
	return nil
}

func (s *Store) wakeMaintenance() { signal(s.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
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
