package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/retention"
)

// holds collects the versions that were read near their expiry, until the log
// has extended them.
type holds struct {
	mu       sync.Mutex
	versions map[uint64]bool
}

func (h *holds) add(versions ...uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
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

// Hold extends a version that is being read, if it is near its expiry.
func (n *node) Hold(version uint64) {
	if view(n.replica, func(s *state.State) bool { return s.Ledger.NeedsHold(version) }) {
		n.holds.add(version)
	}
}

// tickEvery follows the shortest retention among the versions, which differ if it was changed.
func (n *node) tickEvery() time.Duration {
	shortest := time.Duration(n.config.Retention)
	roots := view(n.replica, (*state.State).Roots)
	for i := range roots {
		shortest = min(shortest, roots[i].Retention)
	}
	return retention.TickEvery(shortest)
}

// countTime puts the time that passes under this leader into the log, with the
// holds, which is what expires versions. It counts only its own sleeps: not the
// commits between them, nor what a pause of the process added.
func (n *node) countTime(ctx context.Context) {
	complain := complainer(n.log, "the permanent record can't be written")
	for {
		tick := state.Tick{Since: view(n.replica, func(s *state.State) uint64 { return s.Ticks }), Elapsed: n.tickEvery()}
		start := time.Now()
		if !delay.For(ctx, tick.Elapsed) {
			return
		}
		tick.Elapsed = retention.Counted(time.Since(start), tick.Elapsed)
		complain(ctx, n.archive(ctx, tick.Elapsed)) // on a full disk, only the tick can make room
		if len(view(n.replica, (*state.State).Roots)) < 2 || n.halt() != "" {
			continue
		}
		tick.Holds = n.holds.take()
		if n.propose(state.Command{Tick: &tick}).Err != nil {
			n.holds.add(tick.Holds...) // for the next leader
		}
	}
}
