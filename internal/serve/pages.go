package serve

import (
	"cmp"
	"math"
	"net/http"
	"net/url"
	"strings"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// How many rows each page shows.
const (
	recentVersions  = 8
	versionsPerPage = 100
	changesShown    = 1000
	maxCrumbs       = 12 // each link is as long as the path is deep
)

func (s *Server) frame(title, home string) pages.Frame {
	return pages.Frame{Site: s.Board.Chain().Repository(), Title: title, Home: home}
}

// locate returns the way from a request's URL up to the status page, and the escaped path from there down.
func (s *Server) locate(r *http.Request) (home, path string) {
	path = r.URL.EscapedPath()
	if strings.HasPrefix(r.URL.Path, s.prefix+"/") {
		for range strings.Count(s.prefix, "/") {
			_, path, _ = strings.Cut(path, "/")
		}
	}
	_, path, _ = strings.Cut(path, "/")
	return cmp.Or(strings.Repeat("../", strings.Count(path, "/")), "./"), path
}

// crumbs names the last steps of a path from [Server.locate], with links to the folders above its end.
func (s *Server) crumbs(path string) (crumbs []pages.Link) {
	steps := strings.Split(strings.TrimSuffix(path, "/"), "/")
	for i := max(len(steps)-maxCrumbs, 0); i < len(steps); i++ {
		name, _ := url.PathUnescape(steps[i]) // net/http has checked it
		folder, _ := url.PathUnescape("/" + strings.Join(steps[:i+1], "/") + "/")
		crumb := pages.Link{Text: name}
		if steps[0] == "v" && i == 1 {
			crumb.Text = "Version " + name
		}
		_, alias := s.findAlias(folder)
		_, prefixedAlias := s.findAlias(s.prefix + folder)
		if (steps[0] == "v" || alias || prefixedAlias) && i < len(steps)-1 {
			crumb.URL = cmp.Or(strings.Repeat("../", strings.Count(path, "/")-i-1), "./")
		}
		if folder != "/v/" {
			crumbs = append(crumbs, crumb)
		}
	}
	return crumbs
}

// render builds a page with build and sends it. A page takes up to about a MiB.
func (s *Server) render(w *reply, r *http.Request, name string, build func() (any, error)) error {
	release, err := s.limits.acquirePage(r.Context())
	if err != nil {
		return err
	}
	defer release()
	data, err := build()
	if err != nil {
		return err
	}
	page, err := pages.Render(name, data)
	if err != nil {
		return err
	}
	asPage(w.Header())
	return s.sendText(w, r, w.Header()["Content-Type"], page)
}

func (s *Server) homePage(w *reply, r *http.Request, _ string) error {
	return s.render(w, r, "home.html", func() (any, error) {
		data := pages.HomeData{Frame: s.frame("Status", "./"), Limit: s.port.Link.Limit(), BaseURL: s.baseURL(r)}
		data.Rate = s.port.Link.Rate()
		data.Status, data.Root = s.status(r.Context())
		data.Name = cmp.Or(s.Name, data.Name)
		data.Sponsor = s.Sponsor
		data.Contact = s.Contact
		data.Versions = s.Store.VersionsBefore(math.MaxUint64, recentVersions)
		if s.Fleet != nil {
			data.Fleet = pages.Summarize(s.fleetView())
		}
		return data, nil
	})
}

func (s *Server) versionsPage(w *reply, r *http.Request, _ string) error {
	before, err := wire.ParseNumber(r.URL.Query(), "before")
	if err != nil {
		return badRequest(err)
	}
	return s.render(w, r, "versions.html", func() (any, error) {
		data := struct {
			pages.Frame
			Versions []trust.SignedRoot
			Older    uint64 // the next page's "before", if there is one
		}{Frame: s.frame("Versions", "./")}
		versions := s.Store.VersionsBefore(cmp.Or(before, math.MaxUint64), versionsPerPage+1)
		data.Versions = versions[:min(len(versions), versionsPerPage)]
		if len(versions) > versionsPerPage {
			data.Older = data.Versions[versionsPerPage-1].Version
		}
		return data, nil
	})
}

func (s *Server) changesPage(w *reply, r *http.Request, number string) error {
	version, err := parseNumber(number)
	if err != nil {
		return err
	}
	root, release, err := s.acquire(version)
	if err != nil {
		return err
	}
	defer release()
	data := pages.ChangesData{Frame: s.frame("Version "+number, "../"), Root: root}
	if earlier := s.Store.VersionsBefore(version, 1); len(earlier) > 0 {
		if base, release, err := s.Store.AcquireWhole(earlier[0].Version); err == nil {
			defer release()
			data.Base = base
		}
	}
	return s.render(w, r, "changes.html", func() (any, error) {
		if data.Base.Version == 0 && !root.Parent.IsZero() {
			return data, nil
		}
		pathBytes := 0
		for change, err := range manifest.Diff(r.Context(), s.Store.Nodes(), data.Base.Tree, root.Tree) {
			if err != nil {
				return nil, err
			}
			pathBytes += len(change.Path)
			if len(data.Changes) == changesShown || pathBytes > 128<<10 {
				data.More = true
				break
			}
			row := pages.ChangeRow{Verb: "changed", Item: manifest.Item{Path: change.Path, Entry: change.New}, Version: version}
			switch manifest.Absent {
			case change.Old.Kind:
				row.Verb = "added"
			case change.New.Kind:
				row.Verb = "deleted"
				row.Entry = change.Old
				row.Version = data.Base.Version
			}
			data.Changes = append(data.Changes, row)
		}
		return data, nil
	})
}
