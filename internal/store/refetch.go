package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// A refetch may last about as long as the recount that it would spare, so one that fails at most doubles the wait.
const (
	leastRefetchTime     = 3 * time.Second
	refetchTimePerObject = 10 * time.Microsecond // in the whole store
)

var errRefetching = fail.As(fail.ErrUnavailable, "the store is fetching a lost pack's objects again")

// A refetch follows the loss of a pack, or of its end. The index still names its objects, and once they have
// been put again every count and seal is true as it stands. No tree is added meanwhile, and only
// the newest is offered, if a walk finds it whole.
// If they don't come in time, a recount finds the trees that are whole without them.
type refetch struct {
	deadline time.Time // zero until Maintain has seen it
	losses   int       // how many have been noted
	walked   int       // losses, when the newest version was last walked
}

// noteLostFrames begins a refetch, or calls for a recount if nobody would fetch. The objects must have been flagged.
func (t *entryTable) noteLostFrames() {
	if !t.refetches {
		t.distrustSeals()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refetch == nil {
		t.refetch = &refetch{}
	}
	if t.refetch.losses++; t.refetch.losses > t.refetch.walked+1 {
		return // nothing has been offered since the last
	}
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

var errLost = errors.New("an object is lost")

// offerNewestIfWhole walks the newest version once for each refetch, and has it offered if it has lost nothing.
func (gc *collector) offerNewestIfWhole(ctx context.Context) {
	t := gc.entries
	t.mu.Lock()
	r := t.refetch
	due := r != nil && r.walked < r.losses
	if due {
		r.walked = r.losses
	}
	t.mu.Unlock()
	newest, found := t.refs.Newest()
	if !due || !found || newest.Tree.IsZero() {
		return
	}
	var visit func(node object.ID) error
	visit = func(node object.ID) error {
		children, err := gc.reader.storedChildren(ctx, node)
		if err != nil || !t.awaitsRefetch() {
			return cmp.Or(err, errLost)
		}
		for _, c := range children {
			if !readable(c.Entry) {
				return errLost
			}
			if c.ref.Node {
				if err := visit(c.ID); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	}
	if gc.gate.change(func() error { return visit(newest.Tree) }) != nil {
		return // the refetch or the recount decides
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refetch == r && r.walked == r.losses {
		t.refs.SetIncomplete(newest.Tree, false)
	}
}
