package hook

import (
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/distro/setup"
)

// pacmanArgs is what a pin depends on in pacman's command line.
type pacmanArgs struct {
	// letters has the short form of each operation and switch.
	letters                             string
	config, dbPath, root, sysroot, arch string
	// end is the index of "--", or the number of arguments.
	end int
}

// A pacmanOption is a long option. pacman accepts any start of one that is no other's.
type pacmanOption struct {
	name, shortest string
	letter         string  // of a switch
	value          *string // of an option that takes one
}

func parsePacmanArgs(args []string) pacmanArgs {
	a := pacmanArgs{config: setup.PacmanConfigFile}
	var awaited *string // the option whose value comes next
	for ; a.end < len(args); a.end++ {
		switch arg := args[a.end]; {
		case awaited != nil:
			*awaited, awaited = arg, nil
		case arg == "--":
			return a
		case strings.HasPrefix(arg, "--"):
			awaited = a.addLong(arg)
		case strings.HasPrefix(arg, "-"):
			awaited = a.addShort(arg[1:])
		}
	}
	return a
}

func (a *pacmanArgs) addLong(arg string) (awaited *string) {
	given, value, attached := strings.Cut(arg, "=")
	for _, option := range []pacmanOption{
		{name: "--sync", shortest: "--syn", letter: "S"},
		{name: "--upgrade", shortest: "--upgrade", letter: "U"},
		{name: "--files", shortest: "--files", letter: "F"},
		{name: "--refresh", shortest: "--ref", letter: "y"},
		{name: "--print-format", shortest: "--print", letter: "p"},
		{name: "--help", shortest: "--he", letter: "h"},
		{name: "--arch", shortest: "--ar", value: &a.arch},
		{name: "--config", shortest: "--config", value: &a.config},
		{name: "--dbpath", shortest: "--dbp", value: &a.dbPath},
		{name: "--root", shortest: "--ro", value: &a.root},
		{name: "--sysroot", shortest: "--sysr", value: &a.sysroot},
	} {
		if !strings.HasPrefix(given, option.shortest) || !strings.HasPrefix(option.name, given) {
			continue
		}
		a.letters += option.letter
		if option.value == nil || !attached {
			return option.value
		}
		*option.value = value
	}
	return nil
}

func (a *pacmanArgs) addShort(letters string) (awaited *string) {
	i := strings.IndexAny(letters, "br") // these two take a value, which may be attached
	if i < 0 {
		a.letters += letters
		return nil
	}
	a.letters += letters[:i]
	option := &a.dbPath
	if letters[i] == 'r' {
		option = &a.root
	}
	if i == len(letters)-1 {
		return option
	}
	*option = letters[i+1:]
	return nil
}

// local returns where one of pacman's paths is on this machine.
func (a pacmanArgs) local(path string) string {
	if a.sysroot == "" {
		return path
	}
	return filepath.Join(a.sysroot, path)
}

func (a pacmanArgs) has(letter string) bool { return strings.Contains(a.letters, letter) }

// refreshed returns the extension of the databases that pacman will fetch, or "".
func (a pacmanArgs) refreshed() string {
	switch {
	case a.has("y") && a.has("S"):
		return packagesDB
	case a.has("y") && a.has("F"):
		return filesDB
	}
	return ""
}

// onlyPrints reports whether pacman will print URLs, and write nothing.
func (a pacmanArgs) onlyPrints() bool { return a.has("p") && a.refreshed() == "" }

// downloads reports whether pacman may fetch anything.
func (a pacmanArgs) downloads() bool {
	return !a.has("h") && (a.has("S") || a.has("U") || a.refreshed() != "")
}
