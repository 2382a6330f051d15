package mount

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// A block is a run of neighbours in tree order. Once copyingReads of its
	// files have been read, someone is taken to be copying the tree.
	blockRanks   = 512
	blockBytes   = 4 << 20
	copyingReads = 16
	blocksAhead  = 6
	// blockReadBytes is the most of a block that is read into the kernel's cache.
	blockReadBytes = 16 << 20

	watchedBlocks = 256
	warmingAtOnce = 64
)

// warmer runs ahead of whoever copies the tree. It fetches small files into memory
// a block at a time, and has the lister read them and the middling ones into the kernel's cache.
// The copier then waits for the mount only to open each.
type warmer struct {
	lister  *lister
	warming errgroup.Group

	mu    sync.Mutex
	reads *simplelru.LRU[uint64, int] // by block; copyingReads once it is warmed
}

func newWarmer(l *lister) *warmer {
	w := &warmer{lister: l}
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
	w.warmFrom(ctx, file)
}

// noteOpen keeps ahead of a copier whose reads the kernel answers.
func (w *warmer) noteOpen(ctx context.Context, file inode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if reads, _ := w.reads.Get(file.number() / blockRanks); reads == copyingReads {
		w.warmFrom(ctx, file)
	}
}

// warmFrom warms a file's block and the next few. The caller holds mu.
func (w *warmer) warmFrom(ctx context.Context, file inode) {
	here := file.number() / blockRanks
	for block := here; block <= here+blocksAhead; block++ {
		warm := func() error { return w.warmBlock(ctx, file.top(), block*blockRanks&rankMask) }
		if reads, _ := w.reads.Get(block); reads < copyingReads && w.warming.TryGo(warm) {
			w.reads.Add(block, copyingReads)
		}
	}
}

func (w *warmer) warmBlock(ctx context.Context, root inode, from uint64) error {
	if err := prefetchBlock(ctx, root, from); err != nil {
		return err
	}
	room := uint64(blockReadBytes)
	return w.lister.send(root, from, func(e ranked) bool {
		if e.Kind != manifest.File || e.Size == 0 || e.Size > room/2 {
			return false
		}
		room -= e.Size
		return true
	})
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
