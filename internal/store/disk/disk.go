// Package disk holds the file operations that the parts of a store share. They
// go through an [FS], so that tests can fail any write and cut the power.
package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
)

// Sector is the unit in which reads fail: a page of the system's cache.
const Sector = 4096

// Dir is a directory on a file system.
type Dir struct {
	FS   FS
	Path string
}

// Join returns the path of a name in the directory.
func (d Dir) Join(name string) string { return filepath.Join(d.Path, name) }

// Sub returns a subdirectory.
func (d Dir) Sub(name string) Dir { return Dir{d.FS, d.Join(name)} }

// Make creates the directory and any missing parents, durably.
func (d Dir) Make() error {
	if _, err := d.FS.Stat(d.Path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := Dir{d.FS, filepath.Dir(d.Path)}
	if err := parent.Make(); err != nil {
		return err
	}
	if err := d.FS.Mkdir(d.Path); err != nil {
		return err
	}
	if err := parent.Sync(); err != nil {
		return errors.Join(err, d.FS.Remove(d.Path)) // or the next try would take it for done
	}
	return nil
}

// Sync makes the creations, renames and removals in the directory durable.
func (d Dir) Sync() error {
	f, err := d.FS.Open(d.Path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Create makes an empty file, open for reading and writing.
func (d Dir) Create(name string) (Handle, error) {
	return d.FS.Create(d.Join(name))
}

// Remove deletes a file if it exists.
func (d Dir) Remove(name string) error {
	if err := d.FS.Remove(d.Join(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// sizeOf returns a file's length, or 0 if that is not known.
func (d Dir) sizeOf(name string) int64 {
	info, err := d.FS.Stat(d.Join(name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// ReadFile returns a small file's content.
func (d Dir) ReadFile(name string) ([]byte, error) {
	f := d.File(name, nil)
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	if size == 0 {
		return nil, nil
	}
	f.DropCache(0)
	data := make([]byte, size)
	_, err = f.ReadAt(data, 0)
	return data, err
}

// Replace gives a file new content, atomically and durably, and returns it open.
func (d Dir) Replace(name string, data []byte) (*File, error) {
	temp := name + ".new"
	f, err := d.Create(temp)
	if err != nil {
		return nil, err
	}
	_, err = f.WriteAt(data, 0)
	if err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = d.FS.Rename(d.Join(temp), d.Join(name))
	}
	if err == nil {
		err = d.Sync()
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), d.Remove(temp))
	}
	return d.File(name, f), nil
}

// IsFull reports whether err means that the disk or a quota has no room. A file system
// that has turned read-only has none either, and what it holds is still served.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS)
}

// UnlessReadOnly filters the error of syncing or tidying what an earlier process wrote. A
// file system that has turned read-only refuses that, but nothing more can be built on it either.
func UnlessReadOnly(err error) error {
	if errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// IsBusy reports whether err says nothing of the file, only that the process or
// the system is short of descriptors or memory.
func IsBusy(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// File is a file that many goroutines use and any may close. After Close its
// methods return [fs.ErrClosed].
type File struct {
	dir  Dir
	name string

	mu     sync.RWMutex
	open   Handle
	closed bool
	pool   *Pool // or nil
}

// File wraps an open file. Given nil, it opens the file for reading at first use.
func (d Dir) File(name string, open Handle) *File { return &File{dir: d, name: name, open: open} }

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.acquire(); err != nil {
		return 0, err
	}
	defer f.mu.RUnlock()
	return f.open.ReadAt(p, offset)
}

// WriteAt implements [io.WriterAt].
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.acquire(); err != nil {
		return 0, err
	}
	defer f.mu.RUnlock()
	return f.open.WriteAt(p, offset)
}

// Append writes at the end of a growing file. Each time the file passes a multiple of writeback
// bytes, it asks the kernel to start flushing them. The next sync, of this file or another,
// then has little to wait for.
func (f *File) Append(p []byte, end, writeback int64) error {
	if err := f.acquire(); err != nil {
		return err
	}
	defer f.mu.RUnlock()
	if _, err := f.open.WriteAt(p, end); err != nil {
		return err
	}
	from := end / writeback * writeback
	to := (end + int64(len(p))) / writeback * writeback
	if from < to {
		startWriteback(f.open.Fd(), from, to-from)
	}
	return nil
}

// Sync makes the file's content and length durable.
func (f *File) Sync() error {
	if err := f.acquire(); err != nil {
		return err
	}
	defer f.mu.RUnlock()
	return f.open.SyncData()
}

// Size returns the length of the file that now has this one's name.
func (f *File) Size() (int64, error) {
	info, err := f.dir.FS.Stat(f.dir.Join(f.name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Close waits for calls under way and releases the descriptor.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	open := f.open
	f.open = nil
	f.closed = true
	if open == nil {
		return nil
	}
	return open.Close()
}

// Remove closes and deletes the file.
func (f *File) Remove() error { return errors.Join(f.Close(), f.dir.Remove(f.name)) }

// acquire returns with the file open and mu held for reading, unless it fails.
func (f *File) acquire() error {
	for {
		f.mu.RLock()
		if f.open != nil {
			return nil
		}
		f.mu.RUnlock()
		pool, err := f.openOnce()
		if err != nil {
			return err
		}
		if pool != nil {
			pool.opened(f)
		}
	}
}

// openOnce returns the pool, if any, that must be told of a new descriptor.
func (f *File) openOnce() (*Pool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, fs.ErrClosed
	}
	if f.open != nil {
		return nil, nil
	}
	open, err := f.dir.FS.Open(f.dir.Join(f.name))
	if err != nil {
		return nil, err
	}
	f.open = open
	return f.pool, nil
}
