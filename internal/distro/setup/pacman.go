package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

const (
	// RealPacman is the program that the wrapper goes ahead of in PATH. pacman has no hook before a refresh.
	RealPacman    = "/usr/bin/pacman"
	pacmanWrapper = "/usr/local/bin/pacman"
	pacmanKeyring = "/etc/pacman.d/gnupg"
	sectionFile   = "section.conf"
	// priorKeysFile lists those of a source's keys that the keyring had before any source brought them.
	priorKeysFile = "prior-keys"
)

type pacman struct{}

func (pacman) proxy(context.Context, string) pin.Proxy { return pin.EnvironmentProxy }

func (pacman) inspect(ctx context.Context, t tree, r *Request) error {
	dir := strings.ReplaceAll(r.Path, "$repo", r.Name)
	if err := t.noteIndexSignature(ctx, r, dir, r.Name+".db.sig"); err != nil {
		return err
	}
	if strings.Contains(dir, "$") { // only pacman knows the value
		return nil
	}
	return t.need(ctx, path.Join(dir, r.Name+".db"), "the source has its database's name, and --path names the folder that holds that")
}

func (pacman) install(p *plan, r *Request) error {
	conf, err := systemPacmanConfig(p)
	if err != nil {
		return err
	}
	if r.Name == "options" || r.Name == "local" {
		return fail.As(fail.ErrUsage, "pacman keeps the name %q for itself", r.Name)
	}
	included := includeCount(conf, r.Name) > 0
	if !included && hasSection(conf.String(), r.Name) {
		return fail.As(fail.ErrConflict, "%s already has a repository named %s; remove that section first", p.local(PacmanConfigFile), r.Name)
	}
	if err := trustPacmanKey(p, r.Name, r.key); err != nil {
		return err
	}

	dir := sourceDir(pinlist.Pacman, r.Name)
	servers := "Server = " + serviceURL(r.Source)
	if wantsService(p, r) {
		installPacmanService(p)
	} else {
		servers = includePin(p, r, path.Join(conf.PinDir("", ""), r.PinName()))
	}
	if len(p.steps) > 0 {
		p.notes = append(p.notes, "Once this is installed, run: "+strings.Join(p.steps, " && "))
	}
	level := "Required"
	if r.Unsigned {
		level = "Never"
	} else if r.UnsignedIndex {
		level = "PackageRequired" // the machine's level for databases stands
	}
	p.writeKey(path.Join(dir, keyFile), r.key)
	p.writeScript(pacmanWrapper, stub(
		`command -v slipway >/dev/null && exec slipway hook pacman "$@"`,
		`echo "$0: slipway is missing, so its repositories get no updates" >&2`,
		`exec `+RealPacman+` "$@"`))
	section := path.Join(dir, sectionFile)
	p.write(section, fmt.Sprintf("# %s\n[%s]\nSigLevel = %s\n%s\n", notice, r.Name, level, servers))
	if included {
		return nil
	}
	if !p.exists(PacmanConfigFile) {
		p.notes = append(p.notes, fmt.Sprintf("Once this is installed, end %s with: Include = %s", PacmanConfigFile, section))
		return nil
	}
	return editPacmanConfig(p, func(lines []string) []string { return append(lines, "Include = "+section) })
}

// includePin returns the lines for a machine with no service, where only the wrapper can refresh the database.
func includePin(p *plan, r *Request, pin string) string {
	// pacman refuses to start without the pin. A package had better not own it, or each upgrade would empty it.
	if r.Offline && !p.exists(PacmanConfigFile) {
		p.steps = append(p.steps, "touch "+pin)
	} else if !p.exists(pin) {
		p.changes = append(p.changes, change{path: pin, mode: 0o644, unmarked: true})
	}
	if r.Service == nil {
		p.notes = append(p.notes, "With no systemd, programs that use libalpm see a new version only after pacman -Sy. If this machine will run it, give --service.")
	}
	return usageLine(nil) + "Include = " + pin
}

func (pacman) remove(p *plan, name string) error {
	conf, err := systemPacmanConfig(p)
	if err != nil {
		return err
	}
	dir := sourceDir(pinlist.Pacman, name)
	section := path.Join(dir, sectionFile)
	if left := includeCount(conf, name); left > 0 {
		err := editPacmanConfig(p, func(lines []string) []string {
			kept := slices.DeleteFunc(lines, func(line string) bool {
				key, value := iniSetting(line)
				return key == "Include" && value == section
			})
			left -= len(lines) - len(kept)
			return kept
		})
		if err != nil {
			return err
		}
		if left > 0 { // pacman would refuse to start
			return fail.As(fail.ErrConflict, "%s includes %s by way of another file; remove that line first", p.local(PacmanConfigFile), section)
		}
	}
	if err := trustPacmanKey(p, name, signingKey{}); err != nil {
		return err
	}
	p.remove(section, path.Join(dir, keyFile))
	p.removeGenerated(path.Join(conf.PinDir("", ""), PinFiles(name)))
	sections := p.glob(path.Join(sourceDir(pinlist.Pacman, "*"), sectionFile))
	if !slices.ContainsFunc(sections, func(other string) bool { return other != section }) {
		p.remove(pacmanWrapper)
		removePacmanService(p)
	}
	return nil
}

// systemPacmanConfig is empty under a root that has none, as one for a package.
func systemPacmanConfig(p *plan) (*PacmanConfig, error) {
	if p.root != "/" && !p.exists(PacmanConfigFile) {
		return new(PacmanConfig), nil
	}
	return ReadPacmanConfig(p.root, p.local(PacmanConfigFile))
}

func includeCount(conf *PacmanConfig, name string) (count int) {
	for _, pin := range conf.Pins {
		if pin.included && filepath.Base(pin.SourceDir) == name {
			count++
		}
	}
	return count
}

func editPacmanConfig(p *plan, edit func(lines []string) []string) error {
	info, err := os.Stat(p.local(PacmanConfigFile))
	if err != nil {
		return err
	}
	text, err := os.ReadFile(p.local(PacmanConfigFile))
	if err != nil {
		return err
	}
	lines := edit(strings.Split(strings.TrimSuffix(string(text), "\n"), "\n"))
	p.changes = append(p.changes, change{path: PacmanConfigFile, text: strings.Join(lines, "\n") + "\n", mode: info.Mode().Perm() | 0o400, unmarked: true})
	return nil
}

// trustPacmanKey makes pacman's keyring, which serves all repositories, trust a source's
// new keys. It drops the source's old ones, unless another source has them too, or the keyring had them first.
func trustPacmanKey(p *plan, name string, key signingKey) error {
	own := path.Join(sourceDir(pinlist.Pacman, name), keyFile)
	if !p.exists(pacmanKeyring) {
		if key.armored == "" {
			return nil
		}
		if p.root == "/" {
			return errors.New("pacman has no keyring yet; run: pacman-key --init")
		}
		p.steps = append(p.steps, fmt.Sprintf("pacman-key --add %s && pacman-key --lsign-key %s", own, strings.Join(key.fingerprints, " ")))
		return nil
	}

	var old, brought []string
	wanted := slices.Clone(key.fingerprints)
	for _, file := range p.glob(path.Join(sourceDir(pinlist.Pacman, "*"), keyFile)) {
		held, err := loadKey(p.local(file))
		if err != nil {
			return fmt.Errorf("%s: %w", p.local(file), err)
		}
		brought = append(brought, held.fingerprints...)
		if file == own {
			old = held.fingerprints
			p.pacmanKey(held.armored, "--add", "-") // --delete fails on a key that is gone already
		} else {
			wanted = append(wanted, held.fingerprints...)
		}
	}
	prior, err := notePriorKeys(p, name, key, brought)
	if err != nil {
		return err
	}
	wanted = append(wanted, prior...)
	if key.armored != "" {
		p.pacmanKey(key.armored, "--add", "-")
		p.pacmanKey("", "--lsign-key", key.fingerprints...)
	}
	for _, fingerprint := range old {
		if !slices.Contains(wanted, fingerprint) {
			p.pacmanKey("", "--delete", fingerprint)
			wanted = append(wanted, fingerprint) // a file may hold a key twice
		}
	}
	return nil
}

// notePriorKeys records which of a source's keys were in the keyring though no source had brought them.
// It returns all such keys, of every source.
func notePriorKeys(p *plan, name string, key signingKey, brought []string) (all []string, _ error) {
	for _, file := range p.glob(path.Join(sourceDir(pinlist.Pacman, "*"), priorKeysFile)) {
		text, err := os.ReadFile(p.local(file))
		if err != nil {
			return nil, err
		}
		_, list, _ := strings.Cut(string(text), "\n")
		all = append(all, strings.Fields(list)...)
	}
	var own []string
	for _, fingerprint := range key.fingerprints {
		lookup := exec.Command("pacman-key", "--gpgdir", p.local(pacmanKeyring), "--list-keys", fingerprint)
		if slices.Contains(all, fingerprint) || (!slices.Contains(brought, fingerprint) && lookup.Run() == nil) {
			own = append(own, fingerprint)
		}
	}
	file := path.Join(sourceDir(pinlist.Pacman, name), priorKeysFile)
	if len(own) == 0 {
		p.remove(file)
	} else {
		p.write(file, "# "+notice+"\n"+strings.Join(own, "\n")+"\n")
	}
	return append(all, own...), nil
}

func (p *plan) pacmanKey(input, operation string, targets ...string) {
	args := append([]string{"pacman-key", "--gpgdir", p.local(pacmanKeyring), operation}, targets...)
	p.commands = append(p.commands, command{args, input})
}
