package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/retention"
)

// A full mirror that holds only the version which it serves gets no more room by waiting. A
// manifest doesn't tell what a version takes in a store, so the mirror finds one that fits by trial.
// It tries ever older ones, which mostly differ less from its own, and then the newest again.

const (
	stallKey = "mirror/stall/1"
	// A trial lasts for so many failures, which come about a minute apart. Each may fetch a disk's
	// worth in vain, so each lasts twice as long as the one before.
	shortestTrial, longestTrial = 6, 768
)

// A stepSearch tracks the trials by which a full mirror finds a version that fits. It is saved, so that failures
// add up across restarts and runs with --once.
type stepSearch struct {
	Served   uint64    `json:"served"`
	Since    time.Time `json:"since"`    // the first failure of this trial
	Failures int       `json:"failures"` // for want of room, in this trial
	Patience int       `json:"patience"` // the failures that end it
}

// nextTrial notes a failure for want of room, and returns the version to try: usually the target.
func (f *follower) nextTrial(ctx context.Context) trust.SignedRoot {
	job := f.job
	settled := f.retry.last == f.retry.longest || f.config.Once // the first retries leave the collector no time
	if !settled || f.store.Kept().Count != 1 {
		return job.target
	}
	if f.stall.Served != f.version() {
		f.stall = stepSearch{Served: f.version(), Patience: shortestTrial}
	}
	defer func() { _ = saveMeta(f.store, stallKey, f.stall) }() // or else a restart only waits longer
	if f.stall.Failures == 0 {
		f.stall.Since = time.Now()
	}
	f.stall.Failures++
	// Another program may fill the disk for a while. So a slow link waits as long as it has worked.
	waited := time.Duration(f.stall.Failures) * retention.TickEvery(job.target.Retention)
	if f.config.Once { // its failures are as far apart as its runs
		waited = time.Since(f.stall.Since).Abs()
	}
	if f.stall.Failures < f.stall.Patience || waited < job.longestRun {
		return job.target
	}
	next, err := f.olderVersion(ctx)
	if errors.Is(err, fail.ErrExpired) {
		next = f.board.State().Newest
	} else if err != nil {
		return job.target
	}
	if next.Version != job.target.Version {
		f.stall.Failures = 0
		f.stall.Patience = min(2*f.stall.Patience, longestTrial)
	}
	return next
}

// olderVersion draws a version between the served one and the target, so that none is passed over
// for good. It fails with [fail.ErrExpired] if the origin has none.
func (f *follower) olderVersion(ctx context.Context) (trust.SignedRoot, error) {
	target := f.job.target.Version
	for above := f.version(); above+1 < target; {
		version := above + 1 + rand.N(target-above-1)
		note, err := rootAt(ctx, f.sources.origins(), version)
		if errors.Is(err, fail.ErrExpired) {
			above = version
			continue
		}
		if err != nil {
			return trust.SignedRoot{}, err
		}
		root, err := f.board.Chain().OpenRoot(note)
		if err != nil {
			return root, err
		}
		if root.Version != version {
			return root, fail.As(fail.ErrCorrupt, "the origin gave version %d for %d", root.Version, version)
		}
		return root, nil
	}
	return trust.SignedRoot{}, fail.ErrExpired
}
