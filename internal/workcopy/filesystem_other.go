//go:build !linux

package workcopy

import "golang.org/x/sys/unix"

type fileSystem struct{}

func fileSystemOf(int) fileSystem { return fileSystem{} }

func (fileSystem) tracksWrites() bool { return true }

func (fileSystem) cleanPages(fd int) error { return unix.Fsync(fd) }
