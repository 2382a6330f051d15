package disk

import "os"

// These methods advise the system's cache. They may do nothing.

// DropCache evicts the file's pages from an offset on, so that reads see what is really on the
// disk. After a failed sync, Linux keeps the unwritten pages cached as if they had been
// written, even for the next process.
func (f *File) DropCache(from int64) {
	_ = f.Control(func(fd uintptr) { evict(fd, from-from%int64(os.Getpagesize())) })
}

// Prefetch starts to read a range, so that a disk with a head seeks to it once.
func (f *File) Prefetch(from, length int64) {
	_ = f.Control(func(fd uintptr) { prefetch(fd, from, length) })
}

// NoReadAhead says that the file is read at random. It lasts while the descriptor is open.
func (f *File) NoReadAhead() { _ = f.Control(noReadAhead) }

// Touch brings a range into the cache, and marks it as recently used.
func (f *File) Touch(from, length int64) {
	f.Prefetch(from, length)
	_ = f.Control(func(fd uintptr) { touch(fd, from, length) })
}
