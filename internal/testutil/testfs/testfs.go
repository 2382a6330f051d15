// Package testfs puts a store on one of Pebble's test file systems, which can
// fail any operation and lose unsynced writes.
package testfs

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/store/disk"
)

// Wrap returns inner as a store takes it, or nil for nil.
func Wrap(inner vfs.FS) disk.FS {
	if inner == nil {
		return nil
	}
	return wrapped{inner}
}

type wrapped struct{ vfs.FS }

type handle struct{ vfs.File }

func (h handle) Allocate(offset, length int64) error { return h.Preallocate(offset, length) }

func opened(file vfs.File, err error) (disk.Handle, error) {
	if err != nil {
		return nil, err
	}
	return handle{file}, nil
}

func (w wrapped) Open(path string) (disk.Handle, error) {
	if info, err := w.FS.Stat(path); err == nil && info.IsDir() {
		return opened(w.OpenDir(path))
	}
	return opened(w.FS.Open(path))
}

func (w wrapped) Create(path string) (disk.Handle, error) {
	return opened(w.FS.Create(path, vfs.WriteCategoryUnspecified))
}

func (w wrapped) Update(path string, _ fs.FileMode) (disk.Handle, error) {
	return opened(w.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
}

func (w wrapped) Stat(path string) (fs.FileInfo, error) { return w.FS.Stat(path) }
func (w wrapped) Mkdir(path string) error               { return w.MkdirAll(path, 0o755) }

func (w wrapped) Free(path string) (uint64, error) {
	usage, err := w.GetDiskUsage(path)
	return usage.AvailBytes, err
}

// Unwrap undoes Wrap.
func Unwrap(outer disk.FS) vfs.FS { return outer.(wrapped).FS }
