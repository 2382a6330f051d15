package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
)

// Synced is the outcome of [Mirror.SyncOnce].
type Synced struct {
	Version uint64 `json:"version"`
	// CleanUpSeconds went on expiring versions and freeing what only they used.
	CleanUpSeconds float64 `json:"clean_up_seconds"`
}

// SyncOnce brings the mirror up to the origin's head, or its fixed sources' newest version, and cleans up. It gives up
// after timeout without progress.
func (m *Mirror) SyncOnce(ctx context.Context, timeout time.Duration) (Synced, error) {
	started := time.Now()
	if err := m.expirer.beginUnserved(); err != nil {
		return Synced{}, err
	}
	var head trust.SignedRoot
	err := m.checkpoints.whileArriving(ctx, timeout, func() (err error) { // a fixed source's head needs its checkpoint
		head, err = m.Head(ctx, timeout)
		return err
	})
	if err != nil {
		return Synced{}, err
	}
	m.tryToResolveDoubt(ctx, head.Version)
	defer m.witnesses.tellLast(context.WithoutCancel(ctx))
	m.takeOriginsList(ctx, askTimeout)
	if err := m.checkpoints.catchUp(ctx, timeout); err != nil {
		return Synced{}, err
	}
	if head.Version > m.version() {
		err = m.syncTo(ctx, head.Version, timeout)
	} else {
		err = m.checkNotCutOff()
	}
	if err != nil {
		// Only an expiry may make room, so a run that fails counts too.
		return Synced{}, errors.Join(m.explainFull(err), m.expirer.advanceUnserved(time.Since(started)), m.board.Save())
	}
	m.stager.dropUnfinished()
	m.health.report(cleanUp, m.lease.release()) // a run may have been killed just after its switch
	unrepaired := transfer.RepairAll(ctx, m.store, repairSource{m}, m.log)
	tagErr := m.newTagKeeper().fetchAll(ctx)
	_ = transfer.Restore(ctx, m.store, m.sources.pool) // for the tagged versions, which are whole without those files
	unsaved := m.saveMissed(ctx)
	if err := m.showWarrants(ctx, map[checkpoint.Position]uint64{}); err != nil {
		m.log.Warn(problemTexts[showingWarrants].failing, "cause", err)
	}
	cleanUpBegan := time.Now()
	err = m.cleanUpOnce(ctx, cleanUpBegan.Sub(started))
	if m.store.Stats().Damaged > 0 { // and not just in versions that have now gone
		err = errors.Join(cmp.Or(unrepaired, errDamaged), err)
	}
	synced := Synced{m.version(), time.Since(cleanUpBegan).Seconds()}
	return synced, errors.Join(err, unsaved, tagErr, m.board.Save(), m.newHook().catchUp(ctx))
}

// checkNotCutOff fails if the mirror only seems up to date, because a retired key signed its version.
func (m *Mirror) checkNotCutOff() error {
	held, _ := m.store.Newest()
	if _, err := m.board.Chain().OpenRoot(held.Note); errors.Is(err, trust.ErrRetiredKey) {
		return fail.As(fail.ErrUnavailable, "this mirror's version %d was signed by a retired key, so it can't follow until the origin publishes a higher one or is recovered", held.Version)
	}
	return nil
}

// explainFull adds the way on to a full disk's error, if versions that were once served take room.
func (m *Mirror) explainFull(err error) error {
	held := m.store.VersionNumbers()
	if !errors.Is(err, store.ErrFull) || len(held) < 2 || held[0] >= m.expirer.UnservedFrom {
		return err
	}
	return fmt.Errorf("%w; version %d was served, and stays until its retention has passed: keep running the mirror, or start on an empty folder", err, held[0])
}

var errDamaged = fail.As(fail.ErrUnavailable, "the clean-up found damaged objects, which the next run fetches again")

// cleanUpOnce counts the time that a run took towards retention, and frees the versions that no
// reader can need.
func (m *Mirror) cleanUpOnce(ctx context.Context, elapsed time.Duration) error {
	if err := errors.Join(m.expirer.advanceUnserved(elapsed), m.expirer.dropUnserved()); err != nil {
		return err
	}
	return errors.Join(m.patches.SweepBelow(m.version()), m.board.Erase(ctx, m.sweeper(ctx)), m.store.Collect(ctx))
}

// NothingPublished reports whether every origin node says that it has no version. One alone may be new.
func (m *Mirror) NothingPublished(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return m.sources.fixed == nil && !slices.ContainsFunc(m.sources.origins(), func(origin *wire.Client) bool {
		version, err := m.announcedVersion(ctx, origin)
		return err != nil || version > 0
	})
}

// Head asks the origin, or the fixed sources, for the newest version, for up to timeout.
// An answer that is still arriving then is waited for, since it may bring a whole checkpoint.
func (m *Mirror) Head(parent context.Context, timeout time.Duration) (root trust.SignedRoot, err error) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	cause := errors.New("no answer")
	fixed := m.sources.fixed != nil
	for retry := (backoff{longest: time.Second}); ctx.Err() == nil; retry.pause(ctx) {
		for _, origin := range m.sources.origins() {
			deadline, _ := ctx.Deadline()
			asking, cancel := wire.WhileFlowing(parent, min(askTimeout, time.Until(deadline)))
			offered, err := m.askHead(asking, origin, !fixed)
			cancel()
			if !fixed && (err == nil || errors.Is(err, fail.ErrCorrupt)) {
				return offered, err
			}
			if err == nil && offered.Version > root.Version { // any of them may be behind
				root = offered
			} else if err != nil && ctx.Err() == nil {
				cause = err
			}
		}
		if root.Version > 0 {
			return root, nil
		} else if errors.Is(cause, fail.ErrCorrupt) {
			return root, cause
		}
	}
	if parent.Err() != nil {
		return root, parent.Err()
	}
	if fixed {
		return root, fail.As(fail.ErrUnavailable, "no source offered a version for %v: %v", timeout, cause)
	}
	return root, fail.As(fail.ErrUnavailable, "the origin offered no version for %v: %v", timeout, cause)
}

// syncTo syncs until the mirror holds at least the given version.
func (m *Mirror) syncTo(ctx context.Context, version uint64, timeout time.Duration) error {
	ctx, stop := context.WithCancelCause(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer stop(nil)
	beside.Go(func() {
		if m.awaitSilence(ctx, timeout) {
			stop(fail.As(fail.ErrUnavailable, "no source has sent anything for %v", timeout))
		}
	})
	beside.Go(func() { m.followOffers(ctx) })
	beside.Go(func() { m.fetchCheckpoints(ctx) })
	// A long run must hear of newer versions, in case its target expires.
	beside.Go(func() {
		if delay.For(ctx, planningDelay) {
			m.watch(ctx)
		}
	})

	f := m.newFollower()
	moved := time.Now()
	fetched := uint64(0)
	madeRoom := false
	for m.version() < version {
		if f.job == nil {
			newest := m.board.State().Newest
			if newest.Version <= m.version() {
				return fail.As(fail.ErrUnavailable, "version %d was signed by a key that has been retired", version)
			}
			f.setTarget(newest)
		}
		t := f.job
		err := f.advance(ctx)
		if now := t.fetched.Load(); now != fetched {
			moved = time.Now()
			fetched = now
		}
		full := errors.Is(err, store.ErrFull)
		switch {
		case err == nil:
			continue
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case full && madeRoom, time.Since(moved) > timeout:
			if full {
				f.yieldToRepair(ctx)
			}
			return fmt.Errorf("version %d: %w", t.target.Version, err)
		}
		f.afterFailure(ctx, err)
		if full {
			madeRoom = true
			err = m.cleanUpOnce(ctx, 0)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitSilence reports whether the sources fell silent for that long before ctx ended. A transfer
// gives up on frozen ones much later. No bytes need come while the mirror works on its
// own disk, so a source that still answers ends a silence too.
func (m *Mirror) awaitSilence(ctx context.Context, timeout time.Duration) bool {
	var moved uint64
	for heard := time.Now(); delay.For(ctx, reviewEvery); {
		if time.Since(heard) >= timeout && m.bestOffer(ctx).Version > 0 {
			heard = time.Now()
		}
		now := m.sources.pool.Received()
		if progress := m.Progress(); progress != nil {
			now += progress.BytesDone // which counts what a seed gives
		}
		if now != moved {
			moved = now
			heard = time.Now()
		}
		if time.Since(heard) >= timeout+reviewEvery {
			return ctx.Err() == nil
		}
	}
	return false
}

// Progress describes the transfer under way, or is nil.
func (m *Mirror) Progress() *wire.Progress { return m.health.status().Progress }
