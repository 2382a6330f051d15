//go:build !linux

package disk

import (
	"os"
	"syscall"
)

func evict(uintptr, int64) {}

func prefetch(uintptr, int64, int64) {}

func noReadAhead(uintptr) {}

func touch(uintptr, int64, int64) {}

func startWriteback(uintptr, int64, int64) {}

func (h osHandle) SyncData() error { return h.Sync() }

func lock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

func lockReadOnly(file *os.File) error { return lock(file) }

func unlock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_UN) }

func blockSize(stat *syscall.Statfs_t) uint64 { return uint64(stat.Bsize) }
