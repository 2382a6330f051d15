package pin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/format/object"
)

// maxDnfDownloads is the most that dnf allows at once.
const maxDnfDownloads = 20

// DnfDownloads says how many files dnf fetches at once: in all, and from one entry of a list.
type DnfDownloads struct{ Parallel, PerEntry int }

// Metalink returns a list for dnf, whose index has that hash.
//
// dnf knows no fallbacks: it uses the next entry whenever those before are busy. So each mirror, or the
// first named server, is repeated until it can take every download, as it must if the others freeze. A lower limit for this
// repository wouldn't do, since dnf takes its limits from whichever repository has the first package.
func (f *Folder) Metalink(list List, index object.ID, downloads DnfDownloads) string {
	preferred := slices.IndexFunc(list.URLs, func(url string) bool { return f.Reader.IsOrigin(pinlist.ServerOf(url, list.Version)) })
	if len(f.options.Mirrors) > 0 {
		preferred = 1
	}
	urls := list.URLs
	if preferred > 0 && preferred < len(urls) {
		rounds := 1 + max(min(downloads.Parallel, maxDnfDownloads)-1, 0)/max(downloads.PerEntry, 1)
		urls = slices.Concat(slices.Repeat(urls[:preferred], rounds), urls[preferred:])
		if preferred > 1 { // dnf swaps a server that it can't reach with the last entry
			urls = append(urls, urls[preferred-1])
		}
	}
	return pinlist.Metalink(urls, index)
}

// PinDnf returns the Metalink of a list's version. If dnf's cache has that version's index, dnf will keep
// its copy of an earlier Metalink too, and print URLs from that. So the copy is replaced.
func (f *Folder) PinDnf(ctx context.Context, list List, cache DnfCache, downloads DnfDownloads) (string, error) {
	name := path.Join(f.path, pinlist.DnfIndex)
	s, err := f.Reader.At(ctx, list.Version, name)
	if err != nil {
		return "", err
	}
	defer s.Close()
	index, err := s.Resolve(ctx, name)
	if err != nil {
		return "", err
	}
	metalink := f.Metalink(list, index.Sum, downloads)
	if cached, err := cache.Index(); err != nil || cached != index.Sum {
		return metalink, err
	}
	return metalink, durable.WriteFile(cache.Pin(), []byte(metalink), 0o644)
}

// A DnfCache is the folder in which dnf keeps one repository's index.
type DnfCache string

// Pin returns the file with the Metalink that goes with the index.
func (c DnfCache) Pin() string { return filepath.Join(string(c), "metalink.xml") }

// Index returns the hash of the index, which is zero if there is none.
func (c DnfCache) Index() (object.ID, error) {
	text, err := os.ReadFile(filepath.Join(string(c), pinlist.DnfIndex))
	if errors.Is(err, fs.ErrNotExist) {
		return object.ID{}, nil
	}
	return object.Sum(text), err
}
