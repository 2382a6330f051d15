package origin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/filefinder"
	"github.com/harborline/slipway/internal/origin/state"
)

// Once a lifted file has been published anew, its old entries can be read again. But they keep nothing, and
// no server fetches anything for them. So the leader then says in the order that the file can be had.

// A restorer remembers where it has looked in vain. The zero value is ready.
type restorer struct {
	mu       sync.Mutex
	searched map[uint64]uint64 // by order, the last version
}

// restoreRepublished restores each lifted file that a retained version has published anew.
func (g *gateway) restoreRepublished(ctx context.Context) error {
	orders := g.replica.takedowns()
	isErased := func(o trust.Order) bool { return o.Lifted && !o.Restored() }
	if !slices.ContainsFunc(orders.Orders, isErased) || !g.restorer.mu.TryLock() {
		return nil
	}
	defer g.restorer.mu.Unlock()
	for file, withdrawn := range takedown.Of(orders.Orders) {
		isCounted := func(ref manifest.Ref) bool { return g.replica.store.Needed(ref.ID) }
		if !withdrawn.Lifted || withdrawn.Restored || !slices.ContainsFunc(withdrawn.Content(file), isCounted) {
			continue
		}
		if err := g.restoreIfRepublished(ctx, orders.Takedowns, file); err != nil {
			return err
		}
	}
	return nil
}

// restoreIfRepublished needs a new entry for each of the orders' objects, since the same bytes may have been cut in several ways.
// A count proves less: an erasure under way may be about to take it.
func (g *gateway) restoreIfRepublished(ctx context.Context, orders trust.Takedowns, file object.ID) error {
	lacking := map[object.ID]bool{}
	for _, order := range orders.Orders {
		for _, id := range order.Objects {
			if order.File == file {
				lacking[id] = true
			}
		}
	}
	if len(lacking) >= filefinder.MaxListed || (lacking[file] && len(lacking) > 1) { // stores couldn't tell all that its entries need
		return nil
	}
	latest, _ := orders.Latest(file)
	roots := view(g.replica, (*state.State).Roots)
	for i, root := range slices.Backward(roots) {
		if root.Stamp <= latest.Stamp || root.Version <= g.restorer.searched[latest.ID] {
			break
		}
		var before object.ID
		if i > 0 {
			before = roots[i-1].Tree
		}
		for c, err := range manifest.Diff(ctx, g.replica.store.Nodes(), before, root.Tree) {
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if ref, _ := c.New.Ref(); ref.File == file && ref.Stamp > latest.Stamp {
				delete(lacking, ref.ID)
			}
		}
		if len(lacking) == 0 {
			return g.propose(state.Command{Restore: &state.Restoration{Order: latest.ID, Version: root.Version}}).Err
		}
	}
	if g.restorer.searched == nil {
		g.restorer.searched = map[uint64]uint64{}
	}
	g.restorer.searched[latest.ID] = roots[len(roots)-1].Version
	return nil
}
