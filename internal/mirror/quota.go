package mirror

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/serve/quota"
	"github.com/harborline/slipway/internal/store/refs"
)

const reviewHoursEvery = time.Second

// whyPaused says why the mirror fetches no content for now, or is empty. It still follows roots, checkpoints and takedowns, and repairs damage.
func (m *Mirror) whyPaused() string {
	if standing := m.meter.Standing(); standing.Exhausted {
		return standing.Problem()
	}
	hours := m.hours.Load()
	if hours.Include(time.Now()) {
		return ""
	}
	// Until a half-fetched version is whole, nothing may tell whether its chunks are a withdrawn file's.
	if m.owesErasure() || m.awaitsRecovered() {
		return ""
	}
	return "new versions are fetched only in the hours " + hours.String() + time.Now().Format(" MST")
}

// awaitsRecovered reports whether the origin has been recovered since the mirror's version, which may have been given up.
func (m *Mirror) awaitsRecovered() bool {
	state := m.board.State()
	return state.Whole > 0 && trust.Epoch(state.Newest.Version) > trust.Epoch(state.Whole)
}

// fetchBetweenPauses runs the tasks that fetch content, except during pauses, until ctx ends.
// Each must pick up where it left off, as after a restart.
func (m *Mirror) fetchBetweenPauses(ctx context.Context, tasks ...func(context.Context)) {
	for paused := m.whyPaused() != ""; ctx.Err() == nil; paused = !paused {
		running, stop := context.WithCancel(ctx)
		var working sync.WaitGroup
		if paused {
			working.Go(func() { m.rest(running) })
		} else {
			for _, task := range tasks {
				working.Go(func() { task(running) })
			}
		}
		m.awaitPause(ctx, !paused)
		stop()
		working.Wait()
	}
}

// rest stands in for the tasks that fetch, until ctx ends. It gives up what they have left unfinished if a repair
// needs the room, or if that may be a withdrawn file's and can't be finished.
func (m *Mirror) rest(ctx context.Context) {
	releaseTags := func() error { return findLease(m.store, tagLeasePrefix).release() }
	for {
		state := m.board.State()
		if m.meter.Standing().Exhausted && m.owesErasure() {
			m.health.report(cleanUp, errors.Join(m.lease.abandon(), m.stager.lease.release(), releaseTags()))
		}
		select {
		case <-state.Changed:
		case done := <-m.stager.evicting:
			m.stager.giveUp(ctx, m.store.Refs(refs.Stage))
			m.stager.noteHolding()
			close(done)
		case <-m.repairStarved:
			m.health.report(cleanUp, releaseTags())
			m.yieldToRepair(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// awaitPause waits for one to begin or to end, and has that reported, unless ctx ends first.
func (m *Mirror) awaitPause(ctx context.Context, paused bool) {
	for (m.whyPaused() != "") != paused && ctx.Err() == nil {
		var review <-chan time.Time
		if *m.hours.Load() != (quota.Hours{}) {
			review = time.After(reviewHoursEvery)
		}
		select {
		case <-review:
		case <-m.quotaNews:
		case <-ctx.Done():
		}
	}
	if m.fleet != nil && ctx.Err() == nil {
		m.fleet.noteNews()
	}
}

// reviewQuota has a change of the hours or of the month's standing acted on.
func (m *Mirror) reviewQuota() {
	select {
	case m.quotaNews <- struct{}{}:
	default:
	}
	if m.fleet != nil {
		m.fleet.noteNews()
	}
}

func (m *Mirror) countTraffic(ctx context.Context) {
	m.meter.Run(ctx, func() (uint64, uint64) { return m.server.Sent(), m.sources.counter.Received() }, m.reviewQuota, m.log)
}

// describeService adds to a report who provides the mirror, and how much it has given and will give.
func (m *Mirror) describeService(report *fleet.Report) {
	standing := m.meter.Standing()
	report.Profile, report.Running, report.Sent = m.config.Profile(), time.Since(m.started), m.server.Sent()
	report.Throttle, report.Spent, report.Paused = standing.Throttle, standing.Spent, m.whyPaused() != ""
	report.Relay = report.Relay && !standing.Pressed && !report.Paused
	report.Problem = cmp.Or(report.Problem, standing.Problem())
}

// isFrugal reports whether the mirror wants nothing pushed to it: it is paused, or parity would cost it a part of its quota.
func (m *Mirror) isFrugal() bool { return m.meter.Standing().Limit > 0 || m.whyPaused() != "" }
