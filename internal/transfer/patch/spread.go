package patch

import (
	"context"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// maxCompared is how many changes the search for the nearest tree may read of each.
const maxCompared = 20_000

// Spread returns the trees that mirrors have been given ahead of their versions.
type Spread func(context.Context) []object.ID

// SetSpread keeps the files of those trees out of the patches that are begun from now on.
// Looking for patches among a large stage's would hold its version up for seconds.
func (m *Maker) SetSpread(trees Spread) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spread = trees
}

// unspreadChanges is [manifest.Diff], but if a spread tree is nearer to the result, it leaves out what that has.
func unspreadChanges(ctx context.Context, nodes manifest.Loader, from, to object.ID, spread []object.ID) iter.Seq2[manifest.Change, error] {
	near := nearest(ctx, nodes, from, to, spread)
	if near == from {
		return manifest.Diff(ctx, nodes, from, to)
	}
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, nodes, near, to) {
			if err == nil {
				c.Old, err = manifest.Tree{Nodes: nodes, Root: from}.Find(ctx, c.Path)
			}
			if (err != nil || !c.Old.Same(c.New)) && !yield(c, err) {
				return
			}
		}
	}
}

// nearest returns whichever of from and the others differs least from a tree. It compares them in step, so the work follows that one.
func nearest(ctx context.Context, nodes manifest.Loader, from, to object.ID, others []object.ID) object.ID {
	if len(others) == 0 {
		return from
	}
	type runner struct {
		tree object.ID
		next func() (manifest.Change, error, bool)
	}
	var runners []runner
	for _, tree := range slices.Concat([]object.ID{from}, others) {
		next, stop := iter.Pull2(manifest.Diff(ctx, nodes, tree, to))
		defer stop()
		runners = append(runners, runner{tree, next})
	}
	for range maxCompared {
		for _, r := range runners {
			switch _, err, more := r.next(); {
			case !more:
				return r.tree
			case err != nil: // as when a stage has been freed
				return from
			}
		}
	}
	return from
}
