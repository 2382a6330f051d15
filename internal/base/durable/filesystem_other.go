//go:build !linux

package durable

import "golang.org/x/sys/unix"

// SyncFileSystem makes every write to every file system durable.
func SyncFileSystem(int) error { return unix.Sync() }

// InMemory reports whether a folder is known to be on no disk.
func InMemory(string) bool { return false }
