package stage

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
)

// Graft returns the trees of a stage that also has some revisions of another tree, under their own numbers.
// It reads only listings, so the store may still lack what they name. The result is neither spread nor prepared.
func (o Objects) Graft(ctx context.Context, onto object.ID, from manifest.Tree, revisions []state.Revision, put func(object.Object) error) (trees state.StageTrees, _ error) {
	var folders []manifest.Change
	for _, part := range parts {
		var edits []manifest.Change
		for _, r := range revisions {
			entry, err := from.Find(ctx, part.folder+"/"+nameOf(r.Number))
			if err != nil {
				return trees, err
			}
			edits = append(edits, manifest.Change{Path: nameOf(r.Number), New: entry})
		}
		folder, err := manifest.Tree{Nodes: o.nodes(), Root: onto}.Find(ctx, part.folder)
		if err == nil {
			folder, err = manifest.Tree{Nodes: o.nodes(), Root: folder.Tree}.Place(ctx, listed(edits), 1, put)
		}
		if err != nil {
			return trees, err
		}
		folders = append(folders, manifest.Change{Path: part.folder, New: folder})
		if part.folder == contentDir {
			trees.Content = folder.Tree
		}
	}
	top, err := manifest.Tree{Nodes: o.nodes()}.Place(ctx, listed(folders), 1, put)
	trees.Tree = top.Tree
	return trees, err
}
