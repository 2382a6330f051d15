package hook

import (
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
	// url is the source's Metalink URL before its variables are filled in.
	url string
}

func (c dnfCache) glob(pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(c.dir), pattern) // fails only for a bad pattern
	for i := range paths {
		paths[i] = filepath.Join(c.dir, paths[i])
	}
	return paths
}

// name is that of the source's own folder.
func (c dnfCache) name() string { return c.repo + "-" + shortSum([]byte(c.url)) }

func (c dnfCache) folder() pin.DnfCache { return pin.DnfCache(filepath.Join(c.dir, c.name())) }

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
