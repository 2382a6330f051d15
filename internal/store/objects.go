package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// errUnreadable is the kind of damage that may pass.
var errUnreadable = fail.As(fail.ErrCorrupt, "the disk can't be read")

// Get returns an object, checked against its hash. It fails with
// [fail.ErrNotFound], or with [fail.ErrCorrupt] after noting the damage.
func (s *Store) Get(ctx context.Context, id object.ID) (o object.Object, err error) {
	_, _, err = s.read(id, nil, func(r object.Record) (err error) {
		o, err = r.Verify()
		return err
	})
	if err != nil {
		return object.Object{}, err
	}
	s.visitIfExpected(ctx, o)
	return o, nil
}

// Record returns an object as it is stored, checked only against its CRC, for a
// receiver that will verify it. The data is in buf's memory if buf has room.
func (s *Store) Record(id object.ID, buf []byte) (object.Record, error) {
	r, _, err := s.read(id, buf, nil)
	return r, err
}

// read returns an object's record, which must pass verify unless that is nil. It takes no
// lock, so it starts again if compaction moves the object meanwhile. A frame that fails
// where the index still points to it is damage: see damage.go.
func (s *Store) read(id object.ID, buf []byte, verify func(object.Record) error) (object.Record, index.Item, error) {
	for {
		found, err := s.index.Locate(id)
		if err != nil {
			s.wakeMaintenance()
			return object.Record{}, index.Item{}, errors.Join(err, s.usable())
		}
		if !found.Exists() {
			if err := s.absent(id); err != nil {
				return object.Record{}, index.Item{}, err
			}
			continue
		}
		r, err := s.readFrame(found, buf)
		if err == nil && verify != nil {
			err = verify(r)
		}
		if err == nil {
			if found.Damaged && verify != nil {
				s.setDamaged(found, false) // the disk has recovered
			}
			return r, found, nil
		}
		if err := s.usable(); err != nil {
			return object.Record{}, index.Item{}, err
		}
		if disk.IsBusy(err) {
			return object.Record{}, index.Item{}, fail.As(fail.ErrUnavailable, "read object %s: %w", id, err)
		}
		current := s.setDamaged(found, true)
		if current {
			kind := fail.ErrCorrupt
			if errors.Is(err, syscall.EIO) {
				kind = errUnreadable
			}
			return object.Record{}, index.Item{}, fail.As(kind, "object %s is damaged in %s: %v", id, pack.Name(found.Pack), err)
		}
	}
}

func (s *Store) readFrame(item index.Item, buf []byte) (object.Record, error) {
	p := s.packs.get(item.Pack)
	if p == nil {
		return object.Record{}, fs.ErrClosed
	}
	s.warmer.note(int(item.Length))
	buf = slices.Grow(buf[:0], int(item.Length))[:item.Length]
	if _, err := p.file.ReadAt(buf, int64(item.Offset)); err != nil {
		return object.Record{}, err
	}
	r, _, err := pack.Parse(buf, item.Place)
	if err == nil && r.ID != item.ID {
		err = fmt.Errorf("found %s in its place", r.ID)
	}
	return r, err
}

// absent explains a miss in the index. It returns nil if the object has since
// appeared, as it does when a rebuild ends.
func (s *Store) absent(id object.ID) error {
	if err := s.usable(); err != nil {
		return err
	}
	if now, err := s.index.Locate(id); err != nil || now.Exists() {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, wanted := s.damage.wanted[id]; wanted {
		return fail.As(fail.ErrCorrupt, "object %s has been lost from this store", id)
	}
	return fail.As(fail.ErrNotFound, "object %s is not in this store", id)
}

// arrival is an object that someone awaits.
type arrival struct {
	done    chan struct{}
	waiters int
}

// Await returns once the store has an object, or with the context's error.
func (s *Store) Await(ctx context.Context, id object.ID) error {
	found, err := s.index.Get(id)
	if err != nil || readable(found.Entry) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found, err = s.index.Refresh(found)
	if err != nil || readable(found.Entry) {
		return err
	}
	a := s.arrivals[id]
	if a == nil {
		a = &arrival{done: make(chan struct{})}
		s.arrivals[id] = a
	}
	a.waiters++
	s.mu.Unlock()
	select {
	case <-a.done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.mu.Lock()
	a.waiters--
	if a.waiters == 0 && s.arrivals[id] == a {
		delete(s.arrivals, id)
	}
	return err
}
