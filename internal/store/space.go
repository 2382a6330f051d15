package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
)

const reserveName = "reserve"

// reserve is a file that holds disk space back from new objects, and from other
// programs, so that expiry and compaction can run on a full disk.
type reserve struct {
	sync.Mutex
	size    atomic.Int64 // 0 while it is spent
	starved atomic.Bool  // the last new object found no room
}

// admit decides whether that many bytes of new objects may be written.
func (s *Store) admit(size int) error {
	err := s.pace()
	if limit := s.options.DiskLimit; err == nil && limit > 0 && s.diskBytes()+s.catalog.Size()+max(s.reserve.size.Load(), s.reserveStep())+int64(size) > int64(limit) {
		err = fail.As(ErrFull, "the store has reached its disk limit of %v", limit)
	}
	if err == nil {
		err = explain("reserve room for clean-up", s.fillReserve())
	}
	if errors.Is(err, ErrFull) && !s.reserve.starved.Swap(true) {
		s.nudge()
	}
	return err
}

func (s *Store) diskBytes() int64 { return s.packs.bytes.Load() + s.index.Size() }

// leanIndexSize is an upper bound on the index with nothing in it to merge away.
func (s *Store) leanIndexSize() int64 { return s.packs.objects.Load() * index.EntryBytes * 9 / 8 }

// shrinkIndex is for a full store, where ordinary merges find no room and each
// object freed or moved would make the index larger.
func (s *Store) shrinkIndex() error {
	// After a crash the open leases shield all the garbage that follows the
	// checkpoint. A full store cannot afford that either.
	if s.index.Pending() > 0 {
		if err := s.checkpoint(); err != nil {
			return err
		}
	}
	if s.index.Size() <= s.leanIndexSize()+s.options.minPack/16 {
		return nil
	}
	return explain("shrink the index", s.spending(s.index.Squeeze))
}

// reserveNeed is room to rewrite one pack or the index, and the catalog.
func (s *Store) reserveNeed() int64 { return max(s.packSize(), s.leanIndexSize()) + s.catalog.Size() }

// reserveStep is what the reserve is raised to, since the store is growing.
func (s *Store) reserveStep() int64 { return s.reserveNeed() * 5 / 4 }

func (s *Store) fillReserve() error {
	need := s.reserveNeed()
	if s.reserve.size.Load() >= need {
		return nil
	}
	s.reserve.Lock()
	defer s.reserve.Unlock()
	if s.reserve.size.Load() >= need {
		return nil
	}
	f, err := s.dir.FS.OpenReadWrite(s.dir.Join(reserveName), "")
	if err != nil {
		return err
	}
	need = s.reserveStep()
	// A file system that cannot preallocate goes without.
	if err := f.Preallocate(0, need); disk.IsFull(err) {
		return errors.Join(err, f.Close())
	}
	s.reserve.size.Store(need)
	return f.Close()
}

// spending runs a step that frees space or records a decision. If the disk is
// full it gives up the reserve and runs the step again.
func (s *Store) spending(step func() error) error {
	err := step()
	if !disk.IsFull(err) {
		return err
	}
	s.reserve.Lock()
	defer s.reserve.Unlock()
	s.reserve.size.Store(0)
	if err := s.dir.Remove(reserveName); err != nil {
		return err
	}
	return step()
}

// explain names the step that failed, and marks a full disk as [ErrFull].
func explain(step string, err error) error {
	switch {
	case err == nil:
		return nil
	case disk.IsFull(err):
		return fail.As(ErrFull, "%s: %w", step, err)
	}
	return fmt.Errorf("%s: %w", step, err)
}
