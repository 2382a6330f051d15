package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// replanEvery bounds the work of planning when the fleet keeps changing.
	replanEvery = time.Second
	// longTransfer is how many bytes a mirror must still lack to be left alone.
	longTransfer = 200e6
	// deepest is the depth of a mirror whose reported parents lead nowhere, or in a cycle.
	deepest = 32
)

// advise tells a mirror that has just reported where to fetch from.
func (r *Register) advise(m *member, now time.Time) Advice {
	// A mirror in a long transfer is just behind its parent. A new parent may be
	// far behind it, and it would turn to the origin; so it is neither moved nor
	// measured until it has nearly finished, or its parent fails.
	undisturbed := m.Left > longTransfer && r.hasSoundParent(m, now)
	m.Measure = m.Measure && !undisturbed
	advice := Advice{Told: m.told, Next: checkInEvery, Probe: r.bookProbe(m, now)}
	if m.Measure {
		advice.Next = probeRetry
	}
	// A new leader has heard from few mirrors, and a plan for those alone would
	// tear up a tree that works.
	if undisturbed || !r.Settled(now) && m.Parent != "" && r.inherited {
		return advice
	}
	if now.Sub(r.planned) > replanEvery {
		r.replan(now)
	}
	s := r.plan.seats[m.name]
	if s == nil {
		s = r.seatFor(m, now)
		r.plan.place(s)
		r.plan.pickBackups(s)
	}
	advice.Sources, advice.Rate = r.plan.sources(s, r.origins), units.Rate(r.plan.demand(s))
	if now.Sub(r.reshaped) < checkInEvery {
		advice.Next = min(advice.Next, checkInEvery/3)
	}
	return advice
}

func (r *Register) hasSoundParent(m *member, now time.Time) bool {
	parent := r.byURL[m.Parent]
	if parent == nil {
		return slices.Contains(r.origins, m.Parent)
	}
	return parent.alive(now) && r.standingOf(parent, now).relay && m.shuns[m.Parent].IsZero() && r.reportedDepth(m) < deepest
}

// standing is everything about a mirror that a plan depends on.
type standing struct {
	url     string
	link    Link
	relay   bool
	behind  bool
	shunned int
}

func (r *Register) standingOf(m *member, now time.Time) standing {
	link := Link{cmp.Or(m.Link.Down, assumedLink.Down), cmp.Or(m.Link.Up, r.assumedUplink)}
	relay := m.Relay && m.URL != "" && !m.Stopped && !m.suspended(now)
	return standing{m.URL, link, relay, r.behind(m), len(m.shuns)}
}

// replan makes a new plan if anything that the last one depends on has changed.
func (r *Register) replan(now time.Time) {
	r.planned = now
	r.age(now)
	r.assumedUplink = r.guessUplink()
	changes, alive := 0, 0
	for _, m := range r.members {
		var current standing
		if m.alive(now) {
			current = r.standingOf(m, now)
			alive++
		}
		if current != m.planned {
			m.planned = current
			changes++
		}
	}
	if changes == 0 && alive == len(r.plan.seats) {
		return
	}
	if changes > alive/50 {
		r.reshaped = now
	}
	seats := make([]*seat, 0, alive)
	for _, m := range r.members {
		if m.alive(now) {
			seats = append(seats, r.seatFor(m, now))
		}
	}
	r.plan = newPlan(seats)
}

// guessUplink is what to expect of an unmeasured relay: no more than is typical
// of the others, since a relay given too many children holds them all up.
func (r *Register) guessUplink() units.Rate {
	var uplinks []units.Rate
	for _, m := range r.members {
		if m.Relay && m.Link.Up > 0 {
			uplinks = append(uplinks, m.Link.Up)
		}
	}
	if len(uplinks) < originFanOut {
		return assumedLink.Up
	}
	slices.Sort(uplinks)
	return min(uplinks[len(uplinks)/2], assumedLink.Up)
}

func (r *Register) seatFor(m *member, now time.Time) *seat {
	st := r.standingOf(m, now)
	s := &seat{
		name: m.name, url: m.URL, down: float64(st.link.Down), behind: st.behind,
		shuns:     func(url string) bool { return url == m.URL || !m.shuns[url].IsZero() },
		oldParent: m.Parent,
	}
	if st.relay {
		s.budget = relayShare * float64(st.link.Up)
	}
	if old := r.plan.seats[m.name]; old != nil {
		if s.oldDepth = old.depth; old.parent != nil {
			s.oldParent = old.parent.url
		}
	} else {
		s.oldDepth = r.reportedDepth(m)
	}
	return s
}

// reportedDepth follows the parents that mirrors report, up to the origin.
func (r *Register) reportedDepth(m *member) int {
	for depth := 1; m != nil && depth < deepest; depth, m = depth+1, r.byURL[m.Parent] {
		if slices.Contains(r.origins, m.Parent) {
			return depth
		}
	}
	return deepest
}
