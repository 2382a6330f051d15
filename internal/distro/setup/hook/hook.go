// Package hook is what apt, dnf 5 and pacman call once package setup has set them up.
// It gives the tool the URLs of one version, and the tool does its own downloading and checking.
//
// A pin belongs to the indexes that were fetched under it. So apt and pacman have one for each source
// beside each set of indexes, and dnf has one for each index in its cache.
package hook

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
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

// newest lists a source in the newest version, or in the one that an earlier source of its repository got.
func (r *Run) newest(ctx context.Context, source setup.Source, folder *pin.Folder) (pin.List, error) {
	choice := pin.Choice(pin.Newest)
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

func (r *Run) warn(source string, err error) {
	fmt.Fprintf(r.notices, "slipway: %s: %v\n", source, err)
}
