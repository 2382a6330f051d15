package pages

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"github.com/harborline/slipway/internal/origin/fleet"
)

// SponsorsData is what the page of sponsors shows.
type SponsorsData struct {
	Frame
	Settled bool
	// Countries are in order of name, with the unknown one last.
	Countries []countryRows
	// These count the servers that are shown.
	Sponsors, Mirrors, Caches int
	Sent                      uint64
}

type countryRows struct {
	Code    string
	Servers []fleet.MirrorView
}

// Name is the country's, in English.
func (c countryRows) Name() string {
	if c.Code == "" {
		return "Country not given"
	}
	region, err := language.ParseRegion(c.Code)
	if err != nil {
		return c.Code
	}
	return cmp.Or(display.English.Regions().Name(region), c.Code)
}

// Credit arranges the public servers that have been up in the last [fleet.RecordDays]. The admin's unlisting takes a volunteer's words off the page.
func Credit(frame Frame, view fleet.View) SponsorsData {
	data := SponsorsData{Frame: frame, Settled: view.Settled}
	servers := slices.DeleteFunc(view.Everyone(), func(m fleet.MirrorView) bool {
		return m.URL == "" || m.Unlisted != "" || !m.Alive && m.Uptime == 0
	})
	const last = "\xff"
	slices.SortStableFunc(servers, func(a, b fleet.MirrorView) int {
		return cmp.Or(cmp.Compare(a.Country, b.Country),
			cmp.Compare(cmp.Or(strings.ToLower(a.Sponsor), last), cmp.Or(strings.ToLower(b.Sponsor), last)))
	})
	sponsors := map[string]bool{}
	for i, m := range servers {
		if i == 0 || m.Country != servers[i-1].Country {
			data.Countries = append(data.Countries, countryRows{Code: m.Country})
		}
		rows := &data.Countries[len(data.Countries)-1]
		rows.Servers = append(rows.Servers, m)
		if m.Cache {
			data.Caches++
		} else {
			data.Mirrors++
		}
		if m.Sponsor != "" {
			sponsors[m.Sponsor] = true
		}
		data.Sent += m.Sent
	}
	slices.SortFunc(data.Countries, func(a, b countryRows) int {
		return cmp.Or(cmp.Compare(len(b.Code), len(a.Code)), cmp.Compare(a.Name(), b.Name()))
	})
	data.Sponsors = len(sponsors)
	return data
}
