//go:build !linux

package mount

import "golang.org/x/sys/unix"

const noOpendir = 0

func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }
