package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

const (
	// collectGap spaces collections, so that a burst of changes shares one. An
	// expiry does not wait: it may free much of the disk.
	collectGap = time.Second
	// tick is how often stray writes are synced. An object that nothing has
	// ever referenced lasts at least this long, even with no lease.
	tick = 15 * time.Second

	// The scrub reads 400 GB in 27 hours, and rests five times as long as it worked.
	scrubRate    = 4 << 20
	scrubRest    = 5
	minScrubRest = 6 * time.Hour
	// scrubStart bounds the random wait before the first pass, and before a retry.
	scrubStart = 10 * time.Minute
	// scrubbedKey is the catalog's key for the time at which the last pass ended.
	scrubbedKey = "scrubbed"
)

// Maintain collects garbage, compacts and defragments packs, rebuilds a damaged index and slowly
// reads everything in search of damage, until the context ends or the store
// closes. It logs failures and tries again. It fails only with [ErrDeleted].
func (s *Store) Maintain(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.collectLoop(ctx) })
	g.Go(func() error { return s.scrubLoop(ctx) })
	g.Go(func() error { return s.layoutLoop(ctx) })
	g.Go(func() error { return s.warmer.run(ctx, s.index) })
	if err := g.Wait(); errors.Is(err, ErrDeleted) {
		return err
	}
	return nil
}

// ErrDeleted means that the store's folder has gone from under it. Opened again, it starts afresh.
var ErrDeleted = errors.New("the store's folder was deleted while in use")

func (s *Store) checkFolder() error {
	for _, path := range []string{s.packDir.Path, s.dir.Join(lockName)} {
		if _, err := s.dir.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: there is no %s; start the server again, and it fetches what it has lost", ErrDeleted, path)
		}
	}
	return nil
}

func (s *Store) collectLoop(ctx context.Context) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var quietSince, lastTick uint32
	complain := rate.Sometimes{Interval: 10 * time.Minute}
	for {
		if err := s.checkFolder(); err != nil {
			return err
		}
		err := s.collect(ctx, quietSince)
		if errors.Is(err, ErrClosed) || ctx.Err() != nil {
			return err
		}
		if err != nil {
			complain.Do(func() { s.log.Warn("store clean-up failed and will be tried again", "error", err) })
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(collectGap):
		case <-s.urgent:
		}
		if err == nil && s.repairing() {
			s.wakeMaintenance()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.wake:
		case <-ticker.C:
			s.mu.Lock()
			s.epoch.Add(1)
			quietSince = lastTick
			lastTick = s.epoch.Load()
			s.mu.Unlock()
			if err := s.syncOrCheckpoint(); err != nil && !errors.Is(err, ErrClosed) {
				complain.Do(func() { s.log.Warn("store sync failed and will be tried again", "error", err) })
			}
		}
	}
}

// syncOrCheckpoint syncs stray writes, and saves a checkpoint if a restart would otherwise
// have much to read.
func (s *Store) syncOrCheckpoint() error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	if s.packs.unindexed.Load() < replayLimit/8 && s.index.Pending() < s.tableLimit/8 {
		return s.syncAll()
	}
	defer s.mergeIndex()
	return s.checkpoint()
}

// repairing reports whether there may be more damage to list once the listed objects have been
// repaired.
func (s *Store) repairing() bool { return len(s.uncounted()) > 0 || s.Unlisted() }

func (s *Store) rebuildIfDamaged() error {
	if !s.index.Damaged() && !s.rebuilding.Load() {
		return nil
	}
	s.gate.Lock()
	defer s.gate.Unlock()
	if s.closed.Load() {
		return ErrClosed
	}
	if !s.index.Damaged() && !s.rebuilding.Load() {
		return nil // another caller came first
	}
	return s.rebuild()
}

func (s *Store) scrubLoop(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubRate, 2*object.MaxSize)
	for rest := rand.N(scrubStart); ; {
		if !delay.For(ctx, rest) {
			return ctx.Err()
		}
		began := time.Now()
		err := s.scrub(ctx, limiter)
		if errors.Is(err, ErrClosed) || ctx.Err() != nil {
			return err
		}
		rest = max(minScrubRest, scrubRest*time.Since(began))
		if err != nil {
			rest = scrubStart
			s.log.Warn("store scrub failed and will be tried again", "error", err)
		}
	}
}

// scrub finishes a pass over the packs, which a restart resumes, and then checks
// the index.
func (s *Store) scrub(ctx context.Context, limiter *rate.Limiter) error {
	if err := s.asCollector(s.reread); err != nil {
		return err
	}
	s.mu.Lock()
	done := s.damage.scrubbed
	s.mu.Unlock()
	var unsound []*packFile
	for _, p := range s.packs.all() {
		if p.Number <= done {
			continue
		}
		unpaced := 0
		sound := s.isSound(p, func(item pack.Item) error {
			// Wait for the limiter in large steps, so that an idle server seldom wakes.
			unpaced += int(item.Length)
			if unpaced < object.MaxSize {
				return nil
			}
			defer func() { unpaced = 0 }()
			return limiter.WaitN(ctx, min(unpaced, limiter.Burst()))
		})
		if !sound {
			unsound = append(unsound, p)
			continue // one pass through the index serves a whole row of lost packs
		}
		if err := s.inspectUnsound(ctx, unsound); err != nil {
			return err
		}
		unsound = nil
		s.setScrubbed(p.Number)
	}
	if err := s.inspectUnsound(ctx, unsound); err != nil {
		return err
	}
	s.setScrubbed(0)
	if err := s.checkIndex(ctx); err != nil {
		return err
	}
	now := time.Now().UTC().AppendFormat(nil, time.RFC3339)
	_ = s.change(func() error { return s.writeCatalog(s.catalog.SetLazily, scrubbedKey, now) }) // not worth another pass
	return nil
}

func (s *Store) scrubbedAt() time.Time {
	at, err := time.Parse(time.RFC3339, string(s.catalog.Get(scrubbedKey)))
	if err != nil {
		return time.Time{}
	}
	return at
}

// isSound reads a pack and reports whether it is all there, or not needed.
func (s *Store) isSound(p *packFile, each func(pack.Item) error) bool {
	intact, _ := s.scan(p, each) // an error leaves it not intact
	// A deleted file stays readable while it is open, but not after a restart.
	_, statErr := p.file.Size()
	s.mu.Lock()
	defer s.mu.Unlock()
	p.Flawed = p.Flawed || errors.Is(statErr, fs.ErrNotExist)
	p.drained = false // what could not be read last time may be readable now
	return intact || p.Objects == 0
}

func (s *Store) inspectUnsound(ctx context.Context, packs []*packFile) error {
	if err := errors.Join(ctx.Err(), s.usable()); err != nil || len(packs) == 0 {
		return err
	}
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	_, err := s.inspect(ctx, packs...)
	return err
}

func (s *Store) checkIndex(ctx context.Context) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	if err := s.index.Check(ctx); err != nil {
		return err
	}
	return s.index.Each(func(item index.Item) error {
		if item.BelowZero() {
			s.distrustCounts()
		}
		return ctx.Err()
	})
}

func (s *Store) setScrubbed(number uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damage.scrubbed = number
}
