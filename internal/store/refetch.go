package store

import (
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

// refetchStall is how long a refetch may bring nothing before the store recounts.
const refetchStall = 3 * time.Second

var errRefetching = fail.As(fail.ErrUnavailable, "the store is fetching a lost pack's objects again")

// A refetch follows a start that finds a pack lost or cut short. The index still names its objects,
// and once they have been put again every count and seal is true as it stands. No tree is offered
// meanwhile. If they don't come, a recount finds the trees that are whole without them.
type refetch struct {
	left  int       // damaged objects, at the last review
	since time.Time // when that last changed
}

func (t *entryTable) beginRefetch() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refetch = &refetch{}
	for _, tree := range t.refs.Held() {
		t.refs.SetIncomplete(tree, !tree.IsZero())
	}
}

// noteLostFrames calls for a recount, unless a refetch may yet spare it.
func (t *entryTable) noteLostFrames() {
	t.mu.Lock()
	refetching := t.refetch != nil
	t.mu.Unlock()
	if !refetching {
		t.distrustSeals()
	}
}

// reviewRefetch ends a refetch that is complete, and calls for a recount if it has stalled.
// It reports whether the seals are still in doubt.
func (t *entryTable) reviewRefetch(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.refetch == nil:
	case t.damage.flagged == 0:
		t.refetch = nil
		for tree := range t.counted.all {
			t.refs.SetIncomplete(tree, false)
		}
		t.gate.wakeMaintenance() // to count the trees that are newer than the checkpoint
	case t.damage.flagged != t.refetch.left:
		*t.refetch = refetch{left: t.damage.flagged, since: now}
	case now.Sub(t.refetch.since) >= refetchStall:
		t.miscounted = true
		t.gate.wakeMaintenance()
	}
	return t.refetch != nil
}
