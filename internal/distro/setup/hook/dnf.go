package hook

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
)

// Dnf is run by dnf 5's actions plugin once the repositories are configured. It gives each source
// in sourcesDir its pinned URLs as baseurl, in that process alone. It runs for commands that load
// no repository too, so a source that can't be pinned only gets a warning here, and fails if it is loaded.
func (r *Run) Dnf(ctx context.Context, sourcesDir string, in io.Reader, out io.Writer) error {
	dnf := newDnfProcess(in, out)
	if !dnf.takeFirst() {
		return dnf.err
	}
	dirs, err := os.ReadDir(sourcesDir)
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		if err := r.pinForDnf(ctx, dnf, filepath.Join(sourcesDir, dir.Name())); err != nil {
			r.warn(dir.Name(), err)
		}
	}
	return dnf.err
}

func (r *Run) pinForDnf(ctx context.Context, dnf *dnfProcess, dir string) error {
	name := filepath.Base(dir)
	path, ours := strings.CutPrefix(dnf.option(name+".baseurl"), "slipway://"+name+"/")
	if !ours || dnf.option(name+".enabled") != "1" {
		return nil
	}
	source, err := setup.Load(dir)
	if err != nil {
		return err
	}
	source.Path = strings.TrimSuffix(unescape(path), "/")

	// dnf names its cache after the first URL as it is written, and a pinned one changes with each
	// version. So the first is made of variables, which are the same for as long as the folder is.
	variable := "slipway_" + shortSum([]byte(name+"\n"+source.RepoID()+"\n"+source.Path))
	steadyURL := "${" + variable + "_scheme}://${" + variable + "}"
	proxy := pin.DnfProxy(func(option string) string { return dnf.option(name + "." + option) })
	folder, err := r.open(source, pinlist.DnfAction, proxy)
	if err != nil {
		return err
	}
	defer folder.Close()
	cache := dnfCache{dir: dnf.option("cachedir"), repo: name, source: variable}
	if dnf.option(name+".repo_gpgcheck") == "1" {
		if err := cache.trustKeys(steadyURL, dnf.option(name+".gpgkey")); err != nil {
			r.warn(name, err) // dnf then asks
		}
	}
	list, err := r.listForDnf(ctx, dnf, source, folder, cache)
	if err != nil {
		return err
	}
	if list.Version == 0 {
		dnf.setOption(name+".baseurl", steadyURL)
		return nil
	}
	scheme, rest, _ := strings.Cut(list.URLs[0], "://")
	dnf.setVariable(variable+"_scheme", scheme)
	dnf.setVariable(variable, rest)
	dnf.setOption(name+".baseurl", steadyURL+" "+strings.ReplaceAll(strings.Join(list.URLs, " "), ",", "%2C")) // a comma would end a URL
	return nil
}

// listForDnf returns the list of the index that dnf will use. With -C there may be none.
func (r *Run) listForDnf(ctx context.Context, dnf *dnfProcess, source setup.Source, folder *pin.Folder, cache dnfCache) (pin.List, error) {
	if only := dnf.option("cacheonly"); only == "all" || only == "metadata" {
		roots := cache // dnf copies root's index for a user who has none
		roots.dir = dnf.option("system_cachedir")
		files := append(cache.pins(), roots.pins()...)
		switch {
		case len(files) > 0 && only == "all":
			return folder.Read(files[0])
		case len(files) > 0:
			list, _, err := folder.Renewal(ctx, files[0], pin.Newest, r.notices)
			return list, err
		case only == "all":
			return pin.List{}, nil
		}
	}
	dnf.setOption(source.Name+".metadata_expire", "0") // an override for all repositories beats the source's own setting
	if err := cache.expire(); err != nil {
		return pin.List{}, err
	}
	list, err := r.newest(ctx, source, folder)
	if err != nil {
		return pin.List{}, err
	}
	return list, cache.savePin(ctx, folder, source.Path, list)
}
