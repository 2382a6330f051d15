package setup

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/distro/pinlist"
)

const (
	// PacmanConfigFile is the config that pacman reads unless it is given another.
	PacmanConfigFile = "/etc/pacman.conf"

	maxIncludeDepth = 10 // as pacman's own
	maxConfigSize   = 16 << 20
)

// A PacmanConfig is a pacman.conf with all that it includes.
//
// pacman-conf can flatten one too, but then nothing says which lines came
// from a pin, and it fills in defaults that --root should move.
type PacmanConfig struct {
	// Pins are where it includes the pin of a source.
	Pins []PacmanPin
	// Architecture is the setting of that name: some words, or none.
	Architecture string

	root            string
	lines           []string
	size            int
	dbPath, rootDir string
}

// A PacmanPin is the line of a config that gives a source its servers: the service, or its pin.
// If pacman-conf has flattened the config, it is the first of the pin's own lines.
type PacmanPin struct {
	SourceDir string // for Load
	included  bool   // from the source's own section
	line      int
}

// ReadPacmanConfig reads a file once, so it may be a pipe. Absolute includes are taken under root.
func ReadPacmanConfig(root, file string) (*PacmanConfig, error) {
	c := &PacmanConfig{root: root}
	return c, c.read(file, 0)
}

func (c *PacmanConfig) read(file string, depth int) error {
	if depth > maxIncludeDepth {
		return fmt.Errorf("%s: includes are nested too deeply", file)
	}
	text, err := c.readText(file)
	if err != nil {
		return err
	}
	dir, isSection := sectionsSource(file)
	var flattened string // the folder of the source that has this section's name, if the top file has the section
	for line := range strings.Lines(text) {
		key, value := iniSetting(line)
		switch {
		case depth == 0 && strings.HasPrefix(key, "["):
			flattened = c.sourceNamed(strings.Trim(key, "[]"))
		case key == "Server" && flattened != "" && isOurServer(value):
			if len(c.Pins) > 0 && c.Pins[len(c.Pins)-1].SourceDir == flattened {
				continue
			}
			c.Pins = append(c.Pins, PacmanPin{SourceDir: flattened, line: len(c.lines)})
		case (key == "Include" || key == "Server") && isSection:
			c.Pins = append(c.Pins, PacmanPin{SourceDir: dir, included: true, line: len(c.lines)})
		case key == "Usage" && isSection: // it would add to the user's own
			continue
		case key == "Include":
			if err := c.include(value, depth); err != nil {
				return err
			}
			continue
		case key == "DBPath":
			c.dbPath = cmp.Or(c.dbPath, value) // the first counts
		case key == "Architecture":
			c.Architecture = cmp.Or(c.Architecture, value)
		case key == "RootDir":
			c.rootDir = cmp.Or(c.rootDir, value)
		}
		c.lines = append(c.lines, strings.TrimSuffix(line, "\n"))
	}
	return nil
}

// isOurServer tells the service and the wrapper's pins from a server that the user has chosen.
func isOurServer(url string) bool {
	isPin := pinlist.NamesVersion(url) && strings.HasSuffix(url, pinlist.WrapperSuffix)
	return isPin || strings.HasPrefix(url, "http://"+PacmanServiceAddr+"/")
}

func (c *PacmanConfig) readText(file string) (string, error) {
	f, err := os.Open(file)
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxConfigSize+1))
	if err != nil {
		return "", err
	}
	if c.size += len(text); c.size > maxConfigSize {
		return "", fmt.Errorf("%s makes pacman's config larger than 16 MiB", file)
	}
	return string(text), nil
}

func (c *PacmanConfig) include(pattern string, depth int) error {
	local := pattern
	if filepath.IsAbs(pattern) {
		local = filepath.Join(c.root, pattern)
	}
	files, _ := filepath.Glob(local) // a malformed pattern matches nothing
	if len(files) == 0 {
		c.lines = append(c.lines, "Include = "+pattern) // for pacman to refuse
	}
	for _, file := range files {
		if isHidden(file) && !isHidden(pattern) { // Go's wildcards match a leading dot, and pacman's don't
			continue
		}
		if err := c.read(file, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// sourceNamed returns the folder of a source, or "" if there is none.
func (c *PacmanConfig) sourceNamed(name string) string {
	dir, ok := sectionsSource(filepath.Join(c.root, sourceDir(pinlist.Pacman, name), sectionFile))
	if !ok {
		return ""
	}
	return dir
}

func isHidden(file string) bool { return strings.HasPrefix(filepath.Base(file), ".") }

// sectionsSource returns the folder of the source whose section a file is.
func sectionsSource(file string) (dir string, ok bool) {
	dir, name := filepath.Split(config.LinkTarget(file))
	if name != sectionFile {
		return "", false
	}
	_, err := os.Stat(filepath.Join(dir, settingsFile))
	return filepath.Clean(dir), err == nil
}

func iniSetting(line string) (key, value string) {
	key, value, _ = strings.Cut(line, "=")
	return strings.TrimSpace(key), strings.TrimSpace(value)
}

// PinDir returns the folder for the pins of the databases that pacman will use, given its --dbpath and --root.
func (c *PacmanConfig) PinDir(dbPath, rootDir string) string {
	fallback := path.Join(cmp.Or(rootDir, c.rootDir, "/"), "var/lib/pacman")
	return path.Clean(cmp.Or(dbPath, c.dbPath, fallback))
}

// Replace puts some servers in a pin's place, and keeps pacman from fetching that database itself.
func (c *PacmanConfig) Replace(pin PacmanPin, servers string) {
	isHeading := func(i int) bool { return strings.HasPrefix(strings.TrimSpace(c.lines[i]), "[") }
	first := pin.line
	for first > 0 && !isHeading(first-1) {
		first--
	}
	var usage []string
	for i := first; i < len(c.lines) && !isHeading(i); i++ {
		if key, value := iniSetting(c.lines[i]); key == "Usage" {
			usage, c.lines[i] = append(usage, strings.Fields(value)...), ""
		}
	}
	c.lines[pin.line] = usageLine(usage) + servers
}

// usageLine returns the line that allows some uses of a repository, less Sync. To pacman, none means all.
func usageLine(uses []string) string {
	if len(uses) == 0 || slices.Contains(uses, "All") {
		uses = []string{"Search", "Install", "Upgrade"}
	}
	uses = slices.DeleteFunc(uses, func(use string) bool { return use == "Sync" })
	return "Usage = " + cmp.Or(strings.Join(uses, " "), "Search") + "\n"
}

// String returns the config as one file, which includes only the pins.
func (c *PacmanConfig) String() string { return strings.Join(c.lines, "\n") + "\n" }
