// Package durable writes files that survive a power cut whole or not at all.
package durable

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// WriteFile replaces path atomically. When it returns nil, both the content
// and the name are on disk. It fails on a disk that refuses to make a private file private.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return replace(path, data, mode{perm: perm, secret: perm&others == 0})
}

func replace(path string, data []byte, m mode) error {
	dir := filepath.Dir(path)
	temp, err := writeTemp(dir, ".slipway-*", data, m)
	if err != nil {
		return err
	}
	if err := os.Rename(temp, path); err != nil {
		return errors.Join(err, os.Remove(temp))
	}
	return SyncDir(dir)
}

// WriteTemp writes a new file, with a random number for the * that ends pattern, for the
// caller to rename. Its content is on disk, and its name isn't yet.
func WriteTemp(dir, pattern string, data []byte, perm fs.FileMode) (path string, err error) {
	return writeTemp(dir, pattern, data, mode{perm: perm, secret: perm&others == 0})
}

func writeTemp(dir, pattern string, data []byte, m mode) (path string, err error) {
	name := strings.TrimSuffix(pattern, "*") + strconv.FormatUint(rand.Uint64(), 10)
	temp, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, m.perm)
	if err != nil {
		return "", err
	}
	_, err = temp.Write(data)
	if err = errors.Join(err, m.apply(temp), temp.Sync(), temp.Close()); err != nil {
		return "", errors.Join(err, os.Remove(temp.Name()))
	}
	return temp.Name(), nil
}

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MkdirAll is [os.MkdirAll] with each new directory's name made durable.
func MkdirAll(dir string, perm fs.FileMode) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); err == nil {
		return os.MkdirAll(dir, perm) // reports a file in the way
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err // mkdir would only say that it exists
	}
	parent := filepath.Dir(dir)
	if err := MkdirAll(parent, perm); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	return SyncDir(parent)
}
