package serve

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// How many rows each page shows.
const (
	recentVersions  = 8
	versionsPerPage = 100
	changesShown    = 1000
)

//go:embed templates
var templateFiles embed.FS

// templates are parsed on first use, which most processes never make.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"bytes":   humanize.Bytes,
		"count":   func(n uint64) string { return humanize.Comma(int64(n)) },
		"span":    span,
		"seconds": func(s float64) string { return span(time.Duration(s * float64(time.Second))) },
		"rate":    func(perSecond float64) units.Rate { return units.Rate(perSecond) },
		"since":   time.Since,
		"stamp":   func(unix int64) time.Time { return time.Unix(unix, 0).UTC() },
		"sum":     func(a, b uint64) uint64 { return a + b },
		"visible": visible,
		"escape":  escapePath,
	}).ParseFS(templateFiles, "templates/*"))
})

// span writes a length of time to about two figures.
func span(d time.Duration) string {
	d = max(d, 0)
	switch {
	case d < 10*time.Second:
		return humanize.FtoaWithDigits(d.Round(10*time.Millisecond).Seconds(), 2) + " s"
	case d < 100*time.Second:
		return fmt.Sprintf("%.0f s", d.Seconds())
	case d < 100*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	case d < 72*time.Hour:
		return fmt.Sprintf("%.0f h", d.Hours())
	}
	return fmt.Sprintf("%.0f days", d.Hours()/24)
}

// frame is what every page's header needs.
type frame struct {
	Site, Title string
	// Home leads to the status page. Links are relative, to work under any prefix.
	Home string
}

func (s *Server) frame(title, home string) frame {
	return frame{s.Board.Chain().Repository(), title, home}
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
	var page bytes.Buffer
	if err := templates().ExecuteTemplate(&page, name, data); err != nil {
		return err
	}
	asPage(w.Header())
	return s.sendText(w, r, w.Header()["Content-Type"], page.Bytes())
}

type homeData struct {
	frame
	wire.Status
	Root     trust.SignedRoot
	Rate     units.Rate
	Limit    units.Rate
	BaseURL  string
	Versions []trust.SignedRoot
	Fleet    *fleetSummary
}

// Ailing says that an operator should look.
func (d homeData) Ailing() bool {
	memberDown := slices.ContainsFunc(d.Members, func(m wire.Member) bool { return !m.Healthy })
	return len(d.Problems) > 0 || d.Damaged > 0 || memberDown
}

func (s *Server) homePage(w *reply, r *http.Request, _ string) error {
	return s.render(w, r, "home.html", func() (any, error) {
		data := homeData{frame: s.frame("Status", "./"), Limit: s.UploadLimit, BaseURL: s.baseURL(r)}
		data.Rate = units.Rate(s.uplink.lastRate.Load())
		data.Status, data.Root = s.status(r.Context())
		data.Versions = newestFirst(s.Store.Versions(), recentVersions)
		if s.Fleet != nil {
			data.Fleet = summarize(s.fleetView())
		}
		return data, nil
	})
}

func newestFirst(versions []trust.SignedRoot, n int) []trust.SignedRoot {
	last := slices.Clone(versions[max(0, len(versions)-n):])
	slices.Reverse(last)
	return last
}

// versionsBefore returns the retained versions below a number, oldest first.
func (s *Server) versionsBefore(version uint64) []trust.SignedRoot {
	all := s.Store.Versions()
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Version >= version })]
}

func (s *Server) versionsPage(w *reply, r *http.Request, _ string) error {
	before, err := wire.ParseNumber(r.URL.Query(), "before")
	if err != nil {
		return badRequest(err)
	}
	return s.render(w, r, "versions.html", func() (any, error) {
		data := struct {
			frame
			Versions []trust.SignedRoot
			Older    uint64 // the next page's "before", if there is one
		}{frame: s.frame("Versions", "./")}
		versions := s.Store.Versions()
		if before > 0 {
			versions = s.versionsBefore(before)
		}
		data.Versions = newestFirst(versions, versionsPerPage)
		if len(versions) > versionsPerPage {
			data.Older = data.Versions[versionsPerPage-1].Version
		}
		return data, nil
	})
}

type changesData struct {
	frame
	Root trust.SignedRoot
	// Base is the version before Root that this server holds. It is zero if
	// there is none, and earlier than Root's parent if the server skipped that.
	Base    trust.SignedRoot
	Changes []changeRow
	More    bool
}

// Skipped says that the changes are those of several versions.
func (d changesData) Skipped() bool { return d.Base.ID() != d.Root.Parent }

type changeRow struct {
	Verb string
	manifest.Item
	Version uint64 // one that has the path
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
	data := changesData{frame: s.frame("Version "+number, "../"), Root: root}
	if earlier := s.versionsBefore(version); len(earlier) > 0 {
		if base, release, err := s.Store.AcquireWhole(earlier[len(earlier)-1].Version); err == nil {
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
			row := changeRow{"changed", manifest.Item{Path: change.Path, Entry: change.New}, version}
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
