package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/retention"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// arrivalWait is how long a source may wait for an object that it is itself receiving.
	arrivalWait = 3 * time.Second
	// reviewEvery is how often a transfer's progress is taken.
	reviewEvery = 500 * time.Millisecond
	// settlingTime is how long a transfer runs before anything is concluded
	// from it. Most are over sooner, and pay for none of the planning here.
	settlingTime = 2 * time.Second
	// longTrip is the length from which a transfer is worth a line in the log.
	longTrip = time.Minute
	// rateMemory is the time over which the rate is averaged.
	rateMemory = time.Minute
	// surveyShare bounds surveys to one part in this many of a transfer's time.
	surveyShare = 10
	// smallestPass is the share of a transfer, as one part in this many, that
	// is worth another walk of the tree.
	smallestPass = 50
)

var errNewPlan = errors.New("the plan changed")

// trip is the way to one target. Its fields belong to the follower, or to its
// reviewer while that runs, unless they are atomic.
type trip struct {
	target  trust.SignedRoot
	started time.Time
	cutoffs []int64 // of the passes under way; none for a single pass
	saved   bool
	seeded  bool

	fetched atomic.Uint64
	scouted atomic.Bool // the target's nodes have arrived
	// total is what fetched will be at the end. It is a guess until there is a survey.
	total      uint64
	survey     *survey // the latest, if any
	nextSurvey time.Time
	rate       float64 // bytes a second

	superseded time.Time
	expired    atomic.Bool // at the origin
	compared   uint64      // the newest version that has been measured against the target
}

// savedTarget lets a restarted mirror finish what it began, where always
// starting on the newest version might never finish anything.
type savedTarget struct {
	Root    wire.Note `json:"root"`
	Cutoffs []int64   `json:"cutoffs,omitempty"`
}

// aim starts a trip to target, with what was learnt on the one that it replaces.
func (f *follower) aim(target trust.SignedRoot) {
	t := &trip{target: target, started: time.Now()}
	held, _ := f.store.Newest()
	have := held.Size
	if old := f.trip; old != nil {
		t.cutoffs, t.rate, t.seeded = old.cutoffs, old.rate, old.seeded
		have = old.target.Size - min(old.target.Size, old.left())
	}
	t.total = target.Size - min(target.Size, have)
	f.trip = t
}

func (t *trip) left() uint64 { return t.total - min(t.total, t.fetched.Load()) }

// outlasts reports whether the rest would take longer than d at the present rate.
func (t *trip) outlasts(d time.Duration) bool { return float64(t.left()) > t.rate*d.Seconds() }

func (t *trip) progress() *wire.Progress {
	p := &wire.Progress{Target: t.target.Version, BytesDone: t.fetched.Load(), BytesLeft: t.left(), BytesPerSecond: t.rate}
	if t.rate >= 1 {
		p.SecondsLeft = float64(p.BytesLeft) / t.rate
	}
	return p
}

// travel syncs the trip's target. It returns errNewPlan, with f.trip set to
// match, if a review finds a better target or order.
func (f *follower) travel(ctx context.Context, t *trip) error {
	ctx, stop := context.WithCancelCause(ctx)
	options := transfer.SyncOptions{Wait: arrivalWait, Cutoffs: t.cutoffs, Fetched: &t.fetched, Scouted: func() { t.scouted.Store(true) }}
	var beside sync.WaitGroup
	beside.Go(func() { f.keepHeld(ctx, t) })
	beside.Go(func() { stop(f.reviews(ctx, t)) })
	err := transfer.Sync(ctx, f.store, f.sources.pool, t.target.Tree, options)
	stop(nil)
	beside.Wait()
	if err != nil && (f.trip != t || errors.Is(context.Cause(ctx), errNewPlan)) {
		return errNewPlan
	}
	return err
}

// keepHeld keeps a superseded target from expiring at the origin, until ctx ends.
func (f *follower) keepHeld(ctx context.Context, t *trip) {
	for {
		if sleep(ctx, retention.RenewEvery(t.target.Retention)); ctx.Err() != nil {
			return
		}
		if f.board.State().Newest.Version > t.target.Version && errors.Is(f.holdAtOrigin(ctx, t.target.Version), fail.ErrExpired) {
			t.expired.Store(true)
			return
		}
	}
}

// reviews watches over a transfer until ctx ends or the plan should change.
func (f *follower) reviews(ctx context.Context, t *trip) error {
	begun := time.Now()
	last, lastFetched, lastReceived := begun, t.fetched.Load(), f.sources.pool.Received()
	for {
		if sleep(ctx, reviewEvery); ctx.Err() != nil {
			return ctx.Err()
		}
		now, fetched, received := time.Now(), t.fetched.Load(), f.sources.pool.Received()
		// Content outruns the wire where it is compressed, and lags it while the
		// link is busy with manifests.
		moved := max(fetched-lastFetched, received-lastReceived)
		weight := min(1, now.Sub(last).Seconds()/min(now.Sub(begun), rateMemory).Seconds())
		t.rate += weight * (float64(moved)/now.Sub(last).Seconds() - t.rate)
		if fetched > lastFetched && now.Sub(begun) >= settlingTime {
			f.health.reportSync(nil)
		}
		last, lastFetched, lastReceived = now, fetched, received
		if f.fleet != nil && now.Sub(begun) >= longPace {
			f.fleet.notePace(uint64(t.rate*longPace.Seconds()), longPace)
		}

		var err error
		if now.Sub(begun) >= settlingTime {
			err = f.review(ctx, t)
		}
		if f.health.setProgress(t.progress()); err != nil {
			return err
		}
	}
}

// review returns errNewPlan if the transfer should start over in another way.
func (f *follower) review(ctx context.Context, t *trip) error {
	if !t.saved {
		t.saved = saveMeta(f.store, targetKey, savedTarget{t.target.Note, t.cutoffs}) == nil
	}
	f.measure(ctx, t)
	newest := f.board.State().Newest
	if newest.Version <= t.target.Version {
		return nil
	}
	if t.superseded.IsZero() {
		t.superseded = time.Now()
	}
	race := retention.Race{
		NewestLeft: retention.Unmeasured, Rate: t.rate,
		Superseded: time.Since(t.superseded), Period: t.target.Retention, Expired: t.expired.Load(),
	}
	if newest.Size < t.target.Size && t.compared != newest.Version && t.survey != nil && time.Now().After(t.nextSurvey) {
		if other, err := f.paced(ctx, t, newest); err == nil {
			t.compared, race.NewestLeft = newest.Version, other.missing
		}
	}
	if race.Left = t.left(); !race.KeepTarget() {
		if race.NewestLeft >= race.Left {
			f.health.report(keepingUp, fmt.Errorf("at %v, the %v left of version %d won't arrive before it expires",
				units.Rate(t.rate), units.Bytes(race.Left), t.target.Version))
		}
		f.aim(newest)
		return errNewPlan
	}
	// The order matters only if the target may have to be given up.
	if t.cutoffs == nil && t.survey != nil && len(t.survey.cutoffs) > 0 && t.outlasts(t.target.Retention/2) {
		t.cutoffs, t.saved = t.survey.cutoffs, false
		return errNewPlan
	}
	return nil
}

// measure surveys the target when there is reason to: to learn what is left, or
// to renew the lease so that versions expired meanwhile can be freed.
func (f *follower) measure(ctx context.Context, t *trip) {
	expiries := f.keeper.expiries.Load()
	// A first copy that will soon be done has all of the tree to fetch, near enough.
	unknown := t.survey == nil && (f.version() > 0 || t.outlasts(min(longTrip, t.target.Retention/2)))
	if !unknown && expiries == f.expiries || !t.scouted.Load() || time.Now().Before(t.nextSurvey) {
		return
	}
	// A failed survey is tried again, and the sync reports what it too runs into.
	_ = f.lease.renew(func() error {
		before := t.fetched.Load()
		found, err := f.paced(ctx, t, t.target)
		if err == nil {
			// The survey overtakes the sync at once, so it saw little of what came meanwhile.
			t.survey, t.total, f.expiries = found, before+found.missing, expiries
		}
		return err
	})
}

// paced surveys root, and puts off the trip's next survey in proportion.
func (f *follower) paced(ctx context.Context, t *trip, root trust.SignedRoot) (*survey, error) {
	start := time.Now()
	defer func() { t.nextSurvey = time.Now().Add(surveyShare * time.Since(start)) }()
	return f.survey(ctx, root)
}

// survey is what the store lacks of a version.
type survey struct {
	missing uint64
	// cutoffs are the oldest-first passes that have enough to fetch, bar the last.
	cutoffs []int64
}

func (m *Mirror) survey(ctx context.Context, root trust.SignedRoot) (*survey, error) {
	cutoffs := retention.Cutoffs(root.Stamp)
	found, byPass := new(survey), make([]uint64, len(cutoffs))
	err := transfer.Survey(ctx, m.store, m.sources.pool, root.Tree, func(blob manifest.Ref) {
		pass, _ := slices.BinarySearch(cutoffs, blob.Stamp)
		byPass[pass] += blob.Size
		found.missing += blob.Size
	})
	var gathered, planned uint64
	for pass, size := range byPass {
		if gathered += size; gathered-planned > found.missing/smallestPass && gathered < found.missing {
			found.cutoffs, planned = append(found.cutoffs, cutoffs[pass]), gathered
		}
	}
	return found, err
}
