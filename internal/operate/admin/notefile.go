package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/config"
)

// noteFile returns where some notes on a key are written. That is beside the key itself, so that every
// symlink to it finds them, unless they are already beside the link or the key's folder is read-only.
func noteFile(keyFile, suffix string) string {
	besideLink := keyFile + suffix
	besideKey := config.LinkTarget(keyFile) + suffix
	for _, name := range []string{besideLink, besideKey} {
		if _, err := os.Lstat(name); err == nil {
			return name
		}
	}
	if besideKey == besideLink || CheckWritable(besideKey) != nil {
		return besideLink
	}
	return besideKey
}

// existingNotes returns the files to read. There are two if the key has been used both
// through a symlink with notes of its own, and by another path.
func existingNotes(keyFile, suffix string) []string {
	if config.IsVariable(keyFile) {
		return nil
	}
	names := slices.Compact([]string{keyFile + suffix, config.LinkTarget(keyFile) + suffix})
	return slices.DeleteFunc(names, func(name string) bool {
		_, err := os.Stat(name)
		return errors.Is(err, fs.ErrNotExist)
	})
}

func isDangling(link string) bool {
	_, notThere := os.Lstat(link)
	_, unreachable := os.Stat(link)
	return notThere == nil && unreachable != nil
}

// CheckWritable finds out early that a file can't be replaced.
func CheckWritable(file string) error {
	if err := config.CheckIsFile(file); err != nil {
		return err
	}
	probe, err := os.CreateTemp(filepath.Dir(config.LinkTarget(file)), ".slipway-*")
	if err != nil {
		return fmt.Errorf("%s must be written: %w", file, err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}
