package mount

import (
	"os"
	"os/exec"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const noOpendir = fuse.CAP_NO_OPENDIR_SUPPORT

func detach(dir string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, unix.MNT_DETACH)
	}
	return exec.Command("fusermount3", "-u", "-z", "--", dir).Run()
}

// deviceAt tells which file system is at dir, or is 0. It asks no FUSE server: a
// process that is killed while it waits for its own answer never ends.
func deviceAt(dir string) uint64 {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}
