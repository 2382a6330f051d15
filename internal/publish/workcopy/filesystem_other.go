//go:build !linux

package workcopy

import (
	"fmt"

	"golang.org/x/sys/unix"
)

type fileSystem struct{}

func fileSystemOf(int) fileSystem { return fileSystem{} }

func (fileSystem) tracksWrites() bool { return true }

func (fileSystem) cleanPages(fd int) error { return unix.Fsync(fd) }

func folderIdentity(dir string) string {
	var st unix.Stat_t
	_ = unix.Stat(dir, &st) // what isn't known stays zero
	return fmt.Sprint(st.Ino)
}

func birthTime(string) int64 { return 0 }
