package setup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

// A Request says how to set a source up.
type Request struct {
	Source
	// KeyFile is a local file with the OpenPGP keys that sign the packages or their index, and
	// KeyInTree is such a file in the repository. With neither, the tool uses the keys that it has.
	KeyFile, KeyInTree string
	// UnsignedIndex lets dnf or pacman take an index with no signature. Unless Offline, it is set if the version has none.
	UnsignedIndex bool
	// Suites and Components are apt's. Those left empty are looked up in the repository.
	Suites, Components []string
	// SourcePackages adds apt's deb-src.
	SourcePackages bool
	// Service says whether programs that use libalpm get a server on loopback. Nil means wherever systemd runs.
	Service *bool
	// DnfPlugin is the text of the plugin for dnf 4.
	DnfPlugin string
	// Offline asks no server, and so can neither check the path nor look anything up.
	Offline bool
	Timeout time.Duration
	// Logger, if set, gets warnings about the version that is read.
	Logger *slog.Logger

	key     signingKey          // read from KeyFile or KeyInTree
	offered map[string][]string // the components of each of apt's suites
	// leftOut has, for each suite, the architectures that its Release names and the tree lacks.
	leftOut map[string][]string
}

// A manager is what differs between the package managers.
type manager interface {
	// proxy returns the tool's own way to reach servers.
	proxy(ctx context.Context, root string) pin.Proxy
	// inspect checks that the request's folder is one that the tool can read, and fills in defaults.
	inspect(ctx context.Context, t tree, r *Request) error
	// install adds the tool's files to a plan. The one that makes the tool use the others comes last.
	install(p *plan, r *Request) error
	// remove adds their removal, in the opposite order.
	remove(p *plan, name string) error
}

var managers = map[pinlist.Tool]manager{pinlist.Apt: apt{}, pinlist.Dnf: dnf{}, pinlist.Pacman: pacman{}}

// A System is a package manager under a root folder.
type System struct {
	manager manager
	tool    pinlist.Tool
	root    string
}

// NewSystem returns the package manager of that name under root, which is "/" for this machine's.
// The files under another root refer to each other as they will once they are installed.
func NewSystem(tool, root string) (System, error) {
	m, known := managers[pinlist.Tool(tool)]
	if !known {
		return System{}, fail.As(fail.ErrUsage, "can't set up %q: choose apt, dnf or pacman", tool)
	}
	if root == "" {
		return System{}, fail.As(fail.ErrUsage, "--root is empty")
	}
	return System{m, pinlist.Tool(tool), path.Clean(root)}, nil
}

// Install sets a source up, in place of any that has its name. A refusal changes nothing.
func (s System) Install(ctx context.Context, r Request) (Result, error) {
	if err := s.check(r); err != nil {
		return Result{}, err
	}
	if r.KeyFile != "" {
		key, err := loadKey(r.KeyFile)
		if err != nil {
			return Result{}, fail.As(fail.ErrUsage, "--signing-key: %w", err)
		}
		r.key = key
	}
	if !r.Offline {
		if err := s.inspect(ctx, &r); err != nil {
			return Result{}, err
		}
	}
	settings, err := r.settings()
	if err != nil {
		return Result{}, err
	}
	repo, err := r.Repo.Marshal()
	if err != nil {
		return Result{}, err
	}
	p := &plan{root: s.root}
	dir := sourceDir(s.tool, r.Name)
	p.write(path.Join(dir, repoFile), "# "+notice+"\n"+string(repo))
	p.write(path.Join(dir, settingsFile), settings)
	if err := s.manager.install(p, &r); err != nil {
		return Result{}, err
	}
	return p.apply(ctx)
}

func (s System) check(r Request) error {
	if err := CheckName(r.Name); err != nil {
		return err
	}
	if !utf8.ValidString(r.Path) || strings.ContainsFunc(r.Path, unicode.IsControl) || strings.Trim(r.Path, ` "'`) != r.Path {
		return fail.As(fail.ErrUsage, "--path: %q can't be written in a config file", r.Path)
	}
	for _, url := range r.Mirrors {
		if err := trust.CheckURL(strings.TrimRight(url, "/")); err != nil {
			return fail.As(fail.ErrUsage, "--mirror: %w", err)
		}
	}
	if s.tool != pinlist.Apt && (len(r.Suites)+len(r.Components) > 0 || r.SourcePackages) {
		return fail.As(fail.ErrUsage, "--suite, --component and --deb-src are for apt")
	}
	if s.tool != pinlist.Pacman && r.Service != nil {
		return fail.As(fail.ErrUsage, "--service is for pacman")
	}
	if s.tool == pinlist.Apt && r.UnsignedIndex {
		return fail.As(fail.ErrUsage, "--unsigned-index is for dnf and pacman")
	}
	if s.root == "/" && !slices.ContainsFunc([]string{"slipway", "/usr/local/bin/slipway", "/usr/bin/slipway"}, isProgram) {
		return fmt.Errorf("%s wouldn't find this program: install it as /usr/local/bin/slipway first", s.tool)
	}
	return nil
}

func isProgram(name string) bool {
	_, err := exec.LookPath(name)
	return err == nil
}

// stateDir returns the folder with the tool's floor, or "" for another root, whose tool hasn't run here.
func (s System) stateDir() (string, error) {
	if dir := os.Getenv("SLIPWAY_STATE"); dir != "" || s.root != "/" {
		return dir, nil
	}
	if _, err := os.Stat(dnf4State); err == nil && s.tool == pinlist.Dnf {
		return dnf4State, nil
	}
	return pin.StateDir()
}

// inspect pins as the tool will, and reads what the request needs from that version.
func (s System) inspect(ctx context.Context, r *Request) error {
	state, err := s.stateDir()
	if err != nil {
		return err
	}
	if state == "" {
		if state, err = os.MkdirTemp("", "slipway-setup-"); err != nil {
			return err
		}
		defer os.RemoveAll(state)
	}
	options := r.ReaderOptions()
	options.StateDir, options.Timeout, options.Logger = state, r.Timeout, r.Logger
	options.HTTPClient = s.manager.proxy(ctx, s.root).Client()
	folder, err := pin.Open(options, s.tool, r.Path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return s.readNewest(ctx, folder, r)
}

// readNewest fills a request in from the newest version, since what setup decides is for good. If the
// mirrors' older version would have it decide otherwise, the tool is kept from taking that one.
func (s System) readNewest(ctx context.Context, folder *pin.Folder, r *Request) error {
	list, err := folder.List(ctx, folder.Newest(session.Needs{}))
	if err != nil {
		return err
	}
	pinned, err := folder.Reader.At(ctx, list.Version)
	if err != nil {
		return err
	}
	defer pinned.Close()
	newer := folder.Reader.NewerVersion(ctx, pinned)
	if newer == 0 {
		return s.read(ctx, pinned, r)
	}
	newest, err := folder.Reader.Peek(ctx, newer)
	if err != nil {
		return err
	}
	defer newest.Close()
	older := *r
	olderErr := s.read(ctx, pinned, &older)
	if err := s.read(ctx, newest, r); err != nil {
		return err
	}
	if olderErr != nil || !reflect.DeepEqual(older, *r) {
		_, err = folder.List(ctx, pin.At(newer))
	}
	return err
}

func (s System) read(ctx context.Context, version *session.Session, r *Request) error {
	if r.KeyInTree != "" {
		text, err := ReadStart(ctx, version, r.KeyInTree, maxKeySize+1)
		if err != nil {
			return fmt.Errorf("--signing-key-in-tree: %w", err)
		}
		if r.key, err = parseKey(text); err != nil {
			return fail.As(fail.ErrUsage, "--signing-key-in-tree: %w", err)
		}
	}
	return s.manager.inspect(ctx, tree{version}, r)
}

// Remove undoes Install. The client's memory of the versions that it has seen stays.
func (s System) Remove(ctx context.Context, name string) (Result, error) {
	if err := CheckName(name); err != nil {
		return Result{}, err
	}
	p := &plan{root: s.root}
	dir := sourceDir(s.tool, name)
	if !p.exists(dir) {
		return Result{}, fail.As(fail.ErrNotFound, "%s has no source named %q from slipway setup", s.tool, name)
	}
	if err := s.manager.remove(p, name); err != nil {
		return Result{}, err
	}
	p.remove(path.Join(dir, settingsFile), path.Join(dir, repoFile))
	result, err := p.apply(ctx)
	for _, folder := range []string{dir, path.Dir(dir)} {
		_ = os.Remove(p.local(folder)) // it stays if it holds anything else
	}
	return result, err
}

// stub returns a script that runs some lines with this program in its PATH, which cron cuts short.
func stub(lines ...string) string {
	return "#!/bin/sh\n# " + notice + "\nPATH=$PATH:/usr/local/bin:/usr/bin\n" + strings.Join(lines, "\n") + "\n"
}
