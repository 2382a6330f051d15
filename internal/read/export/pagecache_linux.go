package export

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages makes the next read of a synced file come from the disk.
func dropCachedPages(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
