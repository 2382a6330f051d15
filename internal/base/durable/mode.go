package durable

import (
	"errors"
	"io/fs"
)

// others are the permissions of everyone but a file's owner.
const others fs.FileMode = 0o077

// mode is who may use a new file.
type mode struct {
	perm   fs.FileMode
	secret bool // it had better not be written than be open to others
}

type openFile interface {
	Chmod(fs.FileMode) error
	Stat() (fs.FileInfo, error)
}

// apply undoes the umask for a file that was created with m.perm. Many shares refuse
// every chmod, and their files keep the mode that they got.
func (m mode) apply(file openFile) error {
	refusal := file.Chmod(m.perm)
	if !errors.Is(refusal, fs.ErrPermission) && !errors.Is(refusal, errors.ErrUnsupported) {
		return refusal
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if m.secret && info.Mode()&others != 0 {
		return refusal
	}
	return nil
}
