package durable

import "os"

// MkdirPrivate makes a folder if need be, and closes it to other users.
func MkdirPrivate(path string) error {
	const ownerOnly = 0o700
	if err := MkdirAll(path, ownerOnly); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Mode().Perm()&^ownerOnly == 0 { // so that it works on a read-only disk
		return nil
	}
	return os.Chmod(path, ownerOnly)
}
