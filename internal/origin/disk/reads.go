package disk

import (
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/store"
	storedisk "github.com/harborline/slipway/internal/store/disk"
)

// A watchedFS knows which reads are under way. A probe's own read would come
// from the page cache, and miss a sector or a device that has stopped answering.
type watchedFS struct {
	store.FS
	// reads is held shared by each read that has begun since the last awaitReads.
	reads atomic.Pointer[sync.RWMutex]
}

func newWatchedFS(inner store.FS) *watchedFS {
	w := &watchedFS{FS: inner}
	w.reads.Store(new(sync.RWMutex))
	return w
}

// awaitReads returns once the reads that are under way now have ended.
func (w *watchedFS) awaitReads() {
	w.reads.Swap(new(sync.RWMutex)).Lock()
}

func (w *watchedFS) Open(path string) (storedisk.Handle, error) { return w.watch(w.FS.Open(path)) }

func (w *watchedFS) Create(path string) (storedisk.Handle, error) { return w.watch(w.FS.Create(path)) }

func (w *watchedFS) Update(path string, perm fs.FileMode) (storedisk.Handle, error) {
	return w.watch(w.FS.Update(path, perm))
}

func (w *watchedFS) watch(file storedisk.Handle, err error) (storedisk.Handle, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w}, nil
}

type watchedFile struct {
	storedisk.Handle
	fs *watchedFS
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	reads := f.fs.reads.Load()
	for !reads.TryRLock() { // awaitReads has just replaced it
		reads = f.fs.reads.Load()
	}
	defer reads.RUnlock()
	return f.Handle.ReadAt(p, offset)
}
