package fleet

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/trust"
)

const (
	// References is how many servers a mirror measures its link against, all at
	// once. Between them they outdo it, even if their own figures are wrong.
	References = 8
	// One mirror in mirrorsPerProbe may be measuring at a time.
	mirrorsPerProbe = 4
	// probeLease is how long a mirror counts as measuring if it never reports back.
	probeLease = 20 * time.Second
	// probeRetry is how soon a mirror that waits to measure asks again.
	probeRetry = 2 * time.Second
)

func (m *member) probing(now time.Time) bool { return now.Sub(m.probed) < probeLease }

// references returns the servers that m should measure its link against, or
// nothing if it must wait. Relays go first, since the plan depends on them most.
func (r *Register) references(m *member, now time.Time) []string {
	room := 1 + len(r.members)/mirrorsPerProbe
	var relays []trust.Mirror
	for _, other := range r.sorted() {
		switch {
		case other == m || !other.alive(now):
		case other.probing(now):
			room--
		case other.waiting && other.Relay && !m.Relay:
			room--
		case other.Reference && other.relays(now) && !other.copying() && !m.shunning(other):
			// A probe near the root of the tree would hold up most mirrors.
			s := r.plan.seats[other.name]
			relays = append(relays, trust.Mirror{URL: other.URL, Uplink: other.Link.Up, Fresh: s == nil || s.depth > 1})
		}
	}
	if room <= 0 {
		return nil
	}
	urls := Draw(relays, References, r.random.ExpFloat64)
	if len(urls) < References && len(r.origins) > 0 {
		urls = slices.Insert(urls, 0, r.origins[0])
	}
	return urls
}
