// Package hook is what apt, dnf 5 and pacman call once package setup has set them up.
// It gives the tool one version's index, verified, and that version's URLs. The tool downloads
// the packages, and checks them against the index.
//
// A pin belongs to the indexes that were fetched under it. So apt and pacman have one for each source
// beside each set of indexes, and dnf has one for each index in its cache.
package hook

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
)

// A Run is one command of a package manager. All its sources of one repository get one version.
type Run struct {
	notices io.Writer
	log     *slog.Logger
	chosen  map[string]uint64 // by Source.RepoID
}

// NewRun returns a run that tells the user what they should know through notices and log.
func NewRun(notices io.Writer, log *slog.Logger) *Run {
	return &Run{notices: notices, log: log, chosen: map[string]uint64{}}
}

func (r *Run) open(source setup.Source, tool pinlist.Tool, proxy pin.Proxy) (*pin.Folder, error) {
	options := source.ReaderOptions()
	options.HTTPClient, options.Logger = proxy.Client(), r.log
	state, err := pin.StateDir()
	if err != nil {
		return nil, err
	}
	options.StateDir = state
	return pin.Open(options, tool, source.Path)
}

// A want is what one of a command's sources requires of a version.
type want struct {
	source  setup.Source
	paths   []string
	pinFile string
}

// newest lists a source in the version that an earlier source of its repository got. The first gets the newest that suits them all.
func (r *Run) newest(ctx context.Context, source setup.Source, folder *pin.Folder, wants []want) (pin.List, error) {
	var needs session.Needs
	for _, w := range wants {
		if w.source.RepoID() == source.RepoID() {
			pinned, _, _ := pinlist.Read(w.pinFile) // any fault shows when it is replaced
			needs.Paths, needs.AtLeast = append(needs.Paths, w.paths...), max(needs.AtLeast, pinned)
		}
	}
	choice := folder.Newest(needs)
	if version, chosen := r.chosen[source.RepoID()]; chosen {
		choice = pin.At(version)
	}
	list, err := folder.List(ctx, choice)
	if err != nil {
		return pin.List{}, err
	}
	r.chosen[source.RepoID()] = list.Version
	return list, nil
}

// loadSources returns those of a tool's sources that can be read. The others fail when they are used.
func loadSources(sourcesDir string) (sources []setup.Source) {
	dirs, _ := os.ReadDir(sourcesDir)
	for _, dir := range dirs {
		if source, err := setup.Load(filepath.Join(sourcesDir, dir.Name())); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

func (r *Run) warn(source string, err error) {
	fmt.Fprintf(r.notices, "slipway: %s: %v\n", source, err)
}

// removeOlder deletes what it can of the files in a folder that match a pattern and are past some age.
func removeOlder(dir, pattern string, age time.Duration) {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // fails only for a bad pattern
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && time.Since(info.ModTime()) > age {
			_ = os.Remove(filepath.Join(dir, name))
		}
	}
}
