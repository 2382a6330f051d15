package fleet

import (
	"cmp"
	"maps"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// A mirror measures its link against a server that nobody else is measuring
	// against: the origin, or a relay already found to be at least this fast.
	referenceRate units.Rate = 300e6 / 8
	// The whole fleet runs fewestProbes measurements at once, or one for every
	// mirrorsPerProbe if that is more.
	fewestProbes    = 16
	mirrorsPerProbe = 32
	// probeLease is how long a server stays booked if the mirror never reports back.
	probeLease = 15 * time.Second
	// probeRetry is how soon a mirror that wants to measure asks again.
	probeRetry = 2 * time.Second
)

type booking struct {
	mirror string
	until  time.Time
}

// idler reports whether a measurement against a would disturb fewer mirrors
// than one against b.
func (r *Register) idler(a, b *member) bool {
	depth := func(m *member) int {
		if s := r.plan.seats[m.name]; s != nil {
			return s.depth
		}
		return 0
	}
	return cmp.Or(depth(b)-depth(a), a.lent.Compare(b.lent)) < 0
}

// bookProbe ends m's last booking and, if it asks, books a free server for it.
func (r *Register) bookProbe(m *member, now time.Time) string {
	maps.DeleteFunc(r.probes, func(_ string, b booking) bool { return b.mirror == m.name || now.After(b.until) })
	if !m.Measure || len(r.probes) >= max(fewestProbes, len(r.members)/mirrorsPerProbe) {
		return ""
	}
	var best *member
	relayWaits := false
	for _, other := range r.members {
		if !other.Relay || other.URL == "" || !other.alive(now) {
			continue
		}
		relayWaits = relayWaits || other.Measure
		if other.Measure || min(other.Link.Up, other.Link.Down) < referenceRate || other.suspended(now) {
			continue
		}
		if _, booked := r.probes[other.URL]; !booked && m.shuns[other.URL].IsZero() && (best == nil || r.idler(other, best)) {
			best = other
		}
	}
	var url string
	switch {
	case best != nil:
		url, best.lent = best.URL, now
	// Relays go first at the origin, since each may become a reference itself.
	case len(r.origins) > 0 && r.probes[r.origins[0]] == booking{} && (m.Relay || !relayWaits):
		url = r.origins[0]
	default:
		return ""
	}
	r.probes[url] = booking{m.name, now.Add(probeLease)}
	return url
}
