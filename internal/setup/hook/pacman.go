package hook

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/pinlist"
	"github.com/harborline/slipway/internal/setup"
	"github.com/harborline/slipway/internal/setup/pin"
)

// Pacman moves or renews the pins for a pacman command, and then becomes that command.
func (r *Run) Pacman(ctx context.Context, args []string) error {
	// Another system has its own settings, and its own wrapper.
	if parsed := parsePacmanArgs(args); parsed.downloads() && parsed.sysroot == "" {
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

// pinForPacman returns the config to run pacman with. Other databases than the system's, such
// as those of checkupdates and pacstrap, need one that includes their own pins.
func (r *Run) pinForPacman(ctx context.Context, args pacmanArgs) (configFile string, err error) {
	info, err := os.Stat(args.config)
	if err != nil {
		return "", err
	}
	config, err := setup.ReadPacmanConfig("/", args.config)
	if err != nil {
		return "", err
	}
	usable := info.Mode().IsRegular() // a pipe is empty by now
	dir := config.PinDir(args.dbPath, args.root)
	pins := config.Pins
	if unix.Access(dir, unix.W_OK) != nil { // then pacman can neither refresh nor install
		pins = nil
	}
	for _, included := range pins {
		source, err := setup.Load(included.SourceDir)
		if err != nil {
			return "", err
		}
		file := filepath.Join(dir, source.PinName())
		if err := r.movePacmanPin(ctx, source, file, args.refreshes()); err != nil {
			if args.refreshes() {
				return "", fmt.Errorf("%s: %w", source.Name, err)
			}
			r.warn(source.Name, err) // a search, or a local package, needs no server
		}
		if unix.Access(file, unix.F_OK) != nil {
			file = os.DevNull
		}
		config.Repoint(included, file)
		usable = usable && file == included.File
	}
	if usable {
		return args.config, nil
	}
	return inheritedFile(config.String())
}

func (r *Run) movePacmanPin(ctx context.Context, source setup.Source, file string, refreshing bool) error {
	folder, err := r.open(source, pinlist.Pacman, pin.EnvironmentProxy)
	if err != nil {
		return err
	}
	defer folder.Close()
	if !refreshing {
		_, err := folder.Renew(ctx, file, pin.Newest, r.notices)
		return err
	}
	list, err := r.newest(ctx, source, folder)
	if err != nil {
		return err
	}
	return folder.Save(file, list)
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
