package transfer

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// maxGathered bounds the references that one call of Gather looks at, and so its memory.
const maxGathered = 1 << 14

// A node's size is unknown. These guesses spread a level over some connections, where one would spend many round trips in slow start.
const (
	nodeBytes  = 4 << 10
	levelBytes = 1 << 20
)

// Gather fetches what the store lacks of many similar trees, a level of all of them at a time.
// Synced one by one, each would take a round trip for each level, however little it changed.
//
// It is only a shortcut. It passes over what can't be had and seals nothing, so a [Sync] of each
// tree must follow, under the same lease.
func Gather(ctx context.Context, s *store.Store, p *fetch.Pool, trees []object.ID) {
	g := gatherer{fetcher: fetcher{store: s, pool: p}, seen: map[object.ID]bool{{}: true}}
	for _, tree := range trees {
		g.consider(ctx, manifest.Ref{ID: tree, Node: true})
	}
	for len(g.next) > 0 {
		err := g.fetchLevel(ctx)
		if _, incomplete := errors.AsType[*fetch.IncompleteError](err); err != nil && !incomplete {
			return
		}
	}
}

type gatherer struct {
	fetcher
	seen map[object.ID]bool // includes the empty tree, which has no node
	next []manifest.Ref     // what the store lacks of the next level
}

func (g *gatherer) consider(ctx context.Context, ref manifest.Ref) {
	if g.seen[ref.ID] || len(g.seen) > maxGathered || g.store.Withdrawn(ref) {
		return
	}
	g.seen[ref.ID] = true
	if held, err := g.store.Has(ref.ID); !held && err == nil {
		g.next = append(g.next, ref)
		return
	}
	if !ref.Node {
		return
	}
	if whole, err := g.store.Whole(ref.ID); whole || err != nil {
		return
	}
	if node, err := g.store.Nodes().Load(ctx, ref.ID); err == nil {
		for child := range children(node, ref) {
			g.consider(ctx, child)
		}
	}
}

func (g *gatherer) fetchLevel(ctx context.Context) error {
	var items []fetch.Item
	refs := map[object.ID]manifest.Ref{}
	for _, ref := range g.next {
		item := fetch.Item{ID: ref.ID, Size: min(levelBytes/len(g.next), nodeBytes)}
		if !ref.Node {
			item.Size = int(ref.Size)
		}
		items = append(items, item)
		refs[ref.ID] = ref
	}
	g.next = nil
	return g.fetchEach(ctx, items, func(o object.Object) error {
		if !refs[o.ID].Node {
			return nil
		}
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return err
		}
		for ref := range children(node, refs[o.ID]) {
			g.consider(ctx, ref)
		}
		return nil
	})
}
