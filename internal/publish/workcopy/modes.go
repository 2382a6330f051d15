package workcopy

import (
	"errors"
	"fmt"
	"path"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A disk that keeps no modes, such as exFAT, shows the same one for every file. A checkout finds that out when a
// file lacks the executable bit that it was made with, or has gained it. Recorded files then keep the record's bit.

// kindOfDisk is noted with the finding, which lapses if the tree is put on a disk of another kind.
func kindOfDisk(root *folder) string { return fmt.Sprint(root.fileSystem) }

// keepsNoModes reports whether a checkout has found that of the tree's disk.
func (c *Copy) keepsNoModes() bool {
	var noted string
	if durable.ReadJSON(c.file(noModesName), &noted) != nil {
		return false
	}
	root, err := openRoot(c.Tree)
	if err != nil {
		return false
	}
	defer root.release()
	return noted == kindOfDisk(root)
}

// checkModes is given a new file whose executable bit is wrong. A umask can do that too, so it tries to change the bit.
func (c *Copy) checkModes(root *folder, file string) error {
	dir, err := root.parentOf(file)
	if err != nil {
		return err
	}
	defer dir.release()
	fd, err := unix.Openat(dir.fd, path.Base(file), unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return dir.errorf(path.Base(file), "cannot be read: %w", err)
	}
	defer unix.Close(fd)
	var top, before, after unix.Stat_t
	if err := errors.Join(unix.Fstat(root.fd, &top), unix.Fstat(fd, &before)); err != nil {
		return err
	}
	if top.Dev != before.Dev { // another disk is mounted there
		return nil
	}
	mode := uint32(before.Mode) & 0o777 //nolint:unconvert // it has 16 bits on some systems
	_ = unix.Fchmod(fd, mode^0o100)     // such a disk may refuse, or do nothing
	if err := unix.Fstat(fd, &after); err != nil {
		return err
	} else if after.Mode != before.Mode {
		return unix.Fchmod(fd, mode)
	}
	return durable.WriteJSON(c.file(noModesName), kindOfDisk(root))
}

// takeMode gives a file on such a disk the executable bit that it stands for.
func (k *fileState) takeMode(from manifest.Entry) {
	if k.Kind == manifest.File && from.Kind == manifest.File {
		k.Exec = from.Exec
	}
}
