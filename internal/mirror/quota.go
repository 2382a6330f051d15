package mirror

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/serve/quota"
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
	if state := m.board.State(); state.Erased > 0 && state.Erased == state.Takedowns.Serial && !m.store.Complied() {
		return ""
	}
	return "new versions are fetched only in the hours " + hours.String()
}

// fetchBetweenPauses runs the tasks that fetch content, except during pauses, until ctx ends.
// Each must pick up where it left off, as after a restart.
func (m *Mirror) fetchBetweenPauses(ctx context.Context, tasks ...func(context.Context)) {
	for m.awaitPause(ctx, false) {
		running, pause := context.WithCancel(ctx)
		var working sync.WaitGroup
		for _, task := range tasks {
			working.Go(func() { task(running) })
		}
		m.awaitPause(ctx, true)
		pause()
		working.Wait()
	}
}

// awaitPause waits for one to begin or to end, and has that reported. It returns false if ctx ends first.
func (m *Mirror) awaitPause(ctx context.Context, paused bool) bool {
	waited := false
	for ; (m.whyPaused() != "") != paused && ctx.Err() == nil; waited = true {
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
	if waited && m.fleet != nil && ctx.Err() == nil {
		m.fleet.noteNews()
	}
	return ctx.Err() == nil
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
	m.meter.Run(ctx, func() (uint64, uint64) { return m.server.Sent(), m.sources.pool.Received() }, m.reviewQuota, m.log)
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
