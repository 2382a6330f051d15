package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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
	_ = os.Chmod(temp, 0o644) // root may write it for another user; not every file system has modes
	return os.Rename(temp, path)
}

// identify describes a file, and its folder too, since a backup may be made of hard links.
func identify(path string) ([]byte, error) {
	file, errFile := creation(path)
	folder, errFolder := creation(filepath.Dir(path))
	return append(file, folder...), errors.Join(errFile, errFolder)
}
