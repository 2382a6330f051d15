package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store/retention"
	"github.com/harborline/slipway/internal/transfer"
)

const (
	// reviewEvery is how often a transfer's progress is taken.
	reviewEvery = 500 * time.Millisecond
	// planningDelay is how long a transfer runs before anything is concluded
	// from it. Most are over sooner, and pay for none of the planning here.
	planningDelay = 2 * time.Second
	// drainIdle is how long a transfer that is being stopped may go without a byte before its
	// requests are cancelled.
	drainIdle = 250 * time.Millisecond
	// longSync is the length from which a transfer is worth a line in the log.
	longSync = time.Minute
)

var (
	errNewPlan = errors.New("the plan changed")
	// errTargetObsolete is a change of plan that has no use for the blobs under way.
	errTargetObsolete = fmt.Errorf("%w: the target is of no more use", errNewPlan)
)

// A syncJob is the state of the sync to one target. Fields that aren't atomic belong to the
// follower's goroutine, or to monitor while that runs.
type syncJob struct {
	target  trust.SignedRoot
	started time.Time
	cutoffs []int64   // see [transfer.SyncOptions]; none for a single pass
	savedAt time.Time // zero while the plan is unsaved
	seeded  bool
	moves   int // to a relay's version, since the last switch
	// verifiedBy is the last chain under which the target was found valid.
	verifiedBy *trust.Chain

	fetched    atomic.Uint64
	prefetched atomic.Bool // the target's nodes have arrived
	// total is what fetched will be at the end. It is a guess until there is a scan.
	total      uint64
	backlog    *retention.Backlog // from the latest scan, if any
	scan       *scan              // under way, or over and not yet looked at
	abandoned  int                // scans in a row
	nextScan   time.Time
	pace       retention.Pace
	longestRun time.Duration // of the attempts so far
	savedRun   time.Duration // longestRun when it was last saved

	superseded time.Duration // running time since a newer version was heard of
	expired    atomic.Bool   // at the origin
	compared   uint64        // the newest version that has been measured against the target
	tooLarge   uint64        // the newest that needs more room than the target
	replaced   replaced
}

// savedTarget lets a restarted mirror finish what it began, where always
// starting on the newest version might never finish anything.
type savedTarget struct {
	Root       wire.Note     `json:"root"`
	Cutoffs    []int64       `json:"cutoffs,omitempty"`
	Superseded time.Duration `json:"superseded,omitempty"`
	ReplacedBy object.ID     `json:"replaced_by,omitzero"`
	LongestRun time.Duration `json:"longest_run,omitempty"`
}

// setTarget starts a job for target. It carries over the rate and the progress of the job that
// it replaces.
func (f *follower) setTarget(target trust.SignedRoot) {
	job := &syncJob{target: target, started: time.Now()}
	held, _ := f.store.Newest()
	have := held.Size
	if old := f.job; old != nil {
		job.cutoffs = old.cutoffs
		job.pace = old.pace
		job.seeded = old.seeded
		job.moves = old.moves
		have = old.held()
	}
	job.total = target.Size - min(target.Size, have)
	f.job = job
}

func (job *syncJob) left() uint64 { return job.total - min(job.total, job.fetched.Load()) }

func (job *syncJob) held() uint64 { return job.target.Size - min(job.target.Size, job.left()) }

func (job *syncJob) progress() *wire.Progress {
	p := &wire.Progress{Target: job.target.Version, BytesDone: job.fetched.Load(), BytesLeft: job.left(), BytesPerSecond: job.pace.Rate()}
	if p.BytesPerSecond >= 1 {
		p.SecondsLeft = float64(p.BytesLeft) / p.BytesPerSecond
	}
	return p
}

// run syncs the job's target. It returns errNewPlan, with f.job set to match, if monitor finds
// a better target or order, or a relay has skipped the target.
func (f *follower) run(ctx context.Context, job *syncJob) error {
	ctx, stop := context.WithCancel(ctx)
	options := transfer.SyncOptions{Version: job.target.Version, Cutoffs: job.cutoffs, Fetched: &job.fetched, Prefetched: func() { job.prefetched.Store(true) }}
	f.sources.pool.SetFirstCopy(f.version() == 0)
	if f.version() == 0 {
		f.noteReplaced(ctx, job, job.replaced.by) // or a restart would begin with what was put off
		options.Later = job.replaced.has
		options.InOrder = true
	} else {
		options.BeforeBlobs = func(ctx context.Context) { f.receiver.Unpack(ctx, f.version(), job.target.Version, &job.fetched) }
	}
	orders := f.board.State().Takedowns.Serial
	syncing, skips := f.watchForSkips(ctx, job, stop)

	// Three goroutines run beside the sync. One keeps the target from expiring. One stops
	// the sync at a new takedown, whose file would never come. One stops it for a better plan.
	var beside sync.WaitGroup
	var cause error
	resume := func() {}
	beside.Go(func() { f.renewHold(ctx, job) })
	beside.Go(func() {
		if f.awaitTakedown(ctx, orders) {
			stop()
		}
	})
	beside.Go(func() {
		cause = f.monitor(ctx, job)
		if ctx.Err() == nil && !errors.Is(cause, errTargetObsolete) {
			// The next plan wants the same bytes, so let the requests under way finish.
			resume = f.sources.pool.Pause()
			f.drainRequests(ctx)
		}
		stop()
	})
	err := f.patches.Sync(syncing, f.version(), job.target.Root, options) // transfer.Sync, with patches where they help
	stop()
	beside.Wait()
	resume()
	if next := skips.close(); err != nil && f.job == job && next.Version > 0 {
		f.log.Debug("moving to a relay's version", "from", job.target.Version, "to", next.Version)
		f.jump(next, nil)
		f.job.moves++
	}
	takenDown := f.board.State().Takedowns.Serial > orders
	if err != nil && (f.job != job || takenDown || errors.Is(cause, errNewPlan)) {
		return errNewPlan
	}
	return err
}

// drainRequests gives the requests under way up to planningDelay, while bytes keep coming.
func (f *follower) drainRequests(ctx context.Context) {
	for end := time.Now().Add(planningDelay); time.Now().Before(end); {
		before := f.sources.pool.Received()
		if !delay.For(ctx, drainIdle) || f.sources.pool.Received() == before {
			return
		}
	}
}

// renewHold keeps a superseded target from expiring at the origin, until ctx ends.
func (f *follower) renewHold(ctx context.Context, job *syncJob) {
	every := retention.RenewEvery(job.target.Retention)
	// After a restart the target may be about to expire, or gone.
	for wait := min(every, planningDelay); ; wait = every {
		if !delay.For(ctx, wait) {
			return
		}
		if f.board.State().Newest.Version <= job.target.Version {
			continue
		}
		if err := f.holdAtOrigin(ctx, job.target.Version); errors.Is(err, fail.ErrExpired) {
			job.expired.Store(true)
			return
		}
	}
}

// monitor measures a transfer's progress and reviews its plan, until ctx ends or the plan
// should change.
func (f *follower) monitor(ctx context.Context, job *syncJob) error {
	defer job.endScan()
	begun := time.Now()
	fetchedBefore := job.fetched.Load()
	receivedBefore := f.sources.pool.Received()
	last := begun
	lastMoved := uint64(0)
	reportOverload := sync.OnceFunc(f.fleet.noteNews) // before the origin takes slow relays for dead ones
	for {
		if !delay.For(ctx, reviewEvery) {
			return ctx.Err()
		}
		if f.targetVoid(job) {
			return errTargetObsolete
		}
		now := time.Now()
		fetched := job.fetched.Load() - fetchedBefore
		// Take the larger of the two counts. Content bytes exceed wire bytes where they are
		// compressed, and fall behind while the link is busy with manifests.
		moved := max(fetched, f.sources.pool.Received()-receivedBefore)
		job.pace.Observe(moved-lastMoved, now.Sub(last), job.target.Retention)
		job.longestRun = max(job.longestRun, now.Sub(begun))
		if f.board.State().Newest.Version > job.target.Version {
			job.superseded += now.Sub(last)
		}
		if fetched > 0 && now.Sub(begun) >= planningDelay {
			f.health.reportSync(nil)
		}
		last = now
		lastMoved = moved

		if f.fleet != nil && f.sources.pool.Overloaded() {
			reportOverload()
		}
		f.sources.reviewWatch()
		f.noteReplaced(ctx, job, f.board.State().Newest.Tree)
		var err error
		if now.Sub(begun) >= planningDelay {
			err = f.review(ctx, job)
		}
		f.health.setProgress(job.progress())
		if err != nil {
			return err
		}
	}
}
