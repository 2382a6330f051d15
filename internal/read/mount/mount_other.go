//go:build !linux

package mount

import "golang.org/x/sys/unix"

const noOpendir = 0

func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }

// deviceAt tells which file system is at dir, or is 0.
func deviceAt(dir string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(dir, &stat)
	return uint64(stat.Dev)
}
