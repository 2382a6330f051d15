package cache

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// warmBatch is how many nodes are asked for together. Readers' own fetches wait behind a batch at most.
	warmBatch = 512
	// maxWarmed bounds what a Warmer remembers, at about 20 bytes a node.
	maxWarmed = 2 << 20
)

// Preload fills the memory with the nodes that were last used, from the disk alone, until ctx ends.
func (m *Manifests) Preload(ctx context.Context) {
	ids := m.fetcher.objects.newestNodes()
	var next atomic.Int64
	var readers sync.WaitGroup
	for range nodeReads {
		readers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(ids)) && ctx.Err() == nil && !m.nodes.isFull(); i = next.Add(1) - 1 {
				_, _ = m.read(ids[i]) // it is fetched again when it is needed
			}
		})
	}
	readers.Wait()
}

// A Warmer fetches all the folders' nodes of one tree after another, so that no lookup waits for a source. It is for one goroutine.
type Warmer struct {
	*Manifests
	// warmed has the starts of the IDs of the nodes that it has fetched, with all beneath them.
	warmed map[uint64]struct{}
}

// NewWarmer returns a warmer that has fetched nothing.
func (m *Manifests) NewWarmer() *Warmer { return &Warmer{m, map[uint64]struct{}{}} }

// Warm costs what is new in a tree. It leaves alone one whose nodes might not fit in their share of the cache.
func (w *Warmer) Warm(ctx context.Context, root trust.Root) error {
	return w.warmWhile(ctx, root, func() bool { return true })
}

// WarmIfRoom is Warm for a tree that matters less. It fails rather than push another's nodes out of memory.
func (w *Warmer) WarmIfRoom(ctx context.Context, root trust.Root) error {
	return w.warmWhile(ctx, root, func() bool { return !w.nodes.isFull() })
}

var errNoRoom = errors.New("the memory for manifests is full")

func (w *Warmer) warmWhile(ctx context.Context, root trust.Root, room func() bool) error {
	const entryBytes = 256 // on disk, since most folders take a block each
	if root.Tree.IsZero() || root.Count > uint64(w.fetcher.objects.limit()/10*w.fetcher.objects.nodeTenths/entryBytes) {
		return nil
	}
	if len(w.warmed) > maxWarmed {
		clear(w.warmed)
	}
	return w.warm(ctx, []object.ID{root.Tree}, room)
}

func (w *Warmer) warm(ctx context.Context, ids []object.ID, room func() bool) error {
	key := func(id object.ID) uint64 { return binary.LittleEndian.Uint64(id[:]) }
	ids = slices.DeleteFunc(ids, func(id object.ID) bool {
		_, warmed := w.warmed[key(id)]
		return warmed
	})
	for batch := range slices.Chunk(ids, warmBatch) {
		if !room() {
			return errNoRoom
		}
		w.fetcher.start(fetch.Unsized(batch...), false)
		var below []object.ID
		for _, id := range batch {
			if err := w.fetcher.Await(ctx, id); err != nil { // one that is only in memory would be missed after a restart
				return err
			}
			node, err := w.fetch(ctx, id)
			if err != nil {
				return err
			}
			below = node.AppendFolderNodes(below)
		}
		if err := w.warm(ctx, below, room); err != nil {
			return err
		}
		for _, id := range batch {
			w.warmed[key(id)] = struct{}{}
		}
	}
	return nil
}
