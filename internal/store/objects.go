package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// Put stores an object, or heals a damaged copy of it. The object is readable
// at once and durable after Sync. Until a sealed tree is committed or pinned
// with it, only a lease keeps it.
func (s *Store) Put(o object.Object) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	found, err := s.shield(o.ID)
	if err != nil || readable(found.Entry) {
		return err
	}
	if !found.Exists() { // healing goes on whatever else is stuck
		if err := s.admit(len(o.Data)); err != nil {
			return err
		}
	}
	s.unsyncedIntake.Add(int64(len(o.Data)))
	l := s.lockIntake()
	defer l.Unlock()
	err = s.append(l, o.Record, func(stored index.Entry) error {
		if found, err = s.index.Refresh(found); err == nil && !readable(found.Entry) {
			s.adopt(found.Item, stored)
		}
		return err
	})
	s.reserve.starved.Store(errors.Is(err, ErrFull))
	return err
}

// Has reports whether the store has a sound copy of an object. After a yes, the
// leases now open keep it as if it had just been put.
func (s *Store) Has(id object.ID) (bool, error) {
	e, err := s.rely(id)
	return readable(e), err
}

// Whole is Has for a node and everything beneath it: it reports whether the node
// is sealed. The zero ID, an empty tree, is whole.
func (s *Store) Whole(node object.ID) (bool, error) {
	if node.IsZero() {
		return true, nil
	}
	e, err := s.rely(node)
	return readable(e) && e.Sealed, err
}

func readable(e index.Entry) bool { return e.Exists() && !e.Damaged }

func (s *Store) rely(id object.ID) (index.Entry, error) {
	if err := s.enter(); err != nil {
		return index.Entry{}, err
	}
	defer s.leave()
	found, err := s.shield(id)
	return found.Entry, err
}

// shield looks an object up and, if it exists, marks it as seen in this epoch.
func (s *Store) shield(id object.ID) (index.Found, error) {
	found, err := s.index.Get(id)
	if err != nil || !found.Exists() {
		return found, err
	}
	s.mu.Lock()
	found, err = s.index.Refresh(found)
	changed := err == nil && found.Exists() && found.Seen != s.epoch
	if changed {
		seen := found.Entry
		seen.Seen = s.epoch
		s.set(found.Item, seen)
	}
	s.mu.Unlock()
	if changed && !found.Damaged {
		err = s.pace()
	}
	return found, err
}

// adopt points an object's entry at a newly written frame. It needs mu.
func (s *Store) adopt(old index.Item, stored index.Entry) {
	stored.Refs, stored.Sealed, stored.Seen = old.Refs, old.Sealed, s.epoch
	s.set(old, stored)
	if a := s.arrivals[old.ID]; a != nil {
		close(a.done)
		delete(s.arrivals, old.ID)
	}
}

// set is the only way to change an entry, and keeps the totals true. It needs mu.
func (s *Store) set(old index.Item, e index.Entry) {
	// Replay cannot tell when an object was put, and shields them all. What a tree
	// counts needs no shield, and with one would not go when that tree expires.
	if s.recovering && e.Refs > 0 {
		e.Seen = 0
	}
	s.index.Set(old.ID, e)
	s.packs.account(old.Entry, -1)
	s.packs.account(e, +1)
	s.damage.account(old, e)
}

// Get returns an object, checked against its hash. It fails with
// [fail.ErrNotFound], or with [fail.ErrCorrupt] after noting the damage.
func (s *Store) Get(_ context.Context, id object.ID) (o object.Object, err error) {
	_, err = s.read(id, nil, func(r object.Record) (err error) {
		o, err = r.Verify()
		return err
	})
	return o, err
}

// Record returns an object as it is stored, checked only against its CRC, for a
// receiver that will verify it. The data is in buf's memory if buf has room.
func (s *Store) Record(id object.ID, buf []byte) (object.Record, error) {
	return s.read(id, buf, nil)
}

func (s *Store) read(id object.ID, buf []byte, verify func(object.Record) error) (object.Record, error) {
	for {
		found, err := s.index.Get(id)
		if err != nil {
			s.nudge()
			return object.Record{}, errors.Join(err, s.usable())
		}
		if !found.Exists() {
			if err := s.absent(found); err != nil {
				return object.Record{}, err
			}
			continue
		}
		r, err := s.readFrame(found.Item, buf)
		if err == nil && verify != nil {
			err = verify(r)
		}
		if err == nil {
			if found.Damaged && verify != nil {
				s.setDamaged(found.Item, false) // the disk has recovered
			}
			return r, nil
		}
		if err := s.usable(); err != nil {
			return object.Record{}, err
		}
		if disk.IsBusy(err) {
			return object.Record{}, fail.As(fail.ErrUnavailable, "read object %s: %w", id, err)
		}
		if moved := !s.setDamaged(found.Item, true); !moved {
			return object.Record{}, fail.As(fail.ErrCorrupt, "object %s is damaged in %s: %v", id, pack.Name(found.Pack), err)
		}
	}
}

func (s *Store) readFrame(item index.Item, buf []byte) (object.Record, error) {
	p := s.packs.get(item.Pack)
	if p == nil {
		return object.Record{}, fs.ErrClosed
	}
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
func (s *Store) absent(miss index.Found) error {
	if err := s.usable(); err != nil {
		return err
	}
	if now, err := s.index.Refresh(miss); err != nil || now.Exists() {
		return err
	}
	id := miss.ID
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
	if found, err = s.index.Refresh(found); err != nil || readable(found.Entry) {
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
	if a.waiters--; a.waiters == 0 && s.arrivals[id] == a {
		delete(s.arrivals, id)
	}
	return err
}

// frames recycles the memory in which frames are put together.
var frames = sync.Pool{New: func() any { return new(pack.Frame) }}
