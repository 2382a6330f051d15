package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/retention"
	"github.com/harborline/slipway/internal/transfer"
)

const (
	// A scan walks a tree to count the bytes that the store lacks. Scans may take
	// 1/scanShare of a transfer's time.
	scanShare = 20
	// scanEntry is ample time to scan one entry. Time beyond that was spent waiting for
	// manifests, which the sync needs anyway, so it doesn't count.
	scanEntry = 10 * time.Microsecond
)

// review returns errNewPlan if the transfer should start over in another way.
func (f *follower) review(ctx context.Context, t *syncJob) error {
	period := t.target.Retention
	f.saveTarget(t)
	f.measure(ctx, t)
	newest := f.board.State().Newest
	if newest.Version <= t.target.Version {
		return nil
	}

	position := retention.Position{Left: t.left(), NewestLeft: retention.Unmeasured, Pace: t.pace, Superseded: t.superseded, Period: period, Expired: t.expired.Load()}
	var other *retention.Backlog
	// The trees' sizes don't tell which needs fewer bytes: a mistake may replace bytes and add
	// none.
	if t.backlog != nil && (!position.KeepTarget() || (t.compared != newest.Version && time.Now().After(t.nextScan))) {
		if found, err := f.scanAndPace(ctx, t, newest); err == nil {
			t.compared = newest.Version
			other = found
			position.Left = t.left()
			position.NewestLeft = found.Bytes
		}
	}
	if !position.KeepTarget() {
		f.jump(newest, other)
		if position.MostlyObsolete() {
			return errTargetObsolete
		}
		if !position.InReach() {
			f.health.report(keepingUp, outOfReach(t))
		}
		return errNewPlan
	}
	if t.cutoffs == nil && t.backlog != nil {
		t.cutoffs = t.backlog.Cutoffs(t.pace, period)
		if t.cutoffs != nil {
			t.savedAt = time.Time{}
			return errNewPlan
		}
	}
	return nil
}

// saveTarget saves the plan, unless that was done lately. A failure is tried again the next time.
func (f *follower) saveTarget(t *syncJob) {
	period := t.target.Retention
	due := time.Since(t.savedAt) > retention.Extension(period) || t.longestRun > t.savedRun+retention.TickEvery(period)
	if due && saveMeta(f.store, targetKey, savedTarget{t.target.Note, t.cutoffs, t.superseded, t.replaced.by, t.longestRun}) == nil {
		t.savedAt = time.Now()
		t.savedRun = t.longestRun
	}
}

func outOfReach(t *syncJob) error {
	if t.expired.Load() {
		return fmt.Errorf("version %d expired with %v still to fetch", t.target.Version, units.Bytes(t.left()))
	}
	return fmt.Errorf("at %v, the %v left of version %d won't arrive before it expires", units.Rate(t.pace.Rate()), units.Bytes(t.left()), t.target.Version)
}

// jump gives up the current job for one to target. backlog is nil if it is unknown.
func (f *follower) jump(target trust.SignedRoot, backlog *retention.Backlog) {
	old := f.job
	f.setTarget(target)
	t := f.job
	if backlog != nil {
		t.total = backlog.Bytes
		t.cutoffs = backlog.Cutoffs(t.pace, target.Retention)
	}
	// Only a first copy needs this. Once a version has been served, its retention keeps its
	// objects.
	if f.version() == 0 && retention.WorthKeeping(old.held(), t.held(), old.target.Size) {
		f.health.report(cleanUp, f.lease.keepAllFor(target.Retention))
	}
}

// measure scans the target when there is reason to: to learn what is left, or
// to renew the lease so that versions expired meanwhile can be freed.
func (f *follower) measure(ctx context.Context, t *syncJob) {
	expiries := f.expirer.expiries.Load()
	// A first copy that will soon be done has all of the tree to fetch, near enough.
	unknown := t.backlog == nil && (f.version() > 0 || t.pace.TakesLongerThan(t.left(), min(longSync, t.target.Retention/2)))
	if (!unknown && expiries == f.expiries) || !t.prefetched.Load() || time.Now().Before(t.nextScan) {
		return
	}
	// A failed scan is tried again, and the sync reports what it too runs into.
	_ = f.lease.renew(func() error {
		before := t.fetched.Load()
		found, err := f.scanAndPace(ctx, t, t.target)
		if err == nil {
			// The scan soon runs ahead of the sync, so it counted as missing nearly all that
			// arrived meanwhile.
			t.backlog = found
			t.total = before + found.Bytes
			f.expiries = expiries
		}
		return err
	})
}

// scanAndPace scans root, and puts off the job's next scan in proportion to the time
// taken.
func (f *follower) scanAndPace(ctx context.Context, t *syncJob, root trust.SignedRoot) (*retention.Backlog, error) {
	start := time.Now()
	defer func() {
		t.nextScan = time.Now().Add(scanShare * min(time.Since(start), time.Duration(root.Count)*scanEntry))
	}()
	return f.scan(ctx, root)
}

// scan finds what the store lacks of a version.
func (m *Mirror) scan(ctx context.Context, root trust.SignedRoot) (*retention.Backlog, error) {
	backlog := retention.NewBacklog(root.Stamp)
	return backlog, transfer.ScanMissing(ctx, m.store, m.sources.pool, root.Root, func(blob manifest.Ref) { backlog.Add(blob.Stamp, blob.Size) })
}
