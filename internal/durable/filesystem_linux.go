package durable

import "golang.org/x/sys/unix"

// SyncFileSystem makes every write to fd's file system durable, at a fraction
// of the cost of syncing each of many files.
func SyncFileSystem(fd int) error { return unix.Syncfs(fd) }
