//go:build !linux

package workcopy

import "golang.org/x/sys/unix"

func syncFileSystem(int) error { return unix.Sync() }
