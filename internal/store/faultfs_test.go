package store

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// faultFS is a crashable file system that asks a hook before each operation.
// It can have a size. As on Linux, a file whose sync has failed loses those
// writes even though later syncs succeed.
type faultFS struct {
	testfs.Crashable
	mu       sync.Mutex
	hook     func(op, name string) error
	capacity int64
	written  int64
	read     atomic.Int64 // bytes
}

func newFaultFS() *faultFS {
	return &faultFS{Crashable: testfs.Crashable{MemFS: vfs.NewCrashableMem()}}
}

// plainFS cannot crash, which makes its syncs free.
func plainFS() *faultFS { return &faultFS{Crashable: testfs.Crashable{MemFS: vfs.NewMem()}} }

func (fs *faultFS) setHook(hook func(op, name string) error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.hook = hook
}

// onWrites calls the hook, one call at a time, for operations that change the disk.
func (fs *faultFS) onWrites(hook func(op, name string) error) {
	var mu sync.Mutex
	fs.setHook(func(op, name string) error {
		if op == "read" {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return hook(op, name)
	})
}

func (fs *faultFS) ask(op, name string) error {
	fs.mu.Lock()
	hook := fs.hook
	fs.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook(op, name)
}

// used returns the bytes in the files under a path.
func (fs *faultFS) used(path string) (bytes int64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		bytes += fs.used(fs.PathJoin(path, name))
	}
	return bytes
}

func (fs *faultFS) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultFile{File: f, fs: fs, name: name}, nil
}

func (fs *faultFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.ask("create", name); err != nil {
		return nil, err
	}
	f, err := fs.MemFS.Create(name, c)
	return fs.wrap(name, f, err)
}

func (fs *faultFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.MemFS.Open(name)
	return fs.wrap(name, f, err)
}

func (fs *faultFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.MemFS.OpenDir(name)
	return fs.wrap(name, f, err)
}

func (fs *faultFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.MemFS.OpenReadWrite(name, c)
	return fs.wrap(name, f, err)
}

func (fs *faultFS) Remove(name string) error {
	if err := fs.ask("remove", name); err != nil {
		return err
	}
	return fs.MemFS.Remove(name)
}

func (fs *faultFS) Rename(from, to string) error {
	if err := fs.ask("rename", to); err != nil {
		return err
	}
	return fs.MemFS.Rename(from, to)
}

type faultFile struct {
	vfs.File
	fs       *faultFS
	name     string
	position int64 // of the next Write
	poisoned bool
}

func (f *faultFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.fs.ask("read", f.name); err != nil {
		return 0, err
	}
	f.fs.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// WriteAt writes half of what it fails to write.
func (f *faultFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.fs.ask("write", f.name); err != nil {
		n, _ := f.write(p[:len(p)/2], offset)
		return n, err
	}
	return f.write(p, offset)
}

func (f *faultFile) write(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.fs.capacity > 0 {
		info, _ := f.Stat()
		if growth := offset + int64(len(p)) - info.Size(); growth > 0 && f.fs.used("/")+growth > f.fs.capacity {
			return 0, syscall.ENOSPC
		}
	}
	f.fs.written += int64(len(p))
	if offset != f.position {
		return f.File.WriteAt(p, offset)
	}
	// The same, but MemFS's WriteAt grows a file a byte at a time.
	f.position += int64(len(p))
	return f.Write(slices.Clone(p))
}

func (f *faultFile) Preallocate(offset, length int64) error {
	info, _ := f.Stat()
	_, err := f.write(make([]byte, max(0, offset+length-info.Size())), info.Size())
	return err
}

func (f *faultFile) SyncData() error { return f.Sync() }

func (f *faultFile) Sync() error {
	if err := f.fs.ask("sync", f.name); err != nil {
		f.poisoned = true
		return err
	}
	if f.poisoned {
		return nil
	}
	return f.File.Sync()
}

// rewrite changes a file in place, as a failing disk might.
func rewrite(t fataler, fs vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	dir := disk.Dir{FS: testfs.Wrap(fs), Path: fs.PathDir(path)}
	data, err := dir.ReadFile(fs.PathBase(path))
	check(t, err)
	size := len(data)
	var f vfs.File
	if data = change(data); len(data) < size {
		f, err = fs.Create(path, "")
	} else {
		f, err = fs.OpenReadWrite(path, "")
	}
	check(t, err)
	_, err = f.WriteAt(data, 0)
	check(t, errors.Join(err, f.Sync(), f.Close()))
}

// storeFiles lists the files with a suffix in one of the store's folders.
func storeFiles(t fataler, fs vfs.FS, folder, suffix string) (paths []string) {
	t.Helper()
	names, err := fs.List("/data/store/" + folder)
	check(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, "/data/store/"+folder+"/"+name)
		}
	}
	return paths
}
