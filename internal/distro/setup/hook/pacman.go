package hook

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

// Pacman moves or renews the pins for a pacman command, and refreshes their databases if that would. It then becomes the command.
func (r *Run) Pacman(ctx context.Context, args []string) error {
	if parsed := parsePacmanArgs(args); parsed.downloads() {
		config, err := r.pinForPacman(ctx, parsed)
		if err != nil {
			return err
		}
		if config != parsed.config {
			args = slices.Insert(args, parsed.end, "--config", config) // the last one counts
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return fmt.Errorf("run %s: %w", setup.RealPacman, unix.Exec(setup.RealPacman, append([]string{"pacman"}, args...), os.Environ()))
}

// pinForPacman returns the config to run pacman with, which has the pins of the databases that it will use.
// Those of checkupdates and pacstrap are not the system's.
func (r *Run) pinForPacman(ctx context.Context, args pacmanArgs) (configFile string, err error) {
	info, err := os.Stat(args.local(args.config))
	if err != nil {
		return "", err
	}
	config, err := setup.ReadPacmanConfig(args.local("/"), args.local(args.config))
	if err != nil {
		return "", err
	}
	dir := config.PinDir(args.dbPath, args.root)
	pins := config.Pins
	if unix.Access(args.local(dir), unix.W_OK) != nil && !args.onlyPrints() { // then pacman can neither refresh nor install
		pins = nil
	}
	var dbs []pacmanDB
	var wants []want
	for _, included := range pins {
		source, err := setup.Load(included.SourceDir)
		if err != nil {
			return "", err
		}
		db := pacmanDB{source: source, dir: args.local(dir), architecture: cmp.Or(args.arch, config.Architecture)}
		dbs, wants = append(dbs, db), append(wants, db.want())
	}
	for i, included := range pins {
		source := dbs[i].source
		list, err := r.listForPacman(ctx, dbs[i], args.refreshed(), wants)
		if err != nil {
			if args.refreshed() != "" {
				return "", fmt.Errorf("%s: %w", source.Name, err)
			}
			r.warn(source.Name, err) // a search, or a local package, needs no server
		}
		if list.Version != 0 && len(list.URLs) == 0 { // pacman wants a server even for a package in its cache
			list.URLs = []string{"file:///dev/null/no-allowed-server/"}
		}
		config.Replace(included, pinlist.PacmanWrapper.Format(list.URLs))
	}
	switch {
	case len(pins) == 0 && info.Mode().IsRegular(): // a pipe is empty by now
		return args.config, nil
	case args.sysroot == "":
		return inheritedFile(config.String())
	}
	configFile = filepath.Join(dir, "slipway.conf") // pacman reads none from outside that system
	return configFile, durable.WriteFile(args.local(configFile), []byte(config.String()), 0o600)
}

// listForPacman refreshes the database with an extension, unless that is "". It returns the best list that it has, even with an error.
func (r *Run) listForPacman(ctx context.Context, db pacmanDB, extension string, wants []want) (pin.List, error) {
	folder, err := r.open(db.source, pinlist.PacmanWrapper, pin.EnvironmentProxy)
	if err != nil {
		version, servers, _ := pinlist.Read(db.pinFile()) // none, if it can't be read
		return pin.List{Version: version, URLs: pinlist.PacmanWrapper.URLs(servers, version, db.source.Path)}, err
	}
	defer folder.Close()
	var list pin.List
	if extension == packagesDB {
		if list, err = r.newest(ctx, db.source, folder, wants); err == nil {
			err = movePin(db.source, folder, db.pinFile(), list)
		}
	} else {
		list, err = db.renew(ctx, folder, r.notices)
	}
	if extension == filesDB && list.Version != 0 && err != nil { // the files can be of the pin's version instead
		r.warn(db.source.Name, err)
		err = nil
	}
	if err != nil || extension == "" {
		return list, err
	}
	changed, err := db.fetch(ctx, folder.Reader, list.Version, extension)
	if changed {
		fmt.Fprintf(r.notices, "slipway: fetched %s%s of version %d\n", db.source.Name, extension, list.Version)
	}
	return list, err
}

// inheritedFile returns a path at which the program that this one becomes can read some text.
// The file has no name, since pacman's config may hold a password.
func inheritedFile(text string) (string, error) {
	file, err := os.CreateTemp("", "slipway-")
	if err != nil {
		return "", err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return "", err
	}
	if _, err := file.WriteAt([]byte(text), 0); err != nil {
		return "", err
	}
	descriptor, err := unix.Dup(int(file.Fd())) // a duplicate stays open across exec
	return fmt.Sprint("/dev/fd/", descriptor), err
}
