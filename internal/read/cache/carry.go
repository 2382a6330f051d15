package cache

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// carrier fetches the folders' nodes that a new version has in place of those that are cached.
// Without them, a cache whose sources fail just after a publish could find none of its files.
// It costs what has changed among the folders that readers use.
type carrier struct {
	*fetcher
	group errgroup.Group
	// linked has the nodes that the new version is known to have, as keys.
	linked sync.Map
}

func (f *fetcher) carryOver(ctx context.Context, from, to object.ID) {
	c := &carrier{fetcher: f}
	c.group.SetLimit(32)
	if !to.IsZero() {
		_, _ = c.Load(ctx, to) // a reader will ask again
	}
	c.carry(ctx, from, manifest.Entry{Kind: manifest.Dir, Tree: to})
	_ = c.group.Wait() // they report nothing
}

// Load loads a node of the new version.
func (c *carrier) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := c.fetcher.Load(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, link := range node.Links {
		c.linked.LoadOrStore(link.ID, true)
	}
	return node, nil
}

// carry looks up, in a folder of the new version, the names of an old node of it.
func (c *carrier) carry(ctx context.Context, old object.ID, dir manifest.Entry) {
	if old == dir.Tree || !c.objects.has(old, false) {
		return
	}
	node, err := c.fetcher.Load(ctx, old)
	if err != nil {
		return
	}
	tree := manifest.Tree{Nodes: c}
	for _, link := range node.Links {
		if _, kept := c.linked.Load(link.ID); !kept {
			c.carry(ctx, link.ID, dir)
		}
	}
	for _, was := range node.Entries {
		now, err := tree.Child(ctx, dir, was.Name)
		if _, kept := c.linked.Load(old); kept || err != nil {
			return
		}
		if was.Kind != manifest.Dir || now.Kind != manifest.Dir || was.Tree == now.Tree {
			continue
		}
		below := func() error {
			c.carry(ctx, was.Tree, now)
			return nil
		}
		if !c.group.TryGo(below) {
			_ = below()
		}
	}
}
