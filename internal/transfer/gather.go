package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// maxGathered bounds the references that one call of Gather looks at, and so its memory.
const maxGathered = 1 << 14

const (
	// A node's size is unknown. These guesses spread a level over some connections, where one would spend many round trips in slow start.
	nodeBytes  = 4 << 10
	levelBytes = 1 << 20
	// leastShare is the least of a level that is worth another pool.
	leastShare = 128 << 10
	// requestBytes is what any object adds to a request and its reply.
	requestBytes = 80
)

// Gather fetches what the store lacks of many similar trees, a level of all of them at a time.
// Synced one by one, each would take a round trip for each level, however little it changed.
//
// It is only a shortcut. It passes over what can't be had and seals nothing, so a [Sync] of each
// tree must follow, under the same lease.
func Gather(ctx context.Context, s *store.Store, p *fetch.Pool, trees []object.ID) {
	GatherWide(ctx, s, func() []*fetch.Pool { return []*fetch.Pool{p} }, trees, nil, func(context.Context, []manifest.Ref) {})
}

// GatherWide is Gather that calls pools for each level, and shares the level among them.
// It first fetches any nodes that are known to be in the trees, which saves their levels. It shows each
// level to bring, which may store some of its blobs in a quicker way.
func GatherWide(ctx context.Context, s *store.Store, pools func() []*fetch.Pool, trees, known []object.ID, bring func(context.Context, []manifest.Ref)) {
	g := gatherer{store: s, seen: map[object.ID]bool{{}: true}}
	for _, id := range known {
		if !s.Holds(id) { // not as a node, since only the path from a top tells whether its files are withdrawn
			g.next = append(g.next, manifest.Ref{ID: id, Size: uint64(min(levelBytes/len(known), nodeBytes))})
		}
	}
	if len(g.next) > 0 && g.fetchLevel(ctx, pools()) != nil {
		return
	}
	for _, tree := range trees {
		g.consider(ctx, manifest.Ref{ID: tree, Node: true})
	}
	for len(g.next) > 0 {
		bring(ctx, g.next)
		g.next = slices.DeleteFunc(g.next, func(ref manifest.Ref) bool { return !ref.Node && s.Holds(ref.ID) })
		if g.fetchLevel(ctx, pools()) != nil {
			return
		}
	}
}

type gatherer struct {
	store *store.Store

	mu   sync.Mutex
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

func (g *gatherer) fetchLevel(ctx context.Context, pools []*fetch.Pool) error {
	level := g.next
	g.next = nil
	sizeOf := func(ref manifest.Ref) int {
		if ref.Node {
			return min(levelBytes/len(level), nodeBytes)
		}
		return int(ref.Size)
	}
	total := 0
	for _, ref := range level {
		total += sizeOf(ref) + requestBytes
	}
	shareBytes := max(total/len(pools)+1, leastShare)
	shares := make([][]fetch.Item, len(pools))
	refs := map[object.ID]manifest.Ref{}
	dealt := 0
	for _, ref := range level {
		i := dealt / shareBytes
		shares[i] = append(shares[i], fetch.Item{ID: ref.ID, Size: sizeOf(ref)})
		dealt += sizeOf(ref) + requestBytes
		refs[ref.ID] = ref
	}
	fetching, ctx := errgroup.WithContext(ctx)
	for i, share := range shares {
		fetching.Go(func() error { return g.fetchShare(ctx, pools[i], share, refs) })
	}
	return fetching.Wait()
}

func (g *gatherer) fetchShare(ctx context.Context, pool *fetch.Pool, share []fetch.Item, refs map[object.ID]manifest.Ref) error {
	err := fetcher{store: g.store, pool: pool}.fetchEach(ctx, fetch.Batch{Items: share}, func(o object.Object) error {
		if !refs[o.ID].Node {
			return nil
		}
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return err
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		for ref := range children(node, refs[o.ID]) {
			g.consider(ctx, ref)
		}
		return nil
	})
	if _, incomplete := errors.AsType[*fetch.IncompleteError](err); incomplete {
		return nil
	}
	return err
}
