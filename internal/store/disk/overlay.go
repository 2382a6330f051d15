package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// whiteout is the suffix of an empty file that records the removal of a lower file.
const whiteout = ".removed"

// Overlay is a file system in which some paths lead to files that are kept elsewhere, and must
// not change. Every write and removal is recorded in the FS, so it outlasts the process.
type Overlay struct {
	FS
	// Lower says where the file of each such path is.
	Lower map[string]string
}

// Resolve returns where a path's file really is, or would be made.
func (o Overlay) Resolve(path string) string {
	lower, found := o.Lower[path]
	if !found || o.mayExist(path) || o.mayExist(path+whiteout) {
		return path
	}
	return lower
}

func (o Overlay) mayExist(path string) bool {
	_, err := o.FS.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Open opens a file for reading.
func (o Overlay) Open(path string) (Handle, error) { return o.FS.Open(o.Resolve(path)) }

// Stat describes a file.
func (o Overlay) Stat(path string) (fs.FileInfo, error) { return o.FS.Stat(o.Resolve(path)) }

// Update refuses a lower file.
func (o Overlay) Update(path string, perm fs.FileMode) (Handle, error) {
	if o.Resolve(path) != path {
		return nil, &fs.PathError{Op: "update", Path: path, Err: fs.ErrPermission}
	}
	return o.FS.Update(path, perm)
}

// Remove hides a lower file, and removes any other.
func (o Overlay) Remove(path string) error {
	if _, found := o.Lower[path]; !found {
		return o.FS.Remove(path)
	}
	mark, err := o.FS.Update(path+whiteout, 0o666)
	if err != nil {
		return err
	}
	if err := mark.Close(); err != nil {
		return err
	}
	if !o.mayExist(path) {
		return nil
	}
	return o.FS.Remove(path)
}

// List returns the names in a directory.
func (o Overlay) List(dir string) ([]string, error) {
	names, err := o.FS.List(dir)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, whiteout) })
	for path := range o.Lower {
		if filepath.Dir(path) == dir && o.Resolve(path) != path {
			names = append(names, filepath.Base(path))
		}
	}
	return names, nil
}
