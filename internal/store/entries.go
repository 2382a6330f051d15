package store

import (
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
)

// Has reports whether the store has a sound copy of an object. After a yes, the
// leases now open keep it as if it had just been put.
func (s *Store) Has(id object.ID) (bool, error) { return s.has(id, false) }

// Whole is Has for a node and everything beneath it: it reports whether the node
// is sealed. The zero ID, an empty tree, is whole.
func (s *Store) Whole(node object.ID) (bool, error) {
	if node.IsZero() {
		return true, nil
	}
	return s.has(node, true)
}

func (s *Store) has(id object.ID, sealed bool) (bool, error) {
	if err := s.beginChange(); err != nil {
		return false, err
	}
	defer s.endChange()
	if s.protectInBase(id, sealed) {
		return true, s.checkpointIfDue()
	}
	found, err := s.protect(id)
	return readable(found.Entry) && (found.Sealed || !sealed), err
}

func readable(e index.Entry) bool { return e.Exists() && !e.Damaged }

// lookupAndProtect is protect for a caller that has not called beginChange.
func (s *Store) lookupAndProtect(id object.ID) (index.Found, error) {
	if err := s.beginChange(); err != nil {
		return index.Found{}, err
	}
	defer s.endChange()
	return s.protect(id)
}

// protect looks an object up and, if it exists, marks it as used in this epoch. The leases now
// open then keep it from being freed.
func (s *Store) protect(id object.ID) (index.Found, error) {
	found, err := s.index.Get(id)
	// An entry that already has this epoch needs no write: every open lease began in this epoch
	// or earlier.
	if err != nil || !found.Exists() || found.Seen == s.epoch.Load() {
		return found, err
	}
	s.mu.Lock()
	found, err = s.index.Refresh(found)
	changed := err == nil && found.Exists() && found.Seen != s.epoch.Load()
	if changed {
		seen := found.Entry
		seen.Seen = s.epoch.Load()
		s.set(found.Item, seen)
	}
	s.mu.Unlock()
	if changed && !found.Damaged {
		err = s.checkpointIfDue()
	}
	return found, err
}

// pointAt points an object's entry at a newly written frame. The caller holds mu.
func (s *Store) pointAt(old index.Item, stored index.Entry) {
	stored.Refs = old.Refs
	stored.Sealed = old.Sealed
	stored.Seen = s.epoch.Load()
	s.set(old, stored)
	if s.uncensused[old.ID] {
		s.wakeMaintenance()
	}
	if a := s.arrivals[old.ID]; a != nil {
		close(a.done)
		delete(s.arrivals, old.ID)
	}
	if s.onArrival != nil {
		s.onArrival(old.ID)
	}
}

// OnArrival has notify called for each object that becomes readable from now on.
// It is called under the store's lock, so it must be quick and not use the store.
func (s *Store) OnArrival(notify func(object.ID)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onArrival = notify
}

// set is the only way to change an entry, and keeps the totals true. The caller holds mu.
func (s *Store) set(old index.Item, e index.Entry) {
	// Replay can't tell when an object was put, so it protects them all. A referenced object
	// needs no protection, and with it would outlive its tree's expiry.
	if s.recovering && e.Refs > 0 {
		e.Seen = 0
	}
	if old.BelowZero() {
		s.noteUndercount()
	}
	s.index.Set(old.ID, e)
	s.packs.account(old.Entry, -1)
	s.packs.account(e, +1)
	s.damage.account(old, e)
	s.remnants.account(old, e)
	s.spares.account(&s.packs, old, e)
}
