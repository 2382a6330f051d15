package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// checkInTimeout is stretched up to maxTimeoutFactor times on a full link, where a
	// check-in queues behind the mirror's own downloads.
	checkInTimeout   = 5 * time.Second
	maxTimeoutFactor = 8
	// firstAdviceWait is how long after starting a mirror holds back its current
	// version, in case the origin says that its disk has gone back.
	firstAdviceWait = 600 * time.Millisecond
	// A mirror with no plan waits up to firstPlanWait for one before it fetches
	// anything, and meanwhile checks in every awaitingPlanEvery.
	firstPlanWait     = 6 * time.Second
	awaitingPlanEvery = 300 * time.Millisecond
	// afterSwitch is the typical delay of the check-in that follows a switch. It
	// keeps 600 reports clear of the origin's sending of that version.
	afterSwitch = 400 * time.Millisecond
	// promptEvery is how often a switch may bring a check-in forward. In a burst of
	// small changes, answering one for each would cost the origin more than a copy.
	promptEvery = 5 * time.Second
)

// membership is the state of a mirror's check-ins with the origin.
type membership struct {
	origin      *control.Client
	newest      atomic.Uint64 // the origin's version, as of the last advice
	advised     chan struct{} // closed once the first advice has come, or is late
	markAdvised func()
	planned     chan struct{} // closed once the mirror has a plan to start on, or none is to be had
	markPlanned func()
	news        chan struct{} // there is something to report

	// These belong to checkIns.
	told        *uint64   // from the last advice; nil before the first
	keySharedAt time.Time // when another mirror was last seen to use the key

	mu         sync.Mutex
	switchedAt time.Time
	unreported map[uint64]time.Time // switches, by version
	promptAt   time.Time            // the latest check-in that a switch brought forward
	place      placement
	roundTrips roundTrips                   // of the check-ins
	reported   map[string]fetch.SourceStats // by URL, as of the last report
}

func newMembership(origin *control.Client) *membership {
	f := &membership{origin: origin, advised: make(chan struct{}), news: make(chan struct{}, 1), switchedAt: time.Now(), unreported: map[uint64]time.Time{}}
	f.markAdvised = sync.OnceFunc(func() { close(f.advised) })
	f.planned = make(chan struct{})
	f.markPlanned = sync.OnceFunc(func() { close(f.planned) })
	return f
}

func (f *membership) awaitFirstPlan(ctx context.Context) {
	select {
	case <-f.planned:
	case <-ctx.Done():
	}
}

func (f *membership) awaitsPlan() bool {
	select {
	case <-f.planned:
		return false
	default:
		return true
	}
}

func (f *membership) awaitFirstAdvice(ctx context.Context) {
	select {
	case <-f.advised:
	case <-ctx.Done():
	}
}

// noteSwitch has the new version reported soon. It doesn't block.
func (f *membership) noteSwitch(version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.switchedAt = now
	if len(f.unreported) < fleet.MaxEntries {
		f.unreported[version] = now
	}
	f.prompt(now)
}

// noteNews has a check-in come soon, as a switch does.
func (f *membership) noteNews() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.prompt(time.Now())
}

// prompt needs mu.
func (f *membership) prompt(now time.Time) {
	if now.After(f.promptAt) {
		wait := max(0, f.promptAt.Add(promptEvery).Sub(now))
		f.promptAt = now.Add(wait)
		time.AfterFunc(wait, f.checkInSoon)
	}
}

func (f *membership) checkInSoon() {
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// checkIns reports to the origin and follows its advice, until ctx ends.
func (m *Mirror) checkIns(ctx context.Context) {
	f := m.fleet
	defer time.AfterFunc(firstAdviceWait, f.markAdvised).Stop()
	defer f.markAdvised()
	planWait := firstPlanWait
	hadPlan := f.place.Plan != nil // only this goroutine changes it
	if hadPlan {
		planWait = firstAdviceWait
	}
	defer time.AfterFunc(planWait, f.markPlanned).Stop()
	checkedIn := make(chan bool, 1)
	var sending sync.WaitGroup
	sending.Go(func() { m.sendDisplaced(ctx, checkedIn) })
	defer sending.Wait()
	defer close(checkedIn)
	retry := backoff{longest: 10 * time.Second, last: time.Second / 2}
	for timeoutFactor := 1; ; {
		began := time.Now()
		received := m.sources.pool.Received()
		report := m.report()
		advice, err := f.origin.CheckIn(f.timing(ctx), report)
		if ctx.Err() != nil {
			return
		}
		timeoutFactor = nextTimeoutFactor(timeoutFactor, time.Since(began), m.sources.pool.Received() > received)
		f.origin.Stretch(timeoutFactor)
		if err != nil && !m.health.failing(checkingIn) {
			m.witnesses.remind() // so that a pledge is made soon
		}
		m.health.report(checkingIn, err)
		var next time.Duration
		if err != nil {
			next = retry.next()
		} else {
			retry.last = time.Second / 2
			next = jitter(max(advice.Next, time.Second) * 4 / 5) // never later than advised
			m.applyAdvice(advice)
			_ = m.board.PostHeartbeat(advice.Heartbeat) // one under a new key comes again
			if m.missed.noteAnswer(report.Missed, advice) {
				m.log.Info("the origin has taken a version that its recovery had missed", "version", report.Missed)
			}
			f.newest.Store(advice.Newest)
			m.checkpoints.advised.Store(&advice.Checkpoint)
			m.applyPlacement(advice)
			m.takedownsFromOrigin(ctx, advice.Takedowns)
		}
		if len(checkedIn) == 0 {
			checkedIn <- report.URL != "" && advice.Unlisted == ""
		}
		f.markAdvised()
		if hadPlan || !advice.Forming {
			f.markPlanned()
		} else if f.awaitsPlan() {
			next = jitter(max(awaitingPlanEvery, time.Since(began))) // a slow origin is asked less
		}
		if !m.awaitCheckIn(ctx, next, report.Withheld) {
			return
		}
	}
}

// awaitCheckIn waits for next, or until there is news, as when a version that was withheld is on offer.
// It returns false if ctx ends first.
func (m *Mirror) awaitCheckIn(ctx context.Context, next time.Duration, withheld bool) bool {
	var review <-chan time.Time
	if withheld {
		review = time.Tick(jitter(afterSwitch))
	}
	for due := time.After(next); ; {
		select {
		case <-due:
			return true
		case <-review:
			if m.whyWithheld() == nil {
				return true
			}
		case <-m.fleet.news:
			return delay.For(ctx, jitter(afterSwitch))
		case <-ctx.Done():
			return false
		}
	}
}

// sendDisplaced offers the origin each checkpoint from before a recovery, once under each of its keys.
// It tries after each check-in, of which it is told whether the origin can reach this mirror. If so, that fetches the last one itself.
func (m *Mirror) sendDisplaced(ctx context.Context, checkedIn <-chan bool) {
	sentUnder := map[checkpoint.Position]uint64{}
	for reachable := range checkedIn {
		state := m.board.State()
		keys := state.Checkpoint.Position().KeySeq
		for _, c := range state.Displaced {
			at := c.Position()
			if at.KeySeq >= keys || sentUnder[at] == keys || (reachable && c == state.Displaced.Last()) {
				continue
			}
			if err := m.fleet.origin.SendLate(ctx, c); err != nil {
				m.log.Debug("the origin didn't take a checkpoint from before its recovery", "cause", err)
				break
			}
			sentUnder[at] = keys
		}
	}
}

// nextTimeoutFactor allows the next check-in several times what the last one took,
// whether or not that was answered, if the mirror was downloading meanwhile. It
// falls by halves, since a link's queue fills and drains.
func nextTimeoutFactor(last int, took time.Duration, downloading bool) int {
	next := max(1, last/2)
	if downloading {
		next = max(next, min(1+int(2*took.Seconds()), maxTimeoutFactor))
	}
	return next
}

func (m *Mirror) report() fleet.Report {
	state := m.board.State()
	status := m.health.status()
	withheld := m.whyWithheld()
	place := &m.fleet.place
	now := time.Now()
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	report := fleet.Report{
		URL: string(m.config.Advertise), Relay: m.config.relays(),
		Version: state.Whole, Held: now.Sub(m.fleet.switchedAt), Root: state.Newest.Note, Stopped: status.DiskFull,
		Release: release.Version, Advised: place.advised, SparesSum: fleet.SumOf(place.Sources),
		Problem: cmp.Or(m.health.first(erasing, savingMissed, storing, syncing, listening, keepingUp, cleanUp, owningKey), m.server.LinkProblem()),
	}
	if withheld != nil {
		report.Withheld = true
		report.Problem = cmp.Or(report.Problem, withheld.Error())
	}
	report.Checkpoint = state.Checkpoint.Signed().Note
	report.Displaced = state.Displaced.Last().Signed().Note
	report.Recovery = m.proofOfRecovery()
	report.Missed, report.MissedRoot = m.missed.next()
	report.Stages = m.stager.report()
	if m.complied(state) > 0 {
		report.Erased, report.ErasedNote = state.Erasure()
	}
	m.describeService(&report)
	m.describeLink(&report)
	report.Overloaded = m.sources.pool.Overloaded()
	report.Earlier = map[uint64]time.Duration{}
	for version, at := range m.fleet.unreported {
		if version < state.Whole {
			report.Earlier[version] = now.Sub(at)
		}
	}
	clear(m.fleet.unreported)
	if status.Progress != nil {
		report.Left = status.Progress.BytesLeft
	}
	return report
}

// whyWithheld says why readers aren't offered the mirror's newest version, or returns nil.
func (m *Mirror) whyWithheld() error {
	version, err := m.offer()
	if version == 0 {
		return err
	}
	root, release, err := m.store.AcquireWhole(version)
	if err != nil {
		return fmt.Errorf("version %d: %w", version, err)
	}
	release()
	if keys := m.board.Chain(); keys.Seq() > 1 {
		if _, err := keys.OpenRoot(root.Note); errors.Is(err, trust.ErrAbandoned) {
			return err
		}
	}
	return cmp.Or(m.checkNotCutOff(), m.whyLatestLags(version))
}

// applyAdvice takes from a check-in's reply whether the mirror is listed, and the highest
// version that it is known to have offered.
func (m *Mirror) applyAdvice(advice fleet.Advice) {
	var unlisted error
	if advice.Unlisted != "" {
		unlisted = errors.New(advice.Unlisted)
	}
	m.health.report(beingListed, unlisted)

	f := m.fleet
	held := m.version()
	switch {
	case f.told == nil:
		m.floor.raise(advice.Told)
		if _, err := m.offer(); err != nil && advice.Told > held {
			m.log.Warn("the disk is older than this mirror's last report", "cause", err)
		}
	case advice.Told > max(*f.told, held):
		// A disk goes back only while the mirror is stopped, so that report was another's.
		f.keySharedAt = time.Now()
		m.health.report(owningKey, fmt.Errorf("it has reported version %d: grant each a key of its own", advice.Told))
	case time.Since(f.keySharedAt) > time.Hour:
		m.health.report(owningKey, nil)
	}
	f.told = &advice.Told
}
