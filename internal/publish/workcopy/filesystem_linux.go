package workcopy

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fileSystem is the kind of one, as statfs numbers it.
type fileSystem uint32

func fileSystemOf(fd int) fileSystem {
	var st unix.Statfs_t
	_ = unix.Fstatfs(fd, &st) // zero is a kind like any other
	return fileSystem(st.Type)
}

// tracksWrites is false where pages are never written back. The kernel then has no
// reason to notice a write through a mapping.
func (fs fileSystem) tracksWrites() bool { return fs != unix.TMPFS_MAGIC && fs != unix.RAMFS_MAGIC }

// cleanPages starts writing back a file's dirty pages. A write through a mapping moves the change
// time only if it finds its page clean, so from here on the first one does.
func (fs fileSystem) cleanPages(fd int) error {
	if fs == unix.OVERLAYFS_SUPER_MAGIC {
		return syncUnderlying(fd)
	}
	return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

// syncUnderlying writes back the file that an overlay's file stands for, by asking for a map of its
// extents. Unlike fdatasync, that works on a volatile overlay, and fails on one that is in memory.
func syncUnderlying(fd int) error {
	const (
		ioctlFiemap = 0xc020660b // FS_IOC_FIEMAP
		flagSync    = 1          // FIEMAP_FLAG_SYNC, which covers the whole file
	)
	request := struct {
		start, length                        uint64
		flags, mapped, extentCount, reserved uint32
	}{length: 1, flags: flagSync}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), ioctlFiemap, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return nil
}

// folderIdentity tells a folder from one that is later made under its name, which often gets the same inode.
func folderIdentity(dir string) string {
	var st unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &st) // what isn't known stays zero
	return fmt.Sprint(st.Ino, st.Btime.Sec, st.Btime.Nsec)
}

// birthTime returns when a path was made, in Unix nanoseconds, or 0 if that isn't known.
func birthTime(path string) int64 {
	var st unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &st)
	return time.Unix(st.Btime.Sec, int64(st.Btime.Nsec)).UnixNano()
}
