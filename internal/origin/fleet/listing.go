package fleet

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// tellingBytes is how much a mirror must have received for its report to say
	// anything of its sources' rates.
	tellingBytes = 1 << 20
	// witnesses is how many mirrors it takes to vouch for the typical rate. So
	// fewer can't raise a weight at all, however they lie.
	witnesses = 4
)

// Mirrors lists, by name, the mirrors to offer to clients. previous is the list
// that they have now.
func (r *Register) Mirrors(previous []trust.Mirror, now time.Time) []trust.Mirror {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(now)
	weights := r.weights(now)
	var list []trust.Mirror
	for _, m := range r.sorted {
		if m.listed(now) {
			list = append(list, trust.Mirror{Name: m.name, URL: m.URL, Uplink: weights[m], Relay: m.Relay, Fresh: r.fresh(m)})
		}
	}

	// A new register has yet to hear from most mirrors, and one that can list none
	// is more likely cut off itself. Either way clients keep what they have.
	cutOff := len(list) == 0
	for _, old := range previous {
		m := r.members[old.Name]
		if r.tooOld[old.Name] || r.unlisted[old.Name] || r.caches[old.Name] != nil {
			continue
		}
		if m != nil && (m.listed(now) || m.URL != old.URL || m.checks.harmful || m.Spent) {
			continue
		}
		undecided := !r.settled(now) && (m == nil || (m.whyUnlisted() == "" && !m.Leaving))
		if undecided || cutOff {
			old.Fresh = old.Fresh && undecided && (m == nil || r.fresh(m))
			list = append(list, old)
		}
	}

	// A URL is listed once, however many keys claim it.
	slices.SortStableFunc(list, func(a, b trust.Mirror) int {
		return cmp.Or(strings.Compare(a.URL, b.URL), cmp.Compare(merit(b), merit(a)))
	})
	list = slices.CompactFunc(list, func(a, b trust.Mirror) bool { return a.URL == b.URL })
	slices.SortFunc(list, func(a, b trust.Mirror) int { return strings.Compare(a.Name, b.Name) })
	return list
}

// merit ranks the entries for one URL, so that nobody can spoil another's by claiming it.
func merit(m trust.Mirror) units.Rate {
	if m.Fresh {
		return m.Uplink + maxRate
	}
	return m.Uplink
}

func (r *Register) fresh(m *member) bool {
	return !m.Stopped && !m.Withheld && m.Version >= max(1, r.due)
}

// weights returns the listed mirrors' shares of the clients, as rates. A mirror's
// word can lower its weight. To weigh more than the typical mirror, it must have
// been seen to send faster by the mirrors that follow it.
func (r *Register) weights(now time.Time) map[*member]units.Rate {
	typical := r.typicalRate(now)
	seen := r.served(now, typical/witnesses)
	weights := map[*member]units.Rate{}
	for _, m := range r.sorted {
		weights[m] = m.weight(typical, seen[m])
	}
	return weights
}

// typicalRate is the median of what the listed mirrors claim.
func (r *Register) typicalRate(now time.Time) units.Rate {
	var claims []units.Rate
	for _, m := range r.sorted {
		if m.listed(now) {
			claims = append(claims, cmp.Or(m.claimed, unmeasuredRate))
		}
	}
	if len(claims) == 0 {
		return unmeasuredRate
	}
	slices.Sort(claims)
	return claims[(len(claims)-1)/2]
}

// served returns the rate at which each relay has been seen to send. No one
// witness adds more than most.
func (r *Register) served(now time.Time, most units.Rate) map[*member]units.Rate {
	served := map[*member]units.Rate{}
	for _, witness := range r.sorted {
		if witness.alive(now) {
			for source, rate := range witness.sourceRates {
				served[source] += min(rate, most)
			}
		}
	}
	return served
}

// recordSources divides the rate at which m last received among its sources. All
// mirrors fetch a version at the same time, so these add up to what a source sent at.
func (r *Register) recordSources(m *member, report Report) {
	var total float64
	for _, bytes := range report.Received {
		total += float64(bytes)
	}
	if total < tellingBytes {
		return
	}
	m.sourceRates = map[*member]units.Rate{}
	for url, bytes := range report.Received {
		relay := r.planner.byURL[url]
		if relay == nil || url == report.URL {
			continue
		}
		if source := r.members[relay.name]; source != nil {
			m.sourceRates[source] = units.Rate(float64(report.Link.Down) * float64(bytes) / total)
		}
	}
}
