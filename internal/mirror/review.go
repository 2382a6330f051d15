package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/retention"
)

// review returns errNewPlan if the transfer should start over in another way. It never waits: what it
// needs to know is found by a scan beside it, one at a time.
func (f *follower) review(ctx context.Context, t *syncJob) error {
	period := t.target.Retention
	f.saveTarget(t)
	newest := f.board.State().Newest
	position := retention.Position{Left: t.left(), NewestLeft: retention.Unmeasured, Pace: t.pace, Superseded: t.superseded, Period: period, Expired: t.expired.Load()}
	var other *retention.Backlog
	weighed := false
	if scan := t.scan; scan != nil {
		// The relays may have skipped a version that has been superseded, and then its nodes never come.
		hopeless := scan.root.Version != t.target.Version && (scan.root.Version < newest.Version || !position.KeepTarget()) && scan.idle() > planningDelay<<min(t.abandoned, 8)
		if !scan.isOver() && !hopeless {
			return nil
		}
		if hopeless {
			t.abandoned++
		}
		found := t.endScan()
		switch {
		case scan.root.Version == t.target.Version && found != nil:
			// The scan soon runs ahead of the sync, so it counted as missing nearly all that arrived meanwhile.
			t.backlog, t.total, f.expiries = found, scan.fetched+found.Bytes, scan.expiries
			position.Left = t.left()
		case found != nil:
			t.compared, t.abandoned = scan.root.Version, 0
			newest, other, position.NewestLeft = scan.root, found, found.Bytes
		}
		weighed = scan.root.Version != t.target.Version
	}
	if f.lease.keepingAll() && f.keepsSuspects() {
		f.health.report(cleanUp, f.lease.endKeepAll())
		t.backlog = nil // so that a scan renews the lease
	}
	if !weighed && f.needsMeasuring(t) {
		// A failed scan is tried again, and the sync reports what it too runs into.
		t.scan = f.beginScan(ctx, t, t.target, f.lease.renew)
		return nil
	}
	if newest.Version <= t.target.Version {
		return nil
	}
	// The trees' sizes don't tell which needs fewer bytes: a mistake may replace bytes and add
	// none.
	if !weighed && t.backlog != nil && (!position.KeepTarget() || (t.compared != newest.Version && time.Now().After(t.nextScan))) {
		t.scan = f.beginScan(ctx, t, newest, func(scan func() error) error { return scan() })
		return nil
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

// needsMeasuring reports whether there is reason to scan the target: to learn what is left, or
// to renew the lease so that versions expired meanwhile can be freed.
func (f *follower) needsMeasuring(t *syncJob) bool {
	// A first copy that will soon be done has all of the tree to fetch, near enough.
	unknown := t.backlog == nil && (f.version() > 0 || t.pace.TakesLongerThan(t.left(), min(longSync, t.target.Retention/2)))
	return (unknown || f.expirer.expiries.Load() != f.expiries) && t.prefetched.Load() && !time.Now().Before(t.nextScan)
}
