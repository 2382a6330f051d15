package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

// pythonDirs matches the folders that may hold dnf 4, whose plugins are beside it.
const pythonDirs = "/usr/lib/python3*/*-packages"

// dnf4State is where the plugin for dnf 4 keeps root's state.
const dnf4State = "/var/lib/dnf/slipway"

// dnf sets up dnf 4 and dnf 5 together, since they read the same repositories.
type dnf struct{}

// dnfFiles are where a source's files go.
type dnfFiles struct{ action, key, actions, repo string }

func dnfFilesOf(name string) dnfFiles {
	dir := sourceDir(pinlist.Dnf, name)
	return dnfFiles{
		action:  dir + "/action",
		key:     path.Join(dir, keyFile),
		actions: "/etc/dnf/libdnf5-plugins/actions.d/slipway-" + name + ".actions",
		repo:    "/etc/yum.repos.d/slipway-" + name + ".repo",
	}
}

func (dnf) proxy(_ context.Context, root string) pin.Proxy {
	text, _ := os.ReadFile(path.Join(root, "/etc/dnf/dnf.conf")) // dnf needs none
	options := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value := iniSetting(line)
		options[name] = value
	}
	return pin.DnfProxy(func(name string) string { return options[name] })
}

func (dnf) inspect(ctx context.Context, t tree, r *Request) error {
	if err := t.noteIndexSignature(ctx, r, r.Path, "repodata/repomd.xml.asc"); err != nil {
		return err
	}
	if strings.Contains(r.Path, "$") { // only dnf knows the values
		return nil
	}
	return t.need(ctx, path.Join(r.Path, "repodata/repomd.xml"), `--path names the folder that holds "repodata"`)
}

func (dnf) install(p *plan, r *Request) error {
	files := dnfFilesOf(r.Name)
	if err := checkDnfName(p, r.Name, files.repo); err != nil {
		return err
	}
	const actionsPlugin = "libdnf5/plugins/actions.so"
	if p.exists("/usr/bin/dnf5") && len(p.glob("/usr/lib*/"+actionsPlugin))+len(p.glob("/usr/lib/*/"+actionsPlugin)) == 0 {
		return errors.New("dnf 5 needs its actions plugin first: dnf install libdnf5-plugin-actions")
	}
	installed := p.glob(pythonDirs + "/dnf")
	if len(installed) == 0 { // an empty root is for a package, built on the system that it is for
		installed = globUnder("/", pythonDirs+"/dnf")
	}
	if len(installed) == 0 && !p.exists("/usr/bin/dnf5") {
		p.notes = append(p.notes, "dnf 4 isn't installed here, so this works with dnf 5 only.")
	}
	for _, dir := range installed {
		p.write(dir+"-plugins/slipway_"+r.Name+".py", "# "+notice+"\n"+r.DnfPlugin)
	}
	p.writeKey(files.key, r.key)
	p.writeScript(files.action, stub(`exec slipway hook dnf "${0%/*/*}"`))
	p.write(files.actions, fmt.Sprintf("# %s\nrepos_configured:::mode=json:%s\n", notice, files.action))
	p.write(files.repo, dnfSection(r, files))
	return nil
}

func checkDnfName(p *plan, name, own string) error {
	if name == "main" {
		return fail.As(fail.ErrUsage, "dnf keeps the name %q for itself", name)
	}
	for _, file := range p.glob("/etc/yum.repos.d/*.repo") {
		if file == own {
			continue
		}
		text, err := os.ReadFile(p.local(file))
		if err != nil {
			return err
		}
		if hasSection(string(text), name) {
			return fail.As(fail.ErrConflict, "%s already has a repository named %s; remove that, or choose another name", p.local(file), name)
		}
	}
	return nil
}

func hasSection(ini, name string) bool {
	for line := range strings.Lines(ini) {
		if strings.TrimSpace(line) == "["+name+"]" {
			return true
		}
	}
	return false
}

func dnfSection(r *Request, files dnfFiles) string {
	var text strings.Builder
	fmt.Fprintf(&text, "# %s\n[%s]\nname=%[2]s\n", notice, r.Name)
	// Nothing can fetch this URL, so with no pin dnf fails. The hook reads the path from it, with dnf's variables filled in.
	fmt.Fprintf(&text, "baseurl=slipway://%s/%s\nmetadata_expire=0\n", r.Name, pinlist.Dnf.Escape(r.Path))
	// A pin lists the origin last, and sorting by distance could put it first.
	text.WriteString("fastestmirror=0\n")
	if r.Unsigned {
		text.WriteString("gpgcheck=0\n")
	} else {
		text.WriteString("gpgcheck=1\n")
	}
	if r.key.armored != "" {
		fmt.Fprintf(&text, "gpgkey=file://%s\n", files.key)
		if !r.UnsignedIndex {
			text.WriteString("repo_gpgcheck=1\n")
		}
	}
	fmt.Fprintf(&text, "# For dnf 4:\nslipway_repo=%s\nslipway_path=%s\n", path.Join(sourceDir(pinlist.Dnf, r.Name), repoFile), r.Path)
	fmt.Fprintf(&text, "slipway_flags=--timeout %v", r.pinTimeout())
	if r.HTTPSOnly {
		text.WriteString(" --https-only")
	}
	for _, url := range r.Mirrors {
		fmt.Fprintf(&text, " --mirror '%s'", strings.ReplaceAll(url, "'", "%27"))
	}
	return text.String() + "\n"
}

func (dnf) remove(p *plan, name string) error {
	files := dnfFilesOf(name)
	p.remove(files.repo, files.actions, files.action, files.key)
	p.remove(p.glob(pythonDirs + "/dnf-plugins/slipway_" + name + ".py")...)
	p.removeGenerated("/var/cache/libdnf5/slipway/" + name + ".*")
	p.removeGenerated(pythonDirs + "/dnf-plugins/__pycache__/slipway_" + name + ".*.pyc")
	return nil
}
