package origin

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// orderedPathsAtOnce keeps them within a log entry, however long they are.
const orderedPathsAtOnce = 100

// findOrderedPaths gives the orders of earlier releases their paths, from the audit log. It reads that once for each order.
func (g *gateway) findOrderedPaths(ctx context.Context) error {
	sought := view(g.replica, (*state.State).OrdersWithoutPaths)
	if len(sought) == 0 {
		return nil
	}
	var found []state.OrderedPath
	for query, more := (control.RecordQuery{}), true; more && len(sought) > 0; {
		page, err := g.replica.searchRecord(ctx, query)
		if err != nil {
			return err
		}
		for _, act := range page.Acts {
			if file := state.FileTakenDown(act); sought[file] && len(act.Paths) > 0 {
				found = append(found, state.OrderedPath{Path: act.Paths[0], File: file})
				delete(sought, file)
			}
		}
		query.Next, more = page.Next, page.Next != 0
	}
	return g.noteOrderedPaths(found, sought)
}

func (g *gateway) noteOrderedPaths(found []state.OrderedPath, unknown map[object.ID]bool) error {
	for file := range unknown {
		found = append(found, state.OrderedPath{File: file})
	}
	for some := range slices.Chunk(found, orderedPathsAtOnce) {
		if err := g.propose(state.Command{OrderedPaths: some}).Err; err != nil {
			return err
		}
	}
	return nil
}
