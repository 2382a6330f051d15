package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/store/catalog"
)

// Shadow fills an empty folder with a stand-in for a stopped store, which can be opened and
// verified with no write to the original. It has copies of the catalog and the index, and links
// to the packs, which a store never writes to after a restart.
func Shadow(original, dir string) error {
	packs, err := filepath.Abs(filepath.Join(original, packDirName))
	if err != nil {
		return err
	}
	names, err := OS.List(packs)
	if err = errors.Join(err, os.Mkdir(filepath.Join(dir, packDirName), 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Symlink(filepath.Join(packs, name), filepath.Join(dir, packDirName, name)); err != nil {
			return err
		}
	}
	_ = os.CopyFS(filepath.Join(dir, indexDirName), os.DirFS(filepath.Join(original, indexDirName))) // or else it is rebuilt
	data, err := os.ReadFile(filepath.Join(original, catalog.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Verify reports that
	}
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, catalog.FileName), data, 0o600)
}
