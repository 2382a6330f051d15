package store

import (
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

// A refetch may last about as long as the recount that it would spare, so one that fails at most doubles the wait.
const (
	leastRefetchTime     = 3 * time.Second
	refetchTimePerObject = 10 * time.Microsecond // in the whole store
)

var errRefetching = fail.As(fail.ErrUnavailable, "the store is fetching a lost pack's objects again")

// A refetch follows the loss of a pack, or of its end. The index still names its objects, and once they have
// been put again every count and seal is true as it stands. No tree is offered or added meanwhile.
// If they don't come in time, a recount finds the trees that are whole without them.
type refetch struct {
	deadline time.Time // zero until Maintain has seen it
}

// noteLostFrames begins a refetch, or calls for a recount if nobody would fetch. The objects must have been flagged.
func (t *entryTable) noteLostFrames() {
	if !t.refetches {
		t.distrustSeals()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refetch != nil {
		return
	}
	t.refetch = &refetch{}
	for _, tree := range t.refs.Held() {
		t.refs.SetIncomplete(tree, !tree.IsZero())
	}
	t.gate.wakeMaintenance()
}

// awaitsRefetch reports whether a refetch leaves the seals in doubt. It ends one that is complete.
func (t *entryTable) awaitsRefetch() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refetch != nil && t.damage.flagged == 0 {
		t.refetch = nil
		for tree := range t.counted.all {
			t.refs.SetIncomplete(tree, false)
		}
	}
	return t.refetch != nil
}

// limitRefetch calls for a recount once a refetch has had its time.
func (t *entryTable) limitRefetch(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.refetch == nil || t.damage.flagged == 0:
	case t.refetch.deadline.IsZero():
		t.refetch.deadline = now.Add(leastRefetchTime + time.Duration(t.packs.objects.Load())*refetchTimePerObject)
	case now.After(t.refetch.deadline):
		t.miscounted = true
	}
}
