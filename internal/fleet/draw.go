package fleet

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/trust"
)

// Draw picks up to n mirrors' URLs for someone whom the plan doesn't place: a
// client, or a mirror with no key. Each has a chance in proportion to its
// uplink, and those that were keeping up come before the others. exp gives
// exponentially distributed numbers.
func Draw(mirrors []trust.Mirror, n int, exp func() float64) (urls []string) {
	const unmeasured = 10e6 / 8
	type lot struct {
		url    string
		stale  int
		finish float64
	}
	lots := make([]lot, len(mirrors))
	for i, m := range mirrors {
		lots[i] = lot{m.URL, rank(!m.Fresh), exp() / cmp.Or(float64(m.Uplink), unmeasured)}
	}
	slices.SortFunc(lots, func(a, b lot) int { return cmp.Or(a.stale-b.stale, cmp.Compare(a.finish, b.finish)) })
	for _, l := range lots[:min(len(lots), n)] {
		urls = append(urls, l.url)
	}
	return urls
}
