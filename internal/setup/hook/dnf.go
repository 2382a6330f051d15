package hook

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pinlist"
	"github.com/harborline/slipway/internal/setup"
	"github.com/harborline/slipway/internal/setup/pin"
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
	variable := "slipway_" + object.Sum([]byte(name + "\n" + source.RepoID() + "\n" + source.Path)).String()[:16]
	steadyURL := "${" + variable + "_scheme}://${" + variable + "}"
	if dnf.option("cacheonly") == "all" {
		dnf.setOption(name+".baseurl", steadyURL)
		return nil
	}
	if err := expireDnfCaches(dnf.option("cachedir"), name); err != nil {
		return err
	}
	proxy := pin.DnfProxy(func(option string) string { return dnf.option(name + "." + option) })
	folder, err := r.open(source, pinlist.Plain, proxy)
	if err != nil {
		return err
	}
	defer folder.Close()
	list, err := r.newest(ctx, source, folder)
	if err != nil {
		return err
	}
	scheme, rest, _ := strings.Cut(list.URLs[0], "://")
	dnf.setVariable(variable+"_scheme", scheme)
	dnf.setVariable(variable, rest)
	dnf.setOption(name+".baseurl", steadyURL+" "+strings.ReplaceAll(strings.Join(list.URLs, " "), ",", "%2C")) // a comma would end a URL
	return nil
}

// expireDnfCaches makes dnf compare a repository's cached index with the server's, as "dnf clean expire-cache"
// does for all. metadata_expire=0 alone would let it use one that it fetched in this same second.
func expireDnfCaches(cacheDir, name string) error {
	caches, err := fs.Glob(os.DirFS(cacheDir), name+"-"+strings.Repeat("[0-9a-f]", 16))
	if err != nil {
		return err
	}
	for _, cache := range caches {
		mark := filepath.Join(cacheDir, cache, "attrs", "expired")
		if err := pinlist.MakeFolder(mark); err != nil {
			return err
		}
		if err := os.WriteFile(mark, nil, 0o644); err != nil {
			return err
		}
	}
	return nil
}
