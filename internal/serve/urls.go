package serve

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/pages"
)

// urlLayout is how the server's paths look from outside.
type urlLayout struct {
	public  string // [Config.PublicURL]
	prefix  string // its path
	aliases []Alias
	// onlyTree says that the top is the tree's, as on a redirector, and there are no pages about the server.
	onlyTree bool
}

func newURLLayout(c Config) *urlLayout {
	u := &urlLayout{public: strings.TrimRight(c.PublicURL, "/"), aliases: c.Unpinned}
	if public, err := url.Parse(u.public); err == nil {
		u.prefix = public.Path
	}
	return u
}

// findAlias returns the longest alias that a URL's path begins with.
func (u *urlLayout) findAlias(urlPath string) (best Alias, ok bool) {
	for _, a := range u.aliases {
		if (strings.HasPrefix(urlPath, a.urlPath) || urlPath == a.urlPath[:len(a.urlPath)-1]) && len(a.urlPath) > len(best.urlPath) {
			best = a
		}
	}
	return best, best.urlPath != ""
}

// locate returns the way from a request's URL up to the status page, and the escaped path from there down.
func (u *urlLayout) locate(r *http.Request) (home, path string) {
	path = r.URL.EscapedPath()
	if strings.HasPrefix(r.URL.Path, u.prefix+"/") {
		for range strings.Count(u.prefix, "/") {
			_, path, _ = strings.Cut(path, "/")
		}
	}
	_, path, _ = strings.Cut(path, "/")
	return cmp.Or(strings.Repeat("../", strings.Count(path, "/")), "./"), path
}

// crumbs names the last steps of a path from [urlLayout.locate], with links to the folders above its end.
func (u *urlLayout) crumbs(path string) (crumbs []pages.Link) {
	steps := strings.Split(strings.TrimSuffix(path, "/"), "/")
	for i := max(len(steps)-maxCrumbs, 0); i < len(steps); i++ {
		name, _ := url.PathUnescape(steps[i]) // net/http has checked it
		folder, _ := url.PathUnescape("/" + strings.Join(steps[:i+1], "/") + "/")
		crumb := pages.Link{Text: name}
		if steps[0] == "v" && i == 1 {
			crumb.Text = "Version " + name
		}
		_, alias := u.findAlias(folder)
		_, prefixedAlias := u.findAlias(u.prefix + folder)
		if (steps[0] == "v" || alias || prefixedAlias) && i < len(steps)-1 {
			crumb.URL = cmp.Or(strings.Repeat("../", strings.Count(path, "/")-i-1), "./")
		}
		if folder != "/v/" {
			crumbs = append(crumbs, crumb)
		}
	}
	return crumbs
}

// baseURL is the server's address, as far as it can tell.
func (u *urlLayout) baseURL(r *http.Request) string {
	if u.public != "" {
		return u.public
	}
	if conns.Of(r.Context()).IsSecure() {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}
