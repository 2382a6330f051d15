package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
)

const (
	// maxPathBytes is well above what an origin leaves unarchived.
	maxPathBytes = 1 << 20
	// pathsTimeout keeps silent servers from holding up a recovery for the record's sake.
	pathsTimeout = 15 * time.Second
)

// spellOutPaths lists the paths of the record's latest acts whose trees a plan gives up,
// and those that the recovery itself changes back. The origin couldn't work them out later.
func spellOutPaths(ctx context.Context, p *plan.Plan, log plan.Log, trees *salvage) {
	kept := map[object.ID]bool{{}: true, p.Content.Tree: true}
	for _, root := range p.Kept {
		kept[root.Tree] = true
	}
	acts := &p.Unmirrored.Record
	acts.Pending = slices.Clone(acts.Pending)
	endangered := slices.DeleteFunc(slices.Clone(acts.Pending), func(e state.Entry) bool { return kept[e.From] && kept[e.To] })
	nodes := salvagedNodes{trees, time.Now().Add(pathsTimeout)}
	lists, _ := record.ListChanges(ctx, nodes, endangered, maxPathBytes) // the rest stay unknown
	acts.KeepPaths(lists)

	for _, end := range log.Ends {
		if end.Index != p.LogIndex || len(end.Roots) == 0 {
			continue
		}
		if head := end.Roots[len(end.Roots)-1]; p.Descent.Of(head.Version) == state.Dropped {
			undoing := []state.Entry{state.VersionEntry(head.Root, p.Content.Root)}
			if lists, _ := record.ListChanges(ctx, nodes, undoing, maxPathBytes); len(lists) > 0 {
				p.Undone = lists[0].Paths
			}
		}
	}
}

// salvagedNodes loads from the store or, until a deadline, from the sources. Any failure counts as absence.
type salvagedNodes struct {
	trees    *salvage
	deadline time.Time
}

func (n salvagedNodes) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	fetching, cancel := context.WithDeadline(ctx, n.deadline)
	defer cancel()
	_ = n.trees.fetchAbsent(fetching, []object.ID{id}) // the load then fails
	node, err := n.trees.store.Nodes().Load(ctx, id)
	if err != nil {
		return nil, fail.ErrNotFound
	}
	return node, nil
}
