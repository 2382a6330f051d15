package mount

import (
	"cmp"
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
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

// pageCache is the part of a [fuse.Server] that takes content unasked.
type pageCache interface {
	InodeNotifyStoreCache(node uint64, offset int64, data []byte) fuse.Status
}

// warmer runs ahead of whoever copies the tree. It fetches small files a block
// at a time and stores them in the kernel's page cache, so that reading one
// takes neither a request to a server nor a switch to this process.
type warmer struct {
	kernel  pageCache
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

// noteRead notes that a file is being read. In a warmed block the large files
// still are, which keeps the warmer ahead.
func (w *warmer) noteRead(ctx context.Context, file inode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	here := file.number() / blockRanks
	if reads, _ := w.reads.Get(here); reads+1 < copyingReads {
		w.reads.Add(here, reads+1)
		return
	}
	for block := here; block <= here+blocksAhead; block++ {
		warm := func() error { return w.store(ctx, file.with(file.root), block*blockRanks&rankMask, true) }
		if reads, _ := w.reads.Get(block); reads < copyingReads && w.warming.TryGo(warm) {
			w.reads.Add(block, copyingReads)
		}
	}
}

// noteListed notes that the kernel has had a whole listing, and so now knows
// the files in it. rsync reads them about a thousand files later.
func (w *warmer) noteListed(ctx context.Context, dir inode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if reads, _ := w.reads.Peek(dir.number() / blockRanks); reads == copyingReads {
		w.warming.TryGo(func() error { return w.store(ctx, dir, dir.rank, false) })
	}
}

// store fetches dir's small files among a block of ranks, and offers them to the
// kernel, which takes those that it has met. Warming is only a guess, so its errors
// are left for the read that needs the file.
func (w *warmer) store(ctx context.Context, dir inode, from uint64, deep bool) error {
	var files []ranked
	var entries []manifest.Entry
	var size uint64
	err := dir.ranks.visit(dir.ranked, from, from+blockRanks, deep, func(e ranked) error {
		if e.Kind == manifest.File && e.Size > 0 && e.Tree.IsZero() && size+e.Size <= blockBytes {
			files = append(files, e)
			entries = append(entries, e.Entry)
			size += e.Size
		}
		return nil
	})
	err = cmp.Or(err, dir.session.PrefetchEntries(ctx, entries))
	for i := 0; i < len(files) && err == nil; i++ {
		var content []byte
		content, err = manifest.ReadChunk(ctx, dir.session, manifest.Chunk{ID: files[i].Sum, Size: files[i].Size})
		if err == nil {
			w.kernel.InodeNotifyStoreCache(dir.with(files[i]).number(), 0, content)
		}
	}
	return err
}
