package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	// collectGap spaces collections, so that a burst of changes shares one. An
	// expiry does not wait: it may free much of the disk.
	collectGap = time.Second
	// tick is how often stray writes are synced. An object that nothing has
	// ever referenced lasts at least this long, even with no lease.
	tick = 15 * time.Second
)

// Maintain collects garbage, compacts and defragments packs, rebuilds a damaged index and slowly
// reads everything in search of damage, until the context ends or the store
// closes. It logs failures and tries again. It fails only with [ErrDeleted].
func (s *Store) Maintain(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.collectLoop(ctx) })
	g.Go(func() error { return s.scrubLoop(ctx) })
	g.Go(func() error { return s.layoutLoop(ctx) })
	g.Go(func() error { return s.summaryLoop(ctx) })
	g.Go(func() error { return s.warmer.run(ctx, s.index) })
	if err := g.Wait(); errors.Is(err, ErrDeleted) {
		return err
	}
	return nil
}

// ErrDeleted means that the store's folder has gone from under it. Opened again, it starts afresh.
var ErrDeleted = errors.New("the store's folder was deleted while in use")

func (gc *collector) checkFolder() error {
	for _, path := range []string{gc.packDir.Path, gc.dir.Join(lockName)} {
		if _, err := gc.dir.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: there is no %s; start the server again, and it fetches what it has lost", ErrDeleted, path)
		}
	}
	return nil
}

func (gc *collector) collectLoop(ctx context.Context) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var quietSince, lastTick uint32
	complain := rate.Sometimes{Interval: 10 * time.Minute}
	for {
		if err := gc.checkFolder(); err != nil {
			return err
		}
		gc.entries.limitRefetch(time.Now())
		gc.offerNewestIfWhole(ctx)
		err := gc.collect(ctx, quietSince)
		if errors.Is(err, ErrClosed) || ctx.Err() != nil {
			return err
		}
		if err != nil {
			complain.Do(func() { gc.log.Warn("store clean-up failed and will be tried again", "error", err) })
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(collectGap):
		case <-gc.gate.urgent:
		}
		if gc.entries.awaitsRefetch() || (err == nil && gc.repairing()) {
			gc.gate.wakeMaintenance()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-gc.gate.wake:
		case <-ticker.C:
			gc.entries.mu.Lock()
			gc.entries.epoch.Add(1)
			quietSince = lastTick
			lastTick = gc.entries.epoch.Load()
			gc.entries.mu.Unlock()
			if err := gc.syncOrCheckpoint(); err != nil && !errors.Is(err, ErrClosed) {
				complain.Do(func() { gc.log.Warn("store sync failed and will be tried again", "error", err) })
			}
		}
	}
}

// syncOrCheckpoint syncs stray writes, and saves a checkpoint if a restart would otherwise
// have much to read.
func (gc *collector) syncOrCheckpoint() error {
	if err := gc.gate.beginChange(); err != nil {
		return err
	}
	defer gc.gate.endChange()
	if gc.entries.packs.unindexed.Load() < replayLimit/8 && gc.index.Pending() < gc.checkpoints.tableLimit/8 && !gc.entries.scrubNeedsSaving() {
		return gc.writer.syncAll()
	}
	defer gc.checkpoints.mergeIndex()
	return gc.checkpoints.checkpoint()
}

// repairing reports whether there may be more damage to list once the listed objects have been
// repaired.
func (gc *collector) repairing() bool {
	return len(gc.entries.uncounted()) > 0 || gc.entries.Unlisted()
}
