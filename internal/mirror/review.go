package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/retention"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
)

const (
	// surveyShare bounds surveys to one part in this many of a transfer's time.
	surveyShare = 20
	// surveyEntry is ample for surveying one entry. A survey that takes longer is
	// waiting for manifests, which costs nothing.
	surveyEntry = 10 * time.Microsecond
)

// review returns errNewPlan if the transfer should start over in another way.
func (f *follower) review(ctx context.Context, t *trip) error {
	period := t.target.Retention
	if time.Since(t.savedAt) > retention.Extension(period) && saveMeta(f.store, targetKey, savedTarget{t.target.Note, t.cutoffs, t.superseded, t.replaced.by}) == nil {
		t.savedAt = time.Now()
	}
	f.measure(ctx, t)
	newest := f.board.State().Newest
	if newest.Version <= t.target.Version {
		return nil
	}

	race := retention.Position{Left: t.left(), NewestLeft: retention.Unmeasured, Pace: t.pace, Superseded: t.superseded, Period: period, Expired: t.expired.Load()}
	var other *retention.Backlog
	// Sizes don't tell which is nearer: a mistake may replace bytes and add none.
	if t.backlog != nil && (!race.KeepTarget() || (t.compared != newest.Version && time.Now().After(t.nextSurvey))) {
		if found, err := f.paced(ctx, t, newest); err == nil {
			t.compared = newest.Version
			other = found
			race.Left = t.left()
			race.NewestLeft = found.Bytes
		}
	}
	if !race.KeepTarget() {
		f.jump(newest, other)
		if race.MostlyObsolete() {
			return errMoot
		}
		if !race.InReach() {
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

func outOfReach(t *trip) error {
	if t.expired.Load() {
		return fmt.Errorf("version %d expired with %v still to fetch", t.target.Version, units.Bytes(t.left()))
	}
	return fmt.Errorf("at %v, the %v left of version %d won't arrive before it expires", units.Rate(t.pace.Rate()), units.Bytes(t.left()), t.target.Version)
}

// jump gives the trip up for one to target, whose backlog may be unknown.
func (f *follower) jump(target trust.SignedRoot, backlog *retention.Backlog) {
	old := f.trip
	f.aim(target)
	t := f.trip
	if backlog != nil {
		t.total, t.cutoffs = backlog.Bytes, backlog.Cutoffs(t.pace, target.Retention)
	}
	// What a version that was served needs is retained anyway.
	if f.version() == 0 && retention.WorthKeeping(old.held(), t.held(), old.target.Size) {
		f.health.report(cleanUp, f.lease.spare(target.Retention))
	}
}

// measure surveys the target when there is reason to: to learn what is left, or
// to renew the lease so that versions expired meanwhile can be freed.
func (f *follower) measure(ctx context.Context, t *trip) {
	expiries := f.keeper.expiries.Load()
	// A first copy that will soon be done has all of the tree to fetch, near enough.
	unknown := t.backlog == nil && (f.version() > 0 || t.pace.TakesLongerThan(t.left(), min(longTrip, t.target.Retention/2)))
	if (!unknown && expiries == f.expiries) || !t.scouted.Load() || time.Now().Before(t.nextSurvey) {
		return
	}
	// A failed survey is tried again, and the sync reports what it too runs into.
	_ = f.lease.renew(func() error {
		before := t.fetched.Load()
		found, err := f.paced(ctx, t, t.target)
		if err == nil {
			// The survey overtakes the sync at once, so it saw little of what came meanwhile.
			t.backlog = found
			t.total = before + found.Bytes
			f.expiries = expiries
		}
		return err
	})
}

// paced surveys root, and puts off the trip's next survey in proportion.
func (f *follower) paced(ctx context.Context, t *trip, root trust.SignedRoot) (*retention.Backlog, error) {
	start := time.Now()
	defer func() {
		t.nextSurvey = time.Now().Add(surveyShare * min(time.Since(start), time.Duration(root.Count)*surveyEntry))
	}()
	return f.survey(ctx, root)
}

// survey finds what the store lacks of a version.
func (m *Mirror) survey(ctx context.Context, root trust.SignedRoot) (*retention.Backlog, error) {
	backlog := retention.NewBacklog(root.Stamp)
	return backlog, transfer.Survey(ctx, m.store, m.sources.pool, root.Root, func(blob manifest.Ref) { backlog.Add(blob.Stamp, blob.Size) })
}
