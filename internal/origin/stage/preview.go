package stage

import (
	"context"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// A Preview is a head with a stage's changes, which win any conflict. Publishes to the stage are judged on it.
// No ref keeps it, since it can be made again.
type Preview struct {
	Root manifest.Entry
	Head object.ID
	// Stage and Revisions say which changes it has: the stage's tree, and how many of its revisions counted.
	Stage     object.ID
	Revisions int
}

// Preview returns the tree of a stage's preview on a head, which is the last one if that still applies.
// The caller holds a lease.
func (o Objects) Preview(ctx context.Context, stage state.Stage, head commit.Head, last Preview, put func(object.Object) error) (manifest.Entry, error) {
	if len(stage.Revisions) == 0 {
		return manifest.Entry{Kind: manifest.Dir, Tree: head.Tree, Count: head.Count}, nil
	}
	current := last.Head == head.Tree && last.Stage == stage.Tree && last.Revisions == len(stage.Revisions)
	if kept, _ := o.Store.Whole(last.Root.Tree); kept && current { // making it again meets any error
		return last.Root, nil
	}
	result, err := manifest.Tree{Nodes: o.nodes(), Root: head.Tree}.Apply(ctx, o.Changes(ctx, stage), manifest.ApplyOptions{Stamp: head.Stamp, Overwrite: true, Put: put})
	return result.Root, err
}
