package disk

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// creation returns a file's time of creation, or its inode where the file system keeps none.
func creation(path string) ([]byte, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &stat); err != nil {
		return nil, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return fmt.Appendf(nil, "inode %d\n", stat.Ino), nil
	}
	return fmt.Appendf(nil, "created %d.%09d\n", stat.Btime.Sec, stat.Btime.Nsec), nil
}

// KeepsCreation reports whether dir's file system is sure to give the same identities after a remount.
// Inodes may be numbered anew, FAT rounds its times on the way to the disk, and FUSE may do either.
func KeepsCreation(dir string) bool {
	var stat unix.Statx_t
	var system unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || unix.Statfs(dir, &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		return false
	}
	return stat.Mask&unix.STATX_BTIME != 0
}
