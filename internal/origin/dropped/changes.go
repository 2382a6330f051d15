package dropped

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// eachChange calls do with the history's changes, and damaged with each folder that has a listing which can't be read.
// Each path is as in the newest version that can tell what it holds.
func (h History) eachChange(ctx context.Context, from Source, damaged func(dir string), do func(manifest.Change) error) error {
	nodes := from.Nodes
	if from.SkipDamaged {
		nodes = skippingLoader{nodes}
	}
	trees := slices.Concat([]object.ID{h.Head.Tree}, from.Earlier)
	for i, tree := range trees {
		whole := true
		skipped := func(dir string) {
			whole = false
			if i == 0 {
				damaged(dir)
			}
		}
		for c, err := range manifest.DiffSkipping(ctx, nodes, h.Base.Tree, tree, skipped) {
			if err != nil {
				return err
			}
			// A path may only seem to be deleted, because its listing is damaged.
			wanted := true
			if i > 0 || !whole && c.New.Kind == manifest.Absent {
				first, err := firstToTell(ctx, nodes, trees[:i+1], c.Path)
				if err != nil {
					return err
				}
				wanted = first == i
			}
			if !wanted {
				continue
			}
			if err := do(c); err != nil {
				return err
			}
		}
		if whole {
			break
		}
	}
	return nil
}

// firstToTell returns the index of the first tree with sound listings on the way to a path, or -1.
func firstToTell(ctx context.Context, nodes manifest.Loader, trees []object.ID, path string) (int, error) {
	for i, tree := range trees {
		if _, err := (manifest.Tree{Nodes: nodes, Root: tree}).Find(ctx, path); !errors.Is(err, manifest.ErrSkipNode) {
			return i, err
		}
	}
	return -1, nil
}

// A skippingLoader answers [manifest.ErrSkipNode] for a damaged listing.
type skippingLoader struct{ nodes manifest.Loader }

func (l skippingLoader) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := l.nodes.Load(ctx, id)
	if isDamage(err) {
		return nil, manifest.ErrSkipNode
	}
	return node, err
}
