package hook

import (
	"context"
	"io"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
)

// Dnf is run by dnf 5's actions plugin once the repositories are configured. It gives each source
// in sourcesDir a Metalink of one version, in that process alone. It runs for commands that load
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
	var wants []want
	for _, dir := range dirs {
		source, enabled, err := dnfSource(dnf, filepath.Join(sourcesDir, dir.Name()))
		if err != nil {
			r.warn(dir.Name(), err)
		} else if enabled {
			wants = append(wants, want{source: source, paths: []string{path.Join(source.Path, pinlist.DnfIndex)}})
		}
	}
	for _, w := range wants {
		if err := r.pinForDnf(ctx, dnf, w.source, wants); err != nil {
			r.warn(w.source.Name, err)
		}
	}
	return dnf.err
}

// dnfSource returns the source whose settings are in a folder, with its path as dnf has filled that in.
func dnfSource(dnf *dnfProcess, dir string) (_ setup.Source, enabled bool, _ error) {
	name := filepath.Base(dir)
	folder, ours := strings.CutPrefix(dnf.option(name+".baseurl"), "slipway://"+name+"/")
	if !ours || dnf.option(name+".enabled") != "1" {
		return setup.Source{}, false, nil
	}
	source, err := setup.Load(dir)
	source.Path = strings.TrimSuffix(unescape(folder), "/")
	return source, true, err
}

func (r *Run) pinForDnf(ctx context.Context, dnf *dnfProcess, source setup.Source, wants []want) error {
	name := source.Name
	variable := "slipway_" + shortSum([]byte(name+"\n"+source.RepoID()+"\n"+source.Path))
	cache := dnfCache{dir: dnf.option("system_cachedir"), repo: name, variable: variable}
	if dir := dnf.option("cachedir"); dir != cache.dir {
		// Under root's name, dnf would put root's cache in place of a user's in every command, with its old URLs.
		roots := cache
		cache.dir, cache.variable = dir, variable+"_user"
		if err := cache.startFrom(roots.folder()); err != nil {
			r.warn(name, err) // dnf then fetches the index
		}
	}
	proxy := pin.DnfProxy(func(option string) string { return dnf.option(name + "." + option) })
	folder, err := r.open(source, pinlist.DnfAction, proxy)
	if err != nil {
		return err
	}
	defer folder.Close()
	if dnf.option(name+".repo_gpgcheck") == "1" {
		if err := cache.trustKeys(dnf.option(name + ".gpgkey")); err != nil {
			r.warn(name, err) // dnf then asks
		}
	}
	if dnf.option("cacheonly") != "all" { // which needs only the Metalink in the cache
		metalink, err := r.metalinkForDnf(ctx, dnf, source, folder, cache, wants)
		if err != nil {
			return err
		}
		file, err := cache.saveMetalink(metalink)
		if err != nil {
			return err
		}
		dnf.setVariable(cache.variable+"_scheme", "file")
		dnf.setVariable(cache.variable, (&url.URL{Path: file}).EscapedPath())
	}
	dnf.setOption(name+".metalink", cache.url())
	dnf.setOption(name+".baseurl", "")
	dnf.setOption(name+".fastestmirror", "0") // an override for all repositories beats the source's own settings
	return nil
}

// metalinkForDnf returns the Metalink of the index that dnf will use.
func (r *Run) metalinkForDnf(ctx context.Context, dnf *dnfProcess, source setup.Source, folder *pin.Folder, cache dnfCache, wants []want) (string, error) {
	downloads := pin.DnfDownloads{
		Parallel: slices.Max(dnf.numbers("max_parallel_downloads")),
		PerEntry: slices.Min(dnf.numbers("max_downloads_per_mirror")),
	}
	if index, err := cache.folder().Index(); err == nil && !index.IsZero() && dnf.option("cacheonly") == "metadata" {
		list, _, err := folder.Renewal(ctx, cache.folder().Pin(), folder.Newest(session.Needs{}), r.notices)
		return folder.Metalink(list, index, downloads), err
	}
	dnf.setOption(source.Name+".metadata_expire", "0")
	if err := cache.expire(); err != nil {
		return "", err
	}
	list, err := r.newest(ctx, source, folder, wants)
	if err != nil {
		return "", err
	}
	return folder.PinDnf(ctx, list, cache.folder(), downloads)
}
