package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/retention"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// reviewEvery is how often a transfer's progress is taken.
	reviewEvery = 500 * time.Millisecond
	// settlingTime is how long a transfer runs before anything is concluded
	// from it. Most are over sooner, and pay for none of the planning here.
	settlingTime = 2 * time.Second
	// lull is how long a transfer that is being wound up may bring nothing.
	lull = 250 * time.Millisecond
	// longTrip is the length from which a transfer is worth a line in the log.
	longTrip = time.Minute
)

var (
	errNewPlan = errors.New("the plan changed")
	// errMoot is a change of plan that has no use for the blobs under way.
	errMoot = fmt.Errorf("%w: a newer version is far nearer", errNewPlan)
)

// trip is the way to one target. Its fields belong to the follower, or to its
// reviewer while that runs, unless they are atomic.
type trip struct {
	target  trust.SignedRoot
	started time.Time
	cutoffs []int64   // of the passes under way; none for a single pass
	savedAt time.Time // zero while the plan is unsaved
	seeded  bool

	fetched atomic.Uint64
	scouted atomic.Bool // the target's nodes have arrived
	// total is what fetched will be at the end. It is a guess until there is a survey.
	total      uint64
	backlog    *retention.Backlog // from the latest survey, if any
	nextSurvey time.Time
	pace       retention.Pace

	superseded time.Duration // running time since a newer version was heard of
	expired    atomic.Bool   // at the origin
	compared   uint64        // the newest version that has been measured against the target
	replaced   replaced
}

// savedTarget lets a restarted mirror finish what it began, where always
// starting on the newest version might never finish anything.
type savedTarget struct {
	Root       wire.Note     `json:"root"`
	Cutoffs    []int64       `json:"cutoffs,omitempty"`
	Superseded time.Duration `json:"superseded,omitempty"`
	ReplacedBy object.ID     `json:"replaced_by,omitzero"`
}

// aim starts a trip to target, with what was learnt on the one that it replaces.
func (f *follower) aim(target trust.SignedRoot) {
	t := &trip{target: target, started: time.Now()}
	held, _ := f.store.Newest()
	have := held.Size
	if old := f.trip; old != nil {
		t.cutoffs, t.pace, t.seeded, have = old.cutoffs, old.pace, old.seeded, old.held()
	}
	t.total = target.Size - min(target.Size, have)
	f.trip = t
}

func (t *trip) left() uint64 { return t.total - min(t.total, t.fetched.Load()) }

func (t *trip) held() uint64 { return t.target.Size - min(t.target.Size, t.left()) }

func (t *trip) progress() *wire.Progress {
	p := &wire.Progress{Target: t.target.Version, BytesDone: t.fetched.Load(), BytesLeft: t.left(), BytesPerSecond: t.pace.Rate()}
	if p.BytesPerSecond >= 1 {
		p.SecondsLeft = float64(p.BytesLeft) / p.BytesPerSecond
	}
	return p
}

// travel syncs the trip's target. It returns errNewPlan, with f.trip set to
// match, if a review finds a better target or order.
func (f *follower) travel(ctx context.Context, t *trip) error {
	ctx, stop := context.WithCancel(ctx)
	options := transfer.SyncOptions{Version: t.target.Version, Cutoffs: t.cutoffs, Fetched: &t.fetched, Scouted: func() { t.scouted.Store(true) }}
	if f.version() == 0 {
		f.noteReplaced(ctx, t, t.replaced.by) // or a restart would begin with what was put off
		options.Later = t.replaced.has
	}
	orders := f.board.State().Takedowns.Serial
	var beside sync.WaitGroup
	var cause error
	resume := func() {}
	beside.Go(func() { f.keepHeld(ctx, t) })
	beside.Go(func() {
		if f.awaitTakedown(ctx, orders) {
			stop()
		}
	})
	beside.Go(func() {
		cause = f.reviews(ctx, t)
		if ctx.Err() == nil && !errors.Is(cause, errMoot) {
			resume = f.sources.pool.Pause()
			f.awaitLull(ctx)
		}
		stop()
	})
	err := f.patches.Sync(ctx, f.version(), t.target.Root, options)
	stop()
	beside.Wait()
	resume()
	takenDown := f.board.State().Takedowns.Serial > orders
	if err != nil && (f.trip != t || takenDown || errors.Is(cause, errNewPlan)) {
		return errNewPlan
	}
	return err
}

// awaitLull gives the requests under way up to settlingTime, while bytes keep coming.
func (f *follower) awaitLull(ctx context.Context) {
	for end := time.Now().Add(settlingTime); time.Now().Before(end); {
		before := f.sources.pool.Received()
		if !delay.For(ctx, lull) || f.sources.pool.Received() == before {
			return
		}
	}
}

// keepHeld keeps a superseded target from expiring at the origin, until ctx ends.
func (f *follower) keepHeld(ctx context.Context, t *trip) {
	every := retention.RenewEvery(t.target.Retention)
	// After a restart the target may be about to expire, or gone.
	for wait := min(every, settlingTime); ; wait = every {
		if !delay.For(ctx, wait) {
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
	fetchedBefore := t.fetched.Load()
	receivedBefore := f.sources.pool.Received()
	last := begun
	lastMoved := uint64(0)
	for {
		if !delay.For(ctx, reviewEvery) {
			return ctx.Err()
		}
		now := time.Now()
		fetched := t.fetched.Load() - fetchedBefore
		// Content outruns the wire where it is compressed, and lags it while the
		// link is busy with manifests.
		moved := max(fetched, f.sources.pool.Received()-receivedBefore)
		t.pace.Observe(moved-lastMoved, now.Sub(last), t.target.Retention)
		if f.board.State().Newest.Version > t.target.Version {
			t.superseded += now.Sub(last)
		}
		if fetched > 0 && now.Sub(begun) >= settlingTime {
			f.health.reportSync(nil)
		}
		last = now
		lastMoved = moved

		f.sources.reviewWatch()
		f.noteReplaced(ctx, t, f.board.State().Newest.Tree)
		var err error
		if now.Sub(begun) >= settlingTime {
			err = f.review(ctx, t)
		}
		f.health.setProgress(t.progress())
		if err != nil {
			return err
		}
	}
}
