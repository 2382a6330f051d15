package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
)

// Every file of ours holds the marker. One that lacks it is never replaced or removed.
const (
	marker = "Written by slipway setup."
	notice = marker + " Run that again to change or remove it."
)

// A Result says what was done, and what is left for the user to do.
type Result struct {
	Written []string `json:"written,omitempty"`
	Removed []string `json:"removed,omitempty"`
	Notes   []string `json:"notes,omitempty"`
}

// A plan is the changes to make under a root, in order. Its paths are absolute within that root.
type plan struct {
	root    string
	changes []change
	// commands run when every file is ready, and before any is in place. The others run afterwards.
	commands, afterwards []command
	notes                []string
	// steps are commands for the install script of a package that is made of the root.
	steps []string
}

type command struct {
	args  []string
	input string
}

func (c command) run(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, c.args[0], c.args[1:]...)
	cmd.Stdin = strings.NewReader(c.input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(c.args, " "), err, out)
	}
	return nil
}

type change struct {
	path, text string
	mode       fs.FileMode // zero removes the file
	unmarked   bool        // the file has no marker: it is the user's own, or a pin
}

func (p *plan) write(path, text string) {
	p.changes = append(p.changes, change{path: path, text: text, mode: 0o644})
}

func (p *plan) writeScript(path, text string) {
	p.changes = append(p.changes, change{path: path, text: text, mode: 0o755})
}

// writeKey removes an earlier key if there is no new one.
func (p *plan) writeKey(path string, key signingKey) {
	if key.armored == "" {
		p.remove(path)
		return
	}
	p.write(path, key.armored)
}

func (p *plan) remove(paths ...string) {
	for _, path := range paths {
		if p.exists(path) {
			p.changes = append(p.changes, change{path: path})
		}
	}
}

// removeGenerated removes the files that match a pattern, which were made while the source was in use.
func (p *plan) removeGenerated(pattern string) {
	for _, path := range p.glob(pattern) {
		p.changes = append(p.changes, change{path: path, unmarked: true})
	}
}

// local returns where a path is on this machine.
func (p *plan) local(path string) string { return filepath.Join(p.root, path) }

func (p *plan) exists(path string) bool {
	_, err := os.Lstat(p.local(path))
	return !errors.Is(err, fs.ErrNotExist)
}

func (p *plan) glob(pattern string) []string { return globUnder(p.root, pattern) }

func globUnder(root, pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(root), strings.TrimPrefix(pattern, "/")) // a malformed pattern matches nothing
	for i := range paths {
		paths[i] = "/" + paths[i]
	}
	return paths
}

// apply checks every change and writes every draft before it touches a file that is in use.
func (p *plan) apply(ctx context.Context) (Result, error) {
	for _, c := range p.changes {
		if err := errors.Join(p.checkInside(c), p.checkOurs(c)); err != nil {
			return Result{}, err
		}
	}
	drafts := map[string]string{}
	for _, c := range p.changes {
		if c.mode == 0 {
			continue
		}
		draft, err := p.draft(c)
		if err != nil {
			return Result{}, err
		}
		defer os.Remove(draft)
		drafts[c.path] = draft
	}
	if err := runAll(ctx, p.commands); err != nil {
		return Result{}, err
	}
	result, err := p.commit(drafts)
	if err != nil {
		return Result{}, err
	}
	return result, runAll(ctx, p.afterwards)
}

func runAll(ctx context.Context, commands []command) error {
	for _, command := range commands {
		if err := command.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkInside keeps a symlink under another root from leading to this machine's own files.
func (p *plan) checkInside(c change) error {
	if p.root == "/" {
		return nil
	}
	name := strings.TrimPrefix(c.path, "/")
	if c.mode == 0 && c.unmarked { // which isn't read, and may be systemd's symlink to a unit
		name = filepath.Dir(name)
	}
	file, err := os.OpenInRoot(p.root, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fail.As(fail.ErrUsage, "--root: %w", err)
	}
	return file.Close()
}

func (p *plan) checkOurs(c change) error {
	if c.unmarked || !p.exists(c.path) {
		return nil
	}
	text, err := os.ReadFile(p.local(c.path))
	if err != nil {
		return err
	}
	if !strings.Contains(string(text), marker) {
		return fail.As(fail.ErrConflict, "%s is in the way, and slipway setup didn't write it; move it away first", p.local(c.path))
	}
	return nil
}

func (p *plan) draft(c change) (string, error) {
	target := config.LinkTarget(p.local(c.path))
	if err := pinlist.MakeFolder(target); err != nil {
		return "", err
	}
	return durable.WriteTemp(filepath.Dir(target), ".slipway-*~", []byte(c.text), c.mode) // apt passes over such a name in silence
}

func (p *plan) commit(drafts map[string]string) (Result, error) {
	result := Result{Notes: p.notes}
	for _, c := range p.changes {
		target := p.local(c.path)
		var err error
		if c.mode == 0 {
			result.Removed = append(result.Removed, target)
			err = os.Remove(target)
		} else {
			result.Written = append(result.Written, target)
			target = config.LinkTarget(target)
			err = os.Rename(drafts[c.path], target)
		}
		if err != nil {
			return Result{}, err
		}
		if err := durable.SyncDir(filepath.Dir(target)); err != nil {
			return Result{}, err
		}
	}
	return result, nil
}
