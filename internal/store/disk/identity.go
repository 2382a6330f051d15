package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// An identity file holds its own time of creation and its folder's, which no copy shares. Its owner replaces
// it as the folder changes, so that a backup which is restored over the folder brings back another.

// IsCopy reports whether the identity file at path was written by anything but [WriteIdentity].
func IsCopy(path string) (bool, error) {
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(TrimPadding(recorded)) == 0) { // a power cut may leave it blank
		return false, nil
	}
	if err != nil {
		return true, err
	}
	actual, err := identify(path)
	return !bytes.Equal(recorded, actual), err
}

// WriteIdentity makes a new identity file at path.
func WriteIdentity(path string) error {
	temp := path + ".new"
	_ = os.Remove(temp) // a crash may have left it
	if err := os.WriteFile(temp, nil, 0o644); err != nil {
		return err
	}
	identity, err := identify(temp)
	if err != nil {
		return err
	}
	if err := os.WriteFile(temp, identity, 0o644); err != nil {
		return err
	}
	return os.Rename(temp, path)
}

// identify describes a file, and its folder too, since a backup may be made of hard links.
func identify(path string) ([]byte, error) {
	file, errFile := creation(path)
	folder, errFolder := creation(filepath.Dir(path))
	return append(file, folder...), errors.Join(errFile, errFolder)
}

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
