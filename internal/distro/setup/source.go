// Package setup makes apt, dnf or pacman read a folder of a Slipway repository, and undoes that.
//
// What it writes holds no logic: each source gets a folder of settings, an entry in the tool's
// own configuration, and a stub that has the tool call package hook. No file is shared between
// sources, except pacman's, so that two collections can each ship theirs in a package.
package setup

import (
	"cmp"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	settingsFile = "source.toml"
	repoFile     = "repo.toml"
	keyFile      = "key.asc"

	// defaultPinTimeout is short, since the tool's other sources are waiting.
	defaultPinTimeout = 3 * time.Second
)

// A name becomes part of file names, a URI's host, a section's heading and a Python module's name.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

// CheckName refuses a name that a source can't have.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fail.As(fail.ErrUsage, `%q can't be a source's name: use up to 64 letters, digits, "-" and "_"`, name)
	}
	return nil
}

// A Source is a folder of a repository that a package manager knows by a name.
type Source struct {
	Name string      `toml:"-"`
	Repo config.Repo `toml:"-"`
	// Path is clean, and may hold dnf's or pacman's variables.
	Path      string   `toml:"path"`
	Mirrors   []string `toml:"mirrors,omitempty"`
	HTTPSOnly bool     `toml:"https_only,omitempty"`
	// Unsigned turns the tool's check of signatures off.
	Unsigned bool `toml:"unsigned,omitempty"`
	// PinTimeout is how long the tool's hook keeps trying with no progress. Zero means defaultPinTimeout.
	PinTimeout units.Duration `toml:"timeout,omitempty"`
}

// Load reads the source whose settings are in a folder.
func Load(dir string) (Source, error) {
	source := Source{Name: filepath.Base(dir)}
	if err := config.Decode(filepath.Join(dir, settingsFile), &source); err != nil {
		return Source{}, err
	}
	repo, err := config.LoadRepo(filepath.Join(dir, repoFile))
	source.Repo = repo
	return source, err
}

// RepoID is the same for all sources of one repository.
func (s Source) RepoID() string {
	return object.Sum([]byte(s.Repo.Name + "\n" + s.Repo.RootKey)).String()[:8]
}

// PinName is the name of the file, beside a tool's indexes, that says which version they came
// from. A source that is set up again for another repository doesn't inherit the old one's.
func (s Source) PinName() string { return pinName(s.Name, s.RepoID()) }

// PinFiles is a pattern for the names of a source's pins, of any repository, and of the files that go with them.
func PinFiles(source string) string { return pinName(source, "*") + "*" }

func pinName(source, repoID string) string { return fmt.Sprintf("slipway-%s.%s.list", source, repoID) }

// ReaderOptions returns the options that the source's settings decide.
func (s Source) ReaderOptions() session.Options {
	return session.Options{Repo: s.Repo, Mirrors: s.Mirrors, HTTPSOnly: s.HTTPSOnly, Timeout: s.pinTimeout()}
}

func (s Source) pinTimeout() time.Duration {
	return cmp.Or(time.Duration(s.PinTimeout), defaultPinTimeout)
}

// sourceDir is the folder of a source's settings.
func sourceDir(tool pinlist.Tool, name string) string {
	return path.Join("/etc/slipway", string(tool), name)
}

func (s Source) settings() (string, error) {
	text, err := toml.Marshal(s)
	return "# " + notice + "\n" + string(text), err
}
