package store

import (
	"slices"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// [Store.Erase] removes what it can tie to an order, and waits for no writer. Two things may be left:
//
//   - remnants, which a publish that the order overtook still keeps (remnants.go);
//   - objects that no tree needs yet, which a lease keeps. Nothing tells whose bytes an upload
//     holds, or which chunks are a file's if its chunk list is unknown. Their packs are suspect
//     until each has joined a tree, or has been freed and erased.
//
// Until then the store gives neither by hash, and doesn't say that it has complied.

// MayBeWithdrawn reports whether a stored object may be a piece of a file that has been taken
// down, and of no other.
func (s *Store) MayBeWithdrawn(id object.ID) bool {
	if s.currentRemnants()[id] {
		return true
	}
	if !s.withdrawals().inForce() || s.Needed(id) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found, err := s.index.Get(id)
	if err != nil {
		return false // it can't be read either
	}
	if !found.Exists() || found.Refs > 0 {
		return false
	}
	suspect := s.options.TakesUploads || (s.erasure.listMissed && s.packs.get(found.Pack).Suspect)
	return suspect && s.isUnneeded(found.Item)
}

// Complied reports whether the disk is known to hold nothing of the files against which orders are
// in force, but for what other files need.
func (s *Store) Complied() bool {
	if len(s.currentRemnants()) > 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.remnants.orders.inForce() {
		return true
	}
	if s.rebuilding.Load() || len(s.overcounted) > 0 || s.erasure.cutShort {
		return false
	}
	for file := range s.erasure.files {
		if w, ordered := s.withdrawals()[file]; ordered && !w.Lifted {
			return false
		}
	}
	return !slices.ContainsFunc(s.packs.all(), s.mayHoldWithdrawn)
}

// mayHoldWithdrawn needs mu.
func (s *Store) mayHoldWithdrawn(p *packFile) bool {
	switch {
	case p.Withdrawn:
		return true
	case !p.Suspect:
		return false
	case s.erasure.listMissed:
		return p.Loose > 0 // even a spared one may be beneath that list
	default:
		return s.options.TakesUploads && p.Loose > p.spared
	}
}

// Contained reports whether all of a file that has been taken down stays, as a part of another.
func (s *Store) Contained(file object.ID) bool {
	w, ordered := s.withdrawals()[file]
	if !ordered || w.Lifted {
		return false
	}
	return slices.ContainsFunc(w.content(file), func(ref manifest.Ref) bool { return s.Needed(ref.ID) && !s.currentRemnants()[ref.ID] })
}
