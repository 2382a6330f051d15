package durable

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// MarkDir returns the directory for marks: small files that outlive a process
// but not a boot, and so can't be rolled back with a disk. It is dir if that is
// not empty, and is made if need be.
func MarkDir(dir string) (string, error) {
	dir = cmp.Or(dir, os.Getenv("SLIPWAY_MARK_DIR"), DefaultMarkDir())
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", fmt.Errorf("%w (set SLIPWAY_MARK_DIR to a memory-backed directory)", err)
	}
	// Whoever can write here can make an old disk pass for a current one.
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() || info.Mode()&0o002 != 0 {
		return "", fmt.Errorf("%s must be a directory that this user owns and others can't write to", dir)
	}
	return dir, nil
}

// MarkFile returns the path of a mark of some kind that belongs to a folder.
func MarkFile(kind, folder string) (string, error) {
	dir, err := MarkDir("")
	if err == nil {
		folder, err = filepath.Abs(folder)
	}
	if err != nil {
		return "", err
	}
	key := sha256.Sum256([]byte(folder))
	return filepath.Join(dir, fmt.Sprintf("%s-%x.mark", kind, key[:12])), nil
}

// DefaultMarkDir is in memory on Linux.
func DefaultMarkDir() string { return fmt.Sprintf("/dev/shm/slipway-%d", os.Getuid()) }
