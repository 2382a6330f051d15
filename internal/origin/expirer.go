package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/retention"
)

// firstTick is the longest that a new leader waits before it counts time.
const firstTick = time.Second

// The expirer has versions expire when their retention is over. Time passes for the
// state only through ticks in the log, so all nodes expire the same versions.
type expirer struct {
	retention time.Duration // of new versions
	replica   *replica
	gateway   *gateway
	archiver  *archiver
	holds     holds
}

// holds collects the versions that were read and may be near their expiry, until
// they have gone to the leader or into the log.
type holds struct {
	mu       sync.Mutex
	versions map[uint64]bool
}

func (h *holds) add(versions ...uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.versions == nil {
		h.versions = map[uint64]bool{}
	}
	for _, version := range versions {
		h.versions[version] = true
	}
}

func (h *holds) take() []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer clear(h.versions)
	return slices.Sorted(maps.Keys(h.versions))
}

// hold extends a version that is being read, if it is near its expiry.
func (e *expirer) hold(version uint64) {
	if view(e.replica, func(s *state.State) bool { return s.Ledger.NeedsHold(version) }) {
		e.holds.add(version)
	}
}

// tickEvery follows the shortest retention among the versions, which differ if it was changed.
func (e *expirer) tickEvery() time.Duration {
	shortest := e.retention
	roots := view(e.replica, (*state.State).Roots)
	for i := range roots {
		shortest = min(shortest, roots[i].Retention)
	}
	return retention.TickEvery(shortest)
}

// run puts the time that passes under this leader into the log, with the
// holds, which is what expires versions. It counts only its own sleeps: not the
// commits between them, nor what a pause of the process added.
//
// The sleeps double from firstTick, so that most of even a short term is counted.
func (e *expirer) run(ctx context.Context) {
	warn := warnOnce(e.replica.log, "the audit log can't be written")
	for sleep := firstTick; ; sleep *= 2 {
		sleep = min(sleep, e.tickEvery())
		tick := state.Tick{Since: view(e.replica, func(s *state.State) uint64 { return s.Ticks }), Elapsed: sleep}
		start := time.Now()
		if !delay.For(ctx, tick.Elapsed) {
			return
		}
		tick.Elapsed = retention.Counted(time.Since(start), tick.Elapsed)
		warn(ctx, e.archiver.archive(ctx, e.tickEvery())) // the tick goes ahead anyway: on a full disk, only it can make room
		needsTime := view(e.replica, func(s *state.State) bool { return len(s.Roots()) > 1 || s.HasCountdowns() })
		if !needsTime || e.replica.haltReason() != "" {
			continue
		}
		tick.Holds = e.holds.take()
		if err := e.gateway.propose(state.Command{Tick: &tick}).Err; err != nil {
			e.holds.add(tick.Holds...) // for the next leader
		}
	}
}
