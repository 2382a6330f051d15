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
func (pw *packWriter) Sync() error {
	if err := pw.gate.beginChange(); err != nil {
		return err
	}
	defer pw.gate.endChange()
	pw.lanes.unsynced.Store(0)
	return pw.syncAll()
}

func (pw *packWriter) syncAll() error {
	if err := pw.syncPacks(); err != nil {
		return err
	}
	return wrapStep("sync the catalog", pw.space.withReserve(pw.catalog.Sync))
}

func (pw *packWriter) syncPacks() error {
	pw.syncing.Lock()
	defer pw.syncing.Unlock()
	if err := pw.rescue(); err != nil {
		return err
	}
	pw.entries.mu.Lock()
	sizes := map[*packFile]int64{}
	for _, p := range pw.entries.packs.unsynced {
		if !p.syncFailed {
			sizes[p] = p.Size
		}
	}
	newNames := pw.entries.packs.newNames
	pw.entries.packs.newNames = false
	pw.entries.mu.Unlock()

	var g errgroup.Group
	g.SetLimit(len(pw.lanes.content))
	for p, size := range sizes {
		g.Go(func() error {
			finished, err := pw.syncPack(p, size)
			if finished {
				pw.entries.packs.finished.Add(p.file)
			}
			return wrapStep("sync "+pack.Name(p.Number), err)
		})
	}
	var err error
	if newNames {
		err = wrapStep("sync the packs' folder", pw.packDir.Sync())
	}
	failed := errors.Join(err, g.Wait())
	pw.entries.mu.Lock()
	defer pw.entries.mu.Unlock()
	pw.entries.packs.newNames = pw.entries.packs.newNames || err != nil
	pw.entries.packs.unsynced = slices.DeleteFunc(pw.entries.packs.unsynced, func(p *packFile) bool { return p.synced == p.Size })
	return failed
}

// syncPack also reports whether the pack is now durable to its final length.
func (pw *packWriter) syncPack(p *packFile, size int64) (finished bool, err error) {
	err = p.file.Sync()
	pw.entries.mu.Lock()
	defer pw.entries.mu.Unlock()
	if err == nil {
		p.synced = size
		return !p.open.Load() && size == p.Size, nil
	}
	// Replay prefers the copy in the later pack, so rescued objects need a new one.
	for _, other := range pw.entries.packs.all() {
		other.open.Store(false)
	}
	p.syncFailed = true
	return false, err
}

// rescue rewrites the objects of packs whose sync has failed. The system may
// have dropped their pages and would still report a second sync as a success.
func (pw *packWriter) rescue() error {
	pw.entries.mu.Lock()
	syncFailed := slices.DeleteFunc(slices.Clone(pw.entries.packs.unsynced), func(p *packFile) bool { return !p.syncFailed || p.Objects == 0 })
	pw.entries.mu.Unlock()
	for _, p := range syncFailed {
		left, err := pw.evacuate(context.Background(), p)
		if err == nil && left > 0 {
			if !p.recounted { // only seals keep those that no held tree needs
				p.recounted = true
				pw.entries.distrustSeals()
			}
			err = fmt.Errorf("%d objects in %s were lost, and must be put again", left, pack.Name(p.Number))
		}
		if err != nil {
			return fmt.Errorf("recover from a failed sync: %w", err)
		}
	}
	return nil
}
