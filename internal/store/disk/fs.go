package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// FS is the file system under a store. Paths are as for package os.
type FS interface {
	// Open opens a file for reading, or a directory for syncing.
	Open(path string) (Handle, error)
	// Create makes an empty file, open for reading and writing.
	Create(path string) (Handle, error)
	// Update opens a file for reading and writing, and makes it if need be.
	Update(path string, perm fs.FileMode) (Handle, error)
	Stat(path string) (fs.FileInfo, error)
	// List returns the names in a directory.
	List(path string) ([]string, error)
	Mkdir(path string) error
	Link(from, to string) error
	Rename(from, to string) error
	Remove(path string) error
	// Lock keeps others, in this process too, from locking path until Close.
	Lock(path string) (io.Closer, error)
	// Free returns how many more bytes the file system that holds path will take.
	Free(path string) (uint64, error)
}

// A Handle is an open file or directory.
type Handle interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and the metadata durable.
	Sync() error
	// SyncData makes the content and the length durable.
	SyncData() error
	// Allocate takes disk space for a range of the file, with any content.
	Allocate(offset, length int64) error
	// Fd is for advice to the kernel, which may fail.
	Fd() uintptr
}

// OS is the real file system.
var OS FS = osFS{}

type osFS struct{}

func openFile(path string, flags int, perm fs.FileMode) (Handle, error) {
	file, err := os.OpenFile(path, flags, perm)
	if err != nil {
		return nil, err
	}
	return osHandle{file}, nil
}

func (osFS) Open(path string) (Handle, error) { return openFile(path, os.O_RDONLY, 0) }

// Create unlinks any old file, since a backup may share it through a hard link.
func (osFS) Create(path string) (Handle, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
}

func (osFS) Update(path string, perm fs.FileMode) (Handle, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE, perm)
}

func (osFS) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }
func (osFS) Mkdir(path string) error               { return os.MkdirAll(path, 0o755) }
func (osFS) Link(from, to string) error            { return os.Link(from, to) }
func (osFS) Rename(from, to string) error          { return os.Rename(from, to) }
func (osFS) Remove(path string) error              { return os.Remove(path) }

func (osFS) List(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(-1)
}

func (osFS) Lock(path string) (io.Closer, error) {
	take := lock
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if errors.Is(err, syscall.EROFS) {
		take = lockReadOnly
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	if err := take(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return lockedFile{file}, nil
}

type lockedFile struct{ *os.File }

// Close unlocks first, since a child process shares the open file until it has started its program.
func (f lockedFile) Close() error { return errors.Join(unlock(f.File), f.File.Close()) }

func (osFS) Free(path string) (uint64, error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(path, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return uint64(max(stat.Bavail, 0)) * blockSize(&stat), nil //nolint:unconvert // it is signed on some systems
}

type osHandle struct{ *os.File }

// Allocate writes random bytes. Not every file system has fallocate, and one
// that compresses would store zeros in no space.
func (h osHandle) Allocate(offset, length int64) error {
	noise := io.LimitReader(rand.Reader, length)
	_, err := io.CopyBuffer(io.NewOffsetWriter(h, offset), noise, make([]byte, 1<<20))
	return err
}
