package serve

import (
	"cmp"
	"math"
	"net/http"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// How many rows each page shows.
const (
	recentVersions  = 8
	versionsPerPage = 100
	changesShown    = 1000
	maxCrumbs       = 12 // each link is as long as the path is deep
)

func pageFrame(board *bulletin.Board, title, home string) pages.Frame {
	return pages.Frame{Site: board.Chain().Repository(), Title: title, Home: home}
}

// render builds a page with build and sends it. A page takes up to about a MiB.
func (s *statusHandler) render(w *reply, r *http.Request, name string, build func() (any, error)) error {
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
	return w.sendText(r, w.Header()["Content-Type"], page)
}

func (s *statusHandler) homePage(w *reply, r *http.Request, _ string) error {
	return s.render(w, r, "home.html", func() (any, error) {
		data := pages.HomeData{Frame: pageFrame(s.board, "Status", "./"), Limit: s.port.Link.Limit(), BaseURL: s.urls.baseURL(r)}
		data.Rate = s.port.Link.Rate()
		data.Status, data.Root = s.status(r.Context())
		data.Name = cmp.Or(s.settings.Name, data.Name)
		data.Sponsor = s.settings.Sponsor
		data.Contact = s.settings.Contact
		data.Versions = s.store.VersionsBefore(math.MaxUint64, recentVersions)
		if s.fleet != nil {
			data.Fleet = pages.Summarize(s.fleet.get())
		}
		return data, nil
	})
}

func (s *statusHandler) sponsorsPage(w *reply, r *http.Request, _ string) error {
	if s.fleet == nil {
		return errNoFleet
	}
	view, err := s.fleet.get()
	if err != nil {
		return unavailable{err}
	}
	return s.render(w, r, "sponsors.html", func() (any, error) { return pages.Credit(pageFrame(s.board, "Sponsors", "./"), view), nil })
}

func (s *statusHandler) versionsPage(w *reply, r *http.Request, _ string) error {
	before, err := wire.ParseNumber(r.URL.Query(), "before")
	if err != nil {
		return badRequest(err)
	}
	return s.render(w, r, "versions.html", func() (any, error) {
		data := struct {
			pages.Frame
			Versions []trust.SignedRoot
			Older    uint64 // the next page's "before", if there is one
		}{Frame: pageFrame(s.board, "Versions", "./")}
		versions := s.store.VersionsBefore(cmp.Or(before, math.MaxUint64), versionsPerPage+1)
		data.Versions = versions[:min(len(versions), versionsPerPage)]
		if len(versions) > versionsPerPage {
			data.Older = data.Versions[versionsPerPage-1].Version
		}
		return data, nil
	})
}

func (s *statusHandler) changesPage(w *reply, r *http.Request, number string) error {
	version, err := parseNumber(number)
	if err != nil {
		return err
	}
	root, release, err := s.versions.acquire(version)
	if err != nil {
		return err
	}
	defer release()
	data := pages.ChangesData{Frame: pageFrame(s.board, "Version "+number, "../"), Root: root}
	if earlier := s.store.VersionsBefore(version, 1); len(earlier) > 0 {
		if base, release, err := s.store.AcquireWhole(earlier[0].Version); err == nil {
			defer release()
			data.Base = base
		}
	}
	return s.render(w, r, "changes.html", func() (any, error) {
		if data.Base.Version == 0 && !root.Parent.IsZero() {
			return data, nil
		}
		pathBytes := 0
		for change, err := range manifest.Diff(r.Context(), s.store.Nodes(), data.Base.Tree, root.Tree) {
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

// robots keeps crawlers out, since their reads would extend every version's retention.
func robots(w *reply, r *http.Request, _ string) error {
	// wget -r is a documented way to copy a folder. It would obey the file, and
	// save it among those that it copies.
	if strings.HasPrefix(r.UserAgent(), "Wget") {
		return refusal{http.StatusNotFound, "wget may read everything"}
	}
	return w.send(plainText, []byte("User-agent: *\nAllow: /$\nDisallow: /\n"))
}
