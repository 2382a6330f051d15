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
	mirrorsPerProbe = 20
	// probeLease is how long a server stays booked if the mirror never reports back.
	probeLease = 30 * time.Second
	// probeRetry is how soon a mirror that wants to measure asks again.
	probeRetry = 2 * time.Second
)

type booking struct {
	mirror string
	until  time.Time
}

// bookProbe ends m's last booking and, if it asks, books a free server for it.
func (r *Register) bookProbe(m *member, now time.Time) string {
	maps.DeleteFunc(r.probes, func(_ string, b booking) bool { return b.mirror == m.name || now.After(b.until) })
	room := max(fewestProbes, len(r.members)/mirrorsPerProbe) - len(r.probes)
	if !m.Measure || room <= 0 {
		return ""
	}
	probing := map[string]bool{}
	for _, b := range r.probes {
		probing[b.mirror] = true
	}
	var best *member
	ahead, free := 0, 0
	for _, other := range r.members {
		if other == m || !other.alive(now) || probing[other.name] {
			continue
		}
		if other.Measure && other.turn() < m.turn() {
			ahead++
		}
		if _, booked := r.probes[other.URL]; !booked && other.canServeProbeFor(m, now) {
			if free++; best == nil || r.idler(other, best) {
				best = other
			}
		}
	}
	var url string
	switch {
	case ahead < min(room, free):
		url, best.lent = best.URL, now
	case ahead == 0 && len(r.origins) > 0 && r.probes[r.origins[0]] == booking{}:
		url = r.origins[0]
	default:
		return ""
	}
	r.probes[url] = booking{m.name, now.Add(probeLease)}
	return url
}

// turn orders those who wait. Unmeasured relays go first: the plan depends on
// them most, and each may become a reference itself.
func (m *member) turn() int { return 2*rank(m.Link.Down > 0) + rank(!m.Relay) }

// canServeProbeFor reports whether m is fast enough to measure another against.
// One that doubts its own figure will do for a first measurement only.
func (m *member) canServeProbeFor(other *member, now time.Time) bool {
	return m.Relay && m.URL != "" && min(m.Link.Up, m.Link.Down) >= referenceRate &&
		(!m.Measure || other.Link.Down == 0) && !m.suspended(now) && other.shuns[m.URL].IsZero()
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
