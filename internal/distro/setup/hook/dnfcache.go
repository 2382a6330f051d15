package hook

import (
	"context"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/object"
)

const dnfIndex = "repodata/repomd.xml"

// A dnfCache is what one of dnf 5's cache folders has for a source. Pins are kept there under the
// hash of their version's index, since a command may pin and then fail to fetch the index, or not need it.
type dnfCache struct {
	dir, repo string
	source    string // differs between the repository's folders
}

func (c dnfCache) glob(pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(c.dir), pattern) // fails only for a bad pattern
	for i := range paths {
		paths[i] = filepath.Join(c.dir, paths[i])
	}
	return paths
}

func (c dnfCache) folders() []string { return c.glob(c.repo + "-" + strings.Repeat("[0-9a-f]", 16)) }

func (c dnfCache) pinName(indexSum string) string {
	return "slipway/" + c.repo + "." + c.source + "." + indexSum + ".list"
}

// pins returns the files with the pins of the cached indexes.
func (c dnfCache) pins() (files []string) {
	for _, folder := range c.folders() {
		if index, err := os.ReadFile(filepath.Join(folder, dnfIndex)); err == nil {
			files = append(files, c.glob(c.pinName(object.Sum(index).String()))...)
		}
	}
	return files
}

// savePin keeps a list for its version's index, and deletes those of the indexes that aren't cached.
func (c dnfCache) savePin(ctx context.Context, folder *pin.Folder, dir string, list pin.List) error {
	name := path.Join(dir, dnfIndex)
	s, err := folder.Reader.At(ctx, list.Version, name)
	if err != nil {
		return err
	}
	defer s.Close()
	index, err := s.Resolve(ctx, name)
	if err != nil {
		return err
	}
	file := filepath.Join(c.dir, c.pinName(index.Sum.String()))
	needed := append(c.pins(), file)
	for _, old := range c.glob(c.pinName("*")) {
		if !slices.Contains(needed, old) {
			_ = os.Remove(old) // another dnf may have done so
		}
	}
	if err := pinlist.MakeFolder(file); err != nil {
		return err
	}
	return folder.Save(file, list)
}

// expire makes dnf compare the cached index with the server's, as "dnf clean expire-cache"
// does for all. metadata_expire=0 alone would let it use one that it fetched in this same second.
func (c dnfCache) expire() error {
	for _, folder := range c.folders() {
		mark := filepath.Join(folder, "attrs", "expired")
		if err := pinlist.MakeFolder(mark); err != nil {
			return err
		}
		if err := os.WriteFile(mark, nil, 0o644); err != nil {
			return err
		}
	}
	return nil
}
