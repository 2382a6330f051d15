package export

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
)

const pinnedName = "pinned"

// offerPinned gives a web server the URLs that a mirror has: v/N for each version that a tree
// still holds, and latest. A tree is renamed before it is reused, so its symlinks lead nowhere from then on.
func (e *Export) offerPinned() error {
	number := strconv.FormatUint(e.state.Served.Version, 10)
	versions, latest := e.path(pinnedName, "v"), e.path(pinnedName, "latest")
	link, target := filepath.Join(versions, number), filepath.Join("..", "..", treesName, e.state.Served.Tree)
	written, _ := os.ReadFile(latest)
	if linked, _ := os.Readlink(link); linked == target && string(written) == number+"\n" {
		return nil
	}
	if err := durable.MkdirAll(versions, 0o755); err != nil {
		return err
	}
	if err := errors.Join(e.removeEnded(versions), e.setSymlink(link, target), durable.SyncDir(versions)); err != nil {
		return err
	}
	return durable.WriteFile(latest, []byte(number+"\n"), 0o644)
}

// removeEnded removes the symlinks of versions that no tree holds, or that a recovery gave up.
func (e *Export) removeEnded(dir string) error {
	keys := e.reader.Chain().Latest()
	links, err := os.ReadDir(dir)
	for _, link := range links {
		path := filepath.Join(dir, link.Name())
		version, _ := strconv.ParseUint(link.Name(), 10, 64)
		givenUp := trust.Epoch(version) < keys.Epoch() && keys.Before(version+1) != version
		if _, missing := os.Stat(path); givenUp || errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
