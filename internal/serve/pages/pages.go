// Package pages writes the HTML that a server shows to people. It has no socket and no store.
package pages

import (
	"bytes"
	"embed"
	"html/template"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

//go:embed templates
var templateFiles embed.FS

// templates are parsed on first use, which most processes never make.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"bytes":   humanize.Bytes,
		"count":   func(n uint64) string { return humanize.Comma(int64(n)) },
		"plural":  func(n int, noun string) string { return english.Plural(n, noun, "") },
		"percent": Percent,
		"span":    Span,
		"seconds": func(s float64) string { return Span(time.Duration(s * float64(time.Second))) },
		"rate":    func(perSecond float64) units.Rate { return units.Rate(perSecond) },
		"since":   time.Since,
		"stamp":   func(unix int64) time.Time { return time.Unix(unix, 0).UTC() },
		"sum":     func(a, b uint64) uint64 { return a + b },
		"visible": Visible,
		"escape":  EscapePath,
	}).ParseFS(templateFiles, "templates/*"))
})

// Render fills in the template of that name.
func Render(name string, data any) ([]byte, error) {
	var page bytes.Buffer
	err := templates().ExecuteTemplate(&page, name, data)
	return page.Bytes(), err
}

// Frame is what every page's header needs.
type Frame struct {
	Site, Title string
	// Home leads to the status page. Links are relative, to work under any prefix.
	Home string
	// OnlyTree says that Home leads to the tree instead, and that the other pages don't exist.
	OnlyTree bool
}

// HomeData is what the status page shows.
type HomeData struct {
	Frame
	wire.Status
	Sponsor  string
	Contact  string
	Root     trust.SignedRoot
	Rate     units.Rate
	Limit    units.Rate
	BaseURL  string
	Versions []trust.SignedRoot
	Fleet    *FleetSummary
}

// Ailing says that an operator should look.
func (d HomeData) Ailing() bool {
	memberDown := slices.ContainsFunc(d.Members, func(m wire.Member) bool { return !m.Healthy })
	return len(d.Problems) > 0 || d.Damaged > 0 || memberDown
}

// ErrorData is what a browser shows for a request that failed.
type ErrorData struct {
	Frame
	Status int
	Reason string
	WaysOn []Link
}

// ChangesData is what a version's page shows.
type ChangesData struct {
	Frame
	Root trust.SignedRoot
	// Base is the version before Root that this server holds. It is zero if
	// there is none, and earlier than Root's parent if the server skipped that.
	Base    trust.SignedRoot
	Changes []ChangeRow
	More    bool
}

// Skipped says that the changes are those of several versions.
func (d ChangesData) Skipped() bool { return d.Base.ID() != d.Root.Parent }

// ChangeRow is one changed path.
type ChangeRow struct {
	Verb string
	manifest.Item
	Version uint64 // one that has the path
}
