package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// The origin closes a volume of the audit log once it has lost an object. A backup that lacks that
// object too keeps a tree of what can be read, in the volume's place.

// prunedVolumes has those trees, by the volumes'. One is zero if nothing can be read.
type prunedVolumes map[object.ID]object.ID

// inPlaceOf returns the refs that stand for the origin's.
func (p prunedVolumes) inPlaceOf(origins []refs.Ref) (own []refs.Ref) {
	for _, ref := range origins {
		if rest, pruned := p[ref.Tree]; !pruned {
			own = append(own, ref)
		} else if !rest.IsZero() {
			own = append(own, refs.Hashed(refs.Record, rest))
		}
	}
	return own
}

// apply makes a record name those trees.
func (p prunedVolumes) apply(record *state.Record) {
	for i, volume := range record.Closed {
		if rest, pruned := p[volume.Tree]; pruned {
			record.Closed[i].Tree, record.Closed[i].Pruned = rest, true
		}
	}
}

// copyOrPrune is copyRef that makes do with part of a closed volume, if a node says that it lacks the rest.
func (c *copier) copyOrPrune(ctx context.Context, ref refs.Ref, closed []state.Volume) error {
	err := c.copyRef(ctx, ref)
	incomplete, _ := errors.AsType[*fetch.IncompleteError](err)
	if incomplete == nil || incomplete.Refusals == 0 || !slices.ContainsFunc(closed, func(v state.Volume) bool { return v.Tree == ref.Tree }) {
		return err
	}
	var rest object.ID
	whole := missed.Step{To: missed.Version{Tree: ref.Tree}}
	err = missed.NewFetcher(c.store, c.pool, trust.Takedowns{}).Fetch(ctx, whole, func(sound missed.Changes) (object.ID, error) {
		result, err := manifest.Tree{Nodes: c.store.Nodes()}.Apply(ctx, sound, manifest.ApplyOptions{Stamp: takedown.Exempt, Put: c.store.Put})
		rest = result.Root.Tree
		return rest, err
	})
	if err != nil {
		return err
	}
	c.pruned[ref.Tree] = rest
	return c.store.AddRefs(c.pruned.inPlaceOf([]refs.Ref{ref})...)
}
