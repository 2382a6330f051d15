package hook

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

// metalinkLife is the longest that a command may wait at its prompt.
const metalinkLife = 7 * 24 * time.Hour

// A dnfCache is what one of dnf 5's cache folders has for a source.
type dnfCache struct {
	dir, repo string
	// variable is the same for as long as the source's folder is.
	variable string
}

// url is the Metalink's. dnf names its cache after that as it is written, and each pin has a file of its own, so it is made of variables.
func (c dnfCache) url() string { return "${" + c.variable + "_scheme}://${" + c.variable + "}" }

func (c dnfCache) glob(pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(c.dir), pattern) // fails only for a bad pattern
	for i := range paths {
		paths[i] = filepath.Join(c.dir, paths[i])
	}
	return paths
}

// name is that of the source's own folder.
func (c dnfCache) name() string { return c.repo + "-" + shortSum([]byte(c.url())) }

func (c dnfCache) folder() pin.DnfCache { return pin.DnfCache(filepath.Join(c.dir, c.name())) }

// startFrom gives a user who has no index a copy of root's.
func (c dnfCache) startFrom(roots pin.DnfCache) error {
	own := string(c.folder())
	if index, err := c.folder().Index(); err != nil || !index.IsZero() {
		return err
	}
	if index, err := roots.Index(); err != nil || index.IsZero() {
		return nil // root may keep its cache to itself
	}
	if err := os.MkdirAll(own, 0o755); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(own, "tmpdir.")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if metalink, err := os.ReadFile(roots.Pin()); err == nil {
		if err := durable.WriteFile(c.folder().Pin(), metalink, 0o644); err != nil {
			return err
		}
	}
	for _, name := range []string{"solv", "repodata"} {
		err := os.CopyFS(filepath.Join(draft, name), os.DirFS(filepath.Join(string(roots), name)))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		if err := errors.Join(os.RemoveAll(filepath.Join(own, name)), os.Rename(filepath.Join(draft, name), filepath.Join(own, name))); err != nil {
			return err
		}
	}
	return nil
}

// saveMetalink returns a file with that text, and deletes those that have long been unused. dnf reads
// it again to download packages, so it is named for its text, and no other command can change it.
func (c dnfCache) saveMetalink(text string) (file string, _ error) {
	removeOlder(filepath.Join(c.dir, "slipway"), c.repo+".*", metalinkLife)
	file, err := filepath.Abs(filepath.Join(c.dir, "slipway", c.repo+"."+shortSum([]byte(text))+".xml"))
	if err != nil {
		return "", err
	}
	if err := pinlist.MakeFolder(file); err != nil {
		return "", err
	}
	return file, durable.WriteFile(file, []byte(text), 0o644)
}

// expire makes dnf compare the cached index with the Metalink, as "dnf clean expire-cache"
// does for all. metadata_expire=0 alone would let it use one that it fetched in this same second.
func (c dnfCache) expire() error {
	mark := filepath.Join(c.dir, c.name(), "attrs", "expired")
	if err := pinlist.MakeFolder(mark); err != nil {
		return err
	}
	return os.WriteFile(mark, nil, 0o644)
}
