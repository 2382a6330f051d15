package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// identityFile, in the store's folder, holds its own time of creation and the folder's,
// which no copy shares. It is replaced at each switch, so that a backup which is restored over
// the folder brings back another.
const identityFile = "original"

// isCopy reports whether the identity file at path was written by anything but writeIdentity.
func isCopy(path string) (bool, error) {
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(recorded) == 0) { // it is empty after a power cut
		return false, nil
	}
	if err != nil {
		return true, err
	}
	actual, err := identify(path)
	return !bytes.Equal(recorded, actual), err
}

func writeIdentity(path string) error {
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
