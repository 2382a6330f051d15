package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/store/pack"
)

// Sync makes every object put so far durable, and every lease.
func (s *Store) Sync() error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	s.lanes.unsynced.Store(0)
	return s.syncAll()
}

func (s *Store) syncAll() error {
	if err := s.syncPacks(); err != nil {
		return err
	}
	return wrapStep("sync the catalog", s.withReserve(s.catalog.Sync))
}

func (s *Store) syncPacks() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.rescue(); err != nil {
		return err
	}
	s.mu.Lock()
	sizes := map[*packFile]int64{}
	for _, p := range s.packs.unsynced {
		if !p.syncFailed {
			sizes[p] = p.Size
		}
	}
	newNames := s.packs.newNames
	s.packs.newNames = false
	s.mu.Unlock()

	var g errgroup.Group
	g.SetLimit(len(s.lanes.content))
	for p, size := range sizes {
		g.Go(func() error {
			finished, err := s.syncPack(p, size)
			if finished {
				s.packs.finished.Add(p.file)
			}
			return wrapStep("sync "+pack.Name(p.Number), err)
		})
	}
	var err error
	if newNames {
		err = wrapStep("sync the packs' folder", s.packDir.Sync())
	}
	failed := errors.Join(err, g.Wait())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.newNames = s.packs.newNames || err != nil
	s.packs.unsynced = slices.DeleteFunc(s.packs.unsynced, func(p *packFile) bool { return p.synced == p.Size })
	return failed
}

// syncPack also reports whether the pack is now durable to its final length.
func (s *Store) syncPack(p *packFile, size int64) (finished bool, err error) {
	err = p.file.Sync()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		p.synced = size
		return !p.open && size == p.Size, nil
	}
	// Replay prefers the copy in the later pack, so rescued objects need a new one.
	for _, other := range s.packs.all() {
		other.open = false
	}
	p.syncFailed = true
	return false, err
}

// rescue rewrites the objects of packs whose sync has failed. The system may
// have dropped their pages and would still report a second sync as a success.
func (s *Store) rescue() error {
	s.mu.Lock()
	syncFailed := slices.DeleteFunc(slices.Clone(s.packs.unsynced), func(p *packFile) bool { return !p.syncFailed || p.Objects == 0 })
	s.mu.Unlock()
	for _, p := range syncFailed {
		left, err := s.evacuate(context.Background(), p)
		if err == nil && left > 0 {
			if !p.recounted { // only seals keep those that no held tree needs
				p.recounted = true
				s.distrustSeals()
			}
			err = fmt.Errorf("%d objects in %s were lost, and must be put again", left, pack.Name(p.Number))
		}
		if err != nil {
			return fmt.Errorf("recover from a failed sync: %w", err)
		}
	}
	return nil
}
