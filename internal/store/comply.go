package store

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/delta"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/pack"
)

// [Store.Erase] removes what it can tie to an order, and waits for no writer. Two things may be left:
//
//   - remnants, which a publish that the order overtook still keeps (remnants.go);
//   - objects that no tree needs yet, which a lease keeps. Nothing tells whose bytes an upload
//     holds, or which chunks are a file's if its chunk list is unknown. Their packs are suspect
//     until each has joined a tree, or has been freed and erased. Manifest nodes don't count.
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

// clearSuspects clears the packs whose unreferenced objects have all joined a tree or been freed.
func (s *Store) clearSuspects() {
	s.mu.Lock()
	defer s.mu.Unlock()
	anyLeft := false
	for _, p := range s.packs.all() {
		p.Suspect = p.Suspect && p.Loose > 0
		anyLeft = anyLeft || p.Suspect
	}
	s.erasure.listMissed = s.erasure.listMissed && anyLeft
}

// reviewSuspects clears the packs whose unreferenced objects are all manifest nodes, as a publish
// that was worked out twice leaves them. It stops at the first that stays suspect. The collector must be kept out.
func (s *Store) reviewSuspects(ctx context.Context) {
	for _, p := range s.packs.all() {
		s.mu.Lock()
		due := p.Suspect && s.mayHoldWithdrawn(p)
		s.mu.Unlock()
		if !due {
			continue
		}
		if s.mayBePiece(ctx, p, p.piece) {
			return
		}
		intact, err := s.scan(p, func(item pack.Item) error {
			if s.mayBePiece(ctx, p, item.ID) {
				p.piece = item.ID
				return errStaysSuspect
			}
			return ctx.Err()
		})
		if err != nil {
			return
		}
		s.mu.Lock()
		p.Suspect = !intact
		s.mu.Unlock()
	}
}

var errStaysSuspect = errors.New("the pack may have a piece of a withdrawn file")

// mayBePiece reports whether a pack has an unreferenced object that may be, or keep, a part of an unknown file.
func (s *Store) mayBePiece(ctx context.Context, p *packFile, id object.ID) bool {
	found, err := s.index.Get(id)
	if err != nil {
		return true
	}
	s.mu.Lock()
	known := s.spares.ids[id] && !s.erasure.listMissed
	s.mu.Unlock()
	if found.Pack != p.Number || found.Refs > 0 || known {
		return false
	}
	node, err := s.storedNode(ctx, id)
	if err != nil {
		return true
	}
	return found.Sealed && (node.ChunkList || delta.IsTree(node))
}

// Contained reports whether all of a file that has been taken down stays, as a part of another.
func (s *Store) Contained(file object.ID) bool {
	w, ordered := s.withdrawals()[file]
	if !ordered || w.Lifted {
		return false
	}
	return slices.ContainsFunc(w.content(file), func(ref manifest.Ref) bool { return s.Needed(ref.ID) && !s.currentRemnants()[ref.ID] })
}
