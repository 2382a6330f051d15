package disk

import (
	"errors"
	"sync"
	"sync/atomic"
)

// A Reserve is a file that holds disk space back, from its owner's other files
// and from other programs, for the writes that make room on a full disk.
type Reserve struct {
	dir  Dir
	mu   sync.Mutex
	size atomic.Int64 // 0 while it is spent
}

const reserveName = "reserve"

// OpenReserve returns the reserve in a directory, as an earlier process left it.
func OpenReserve(dir Dir) *Reserve {
	r := &Reserve{dir: dir}
	_ = dir.dropIfShared(reserveName) // if it stays, it is only of no use
	r.size.Store(dir.sizeOf(reserveName))
	return r
}

// Size returns how many bytes are held back.
func (r *Reserve) Size() int64 { return r.size.Load() }

// Fill raises the reserve to want bytes, if it has fewer than need. On a disk
// that is too full for that, it keeps what it got.
func (r *Reserve) Fill(need, want int64) error {
	if r.Size() >= need {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	have := r.Size()
	if have >= need {
		return nil
	}
	f, err := r.dir.FS.Update(r.dir.Join(reserveName), 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Allocate(have, want-have), f.Close()); err != nil {
		// Less than need, so that the next call tries again.
		r.size.Store(min(r.dir.sizeOf(reserveName), need-1))
		return err
	}
	r.size.Store(want)
	return nil
}

// Spend runs a step that frees space or records a decision. If the disk is full
// it gives up the reserve and runs the step again.
func (r *Reserve) Spend(step func() error) error {
	err := step()
	if !IsFull(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.release(); err != nil {
		return err
	}
	return step()
}

// Release gives up the reserve until the next Fill.
func (r *Reserve) Release() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.release()
}

func (r *Reserve) release() error {
	r.size.Store(0)
	return r.dir.Remove(reserveName)
}
