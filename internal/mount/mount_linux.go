package mount

import (
	"os"
	"os/exec"
	"time"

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

// ticksSinceBoot is the time now, as /proc gives a process's start.
func ticksSinceBoot() uint64 {
	const tick = 10 * time.Millisecond
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // fails only for an unknown clock
	return uint64(time.Duration(now.Nano()) / tick)
}
