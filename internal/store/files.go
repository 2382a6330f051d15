package store

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
)

// Files lists the paths, within its folder, that a copy of a closed store needs.
func Files(fsys FS, dir string) ([]string, error) {
	paths := []string{catalog.FileName}
	for _, sub := range []string{packDirName, indexDirName} {
		names, err := fsys.List(filepath.Join(dir, sub))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, path.Join(sub, name))
		}
	}
	return paths, nil
}

// Shadow returns a file system on which an empty folder stands in for a stopped store,
// and can be opened and verified with no write to the original.
func Shadow(original, dir string) (FS, error) {
	paths, err := Files(OS, original)
	lower := map[string]string{}
	for _, path := range paths {
		lower[filepath.Join(dir, path)] = filepath.Join(original, path)
	}
	return disk.Overlay{FS: OS, Lower: lower}, err
}
