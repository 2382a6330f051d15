package workcopy

import "golang.org/x/sys/unix"

// syncFileSystem makes every write to fd's file system durable, at a fraction
// of the cost of syncing each file.
func syncFileSystem(fd int) error { return unix.Syncfs(fd) }
