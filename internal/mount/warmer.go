package mount

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/manifest"
)

const (
	// A block is a run of neighbours in tree order. Once copyingReads of its
	// files have been read, someone is taken to be copying the tree.
	blockRanks   = 512
	blockBytes   = 4 << 20
	copyingReads = 16
	blocksAhead  = 6

	watchedBlocks = 256
	warmingAtOnce = 64
)

// warmer runs ahead of whoever copies the tree. It fetches small files into memory
// a block at a time, so that reading one takes no request to a server.
type warmer struct {
	warming errgroup.Group

	mu    sync.Mutex
	reads *simplelru.LRU[uint64, int] // by block; copyingReads once it is warmed
}

func newWarmer() *warmer {
	w := new(warmer)
	w.reads, _ = simplelru.NewLRU[uint64, int](watchedBlocks, nil) // fails only for a size below 1
	w.warming.SetLimit(warmingAtOnce)
	return w
}

// noteRead notes that a file is being read.
func (w *warmer) noteRead(ctx context.Context, file inode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	here := file.number() / blockRanks
	if reads, _ := w.reads.Get(here); reads+1 < copyingReads {
		w.reads.Add(here, reads+1)
		return
	}
	for block := here; block <= here+blocksAhead; block++ {
		warm := func() error { return prefetchBlock(ctx, file.top(), block*blockRanks&rankMask) }
		if reads, _ := w.reads.Get(block); reads < copyingReads && w.warming.TryGo(warm) {
			w.reads.Add(block, copyingReads)
		}
	}
}

// prefetchBlock fetches the small files among a block of ranks. Warming is only a
// guess, so its errors are left for the read that needs the file.
func prefetchBlock(ctx context.Context, root inode, from uint64) error {
	var files []manifest.Entry
	var size uint64
	err := root.ranks.visit(root.ranked, from, from+blockRanks, true, func(e ranked) error {
		if e.Kind == manifest.File && e.Size > 0 && e.Tree.IsZero() && size+e.Size <= blockBytes {
			files = append(files, e.Entry)
			size += e.Size
		}
		return nil
	})
	if err != nil {
		return err
	}
	return root.session.PrefetchEntries(ctx, files)
}
