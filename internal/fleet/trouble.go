package fleet

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// grudge is how long a mirror is kept away from a source that failed it.
	grudge = 2 * time.Minute
	// maxGrudges bounds what one mirror's complaints can cost the others.
	maxGrudges = 6
	// A relay is suspended when this many mirrors complain of it. It takes more
	// if it has a complaint of its own, since a stall passes down the tree.
	suspendAt        = 3
	suspendExcusedAt = 8
	// ceilingLasts is how long a relay's uplink is taken to be what its children got.
	ceilingLasts = 10 * time.Minute
)

// named returns the mirrors that m may mean by url. Anyone can claim any URL, so
// it means the one that the plan gave it there, and failing that every claimant.
func (r *Register) named(m *member, url string) []*member {
	claimants := r.claimants[url]
	if i := slices.IndexFunc(claimants, func(c *member) bool { return slices.Contains(m.given, c.name) }); i >= 0 {
		return claimants[i : i+1]
	}
	return claimants
}

// parentOf returns the mirror that m says it fetches from, or nil.
func (r *Register) parentOf(m *member) *member {
	if named := r.named(m, m.Parent); len(named) > 0 {
		return named[0]
	}
	return nil
}

// complain records the sources that have failed m. One mirror's word only moves
// that mirror elsewhere; it takes several to suspend a relay.
func (r *Register) complain(m *member, now time.Time) {
	for _, url := range m.Trouble {
		for _, accused := range r.named(m, url) {
			if accused != m && len(m.shuns) < maxGrudges {
				accused.accusers[m.name] = now
			}
		}
		if r.claimants[url] != nil && len(m.shuns) < maxGrudges {
			m.shuns[url] = now
		}
	}
	if len(m.Trouble) > 0 {
		m.troubled = now
	}
	m.Trouble = nil
}

func (m *member) shunning(other *member) bool { return !m.shuns[other.URL].IsZero() }

func (m *member) suspended(now time.Time) bool {
	if now.Sub(m.troubled) < grudge {
		return len(m.accusers) >= suspendExcusedAt
	}
	return len(m.accusers) >= suspendAt
}

// forgive drops the complaints by and about m that are old.
func (m *member) forgive(now time.Time) {
	old := func(_ string, made time.Time) bool { return now.Sub(made) > grudge }
	maps.DeleteFunc(m.shuns, old)
	maps.DeleteFunc(m.accusers, old)
	if now.Sub(m.audited) > ceilingLasts {
		m.ceiling = 0
	}
}

// audit is the evidence that a relay can't send what it says that it can.
type audit struct {
	surprise int
	tallied  time.Time  // its children's paces count from then on
	audited  time.Time  // when it was last found wanting
	ceiling  units.Rate // what it then sent, if measuring again had not helped
}

// tally adds up what one relay's children have reported.
type tally struct {
	planned  units.Rate // for all of them
	reported units.Rate // the part of that for those with a new pace
	expected units.Rate // what those could have had, given the relay's own pace
	got      units.Rate
}

// auditRelays has a relay measure its link again if its children get less than
// it does itself. If that goes on, their word replaces its own for a time.
func (r *Register) auditRelays(now time.Time) {
	tallies := map[*member]tally{}
	for _, m := range r.members {
		relay := r.parentOf(m)
		// A slow child is held to its own downlink, which is known only roughly.
		// One in a long transfer draws on its backups too.
		if relay == nil || !m.alive(now) || m.copying || float64(m.rate) < r.plan.stream/2 {
			continue
		}
		t := tallies[relay]
		t.planned += m.rate
		if m.paced.After(relay.tallied) {
			expected := min(m.rate, relay.pace, ampleRate)
			t.reported, t.expected, t.got = t.reported+m.rate, t.expected+expected, t.got+min(m.pace, expected)
		}
		tallies[relay] = t
	}
	for relay, t := range tallies {
		if t.reported <= t.planned*2/3 || !relay.paced.After(relay.tallied) || t.expected == 0 {
			continue
		}
		if relay.tallied = now; now.Sub(r.reshaped) < checkInEvery {
			continue // moves and probes are the likelier cause
		}
		share := float64(t.got) / float64(t.expected)
		surprise := shortfall(units.Rate(share*float64(ampleRate)), ampleRate)
		if relay.surprise += surprise; surprise == 0 {
			relay.surprise = 0
		}
		if relay.surprise < doubtAt {
			continue
		}
		if now.Sub(relay.audited) < grudge {
			relay.ceiling = max(1, units.Rate(float64(t.got)*float64(t.planned)/float64(t.reported)))
		} else {
			relay.waiting = true
		}
		relay.surprise, relay.audited = 0, now
	}
}
