package durable

import "golang.org/x/sys/unix"

// SyncFileSystem makes every write to fd's file system durable, at a fraction
// of the cost of syncing each of many files.
func SyncFileSystem(fd int) error { return unix.Syncfs(fd) }

// InMemory reports whether a folder is known to be on no disk.
func InMemory(dir string) bool {
	var info unix.Statfs_t
	return unix.Statfs(dir, &info) == nil && (uint32(info.Type) == unix.TMPFS_MAGIC || uint32(info.Type) == unix.RAMFS_MAGIC)
}
