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
	// soon is when a mirror that waits for its turn asks again.
	soon = 1500 * time.Millisecond
	// longTransfer is how many bytes a mirror must lack to be left alone until it has them.
	longTransfer = 200e6
	// deepest is the depth of a mirror whose reported parents lead nowhere, or in a cycle.
	deepest = 256
)

// advise tells a mirror that has just reported where to fetch from.
func (r *Register) advise(m *member, now time.Time) Advice {
	advice := Advice{Told: m.told, Next: checkInEvery}
	if m.waiting = m.dueForProbe(); m.waiting {
		advice.Next = soon
		if urls := r.references(m, now); len(urls) > 0 {
			advice.Probe, advice.ProbeToo = urls[0], urls[1:]
			m.waiting, m.busy, m.probed = false, true, now
		}
	}
	// Whatever changed the link may have changed the distances too.
	if _, complete := r.positionOf(m); m.Reference && !m.copying && (advice.Probe != "" || !complete && r.Settled(now)) {
		advice.Landmarks = r.landmarks
	}
	// A new leader has heard from few mirrors, and a plan for those alone would
	// tear up a tree that works.
	if r.undisturbed(m, now) || !r.Settled(now) && m.Parent != "" && r.inherited && !r.isBelow(r.parentOf(m), m) {
		return advice
	}
	if now.Sub(r.planned) > replanEvery {
		r.replan(now)
	}
	if r.catchingUp(m) {
		if m.Parent == "" {
			advice.Next = soon // by then it knows how much it lacks
		}
		if advice.Sources = r.steer(m, now); now.Sub(r.steered) < checkInEvery {
			advice.Next = min(advice.Next, checkInUnsure)
		}
		return advice
	}
	s := r.plan.seats[m.name]
	if s == nil {
		s = r.seatFor(m, now)
		r.plan.place(s)
		r.plan.pickBackups(s)
	}
	if now.Sub(r.reshaped) < checkInEvery {
		advice.Next = min(advice.Next, checkInUnsure)
	}
	// Mirrors hear of a new plan one by one. One whose new parent is still below
	// it can't move there yet, or each would wait for the other's bytes.
	if s.parent != nil && r.isBelow(r.members[s.parent.name], m) {
		if advice.Next = soon; r.isFed(m, now) {
			return advice
		}
		s = r.stopgap(s, m)
	}
	sources, names := r.plan.sources(s, r.origins), s.sourceNames()
	stays := len(sources) == 0 || sources[0] == m.Parent
	if stays && m.copying && len(m.given) >= len(names) && r.givenWork(m, now) {
		return advice // a long transfer draws on the backups too
	}
	if !stays {
		m.Parent, m.paced = sources[0], time.Time{}
	}
	m.given, m.rate = names, units.Rate(r.plan.demand(s))
	advice.Sources, advice.Rate = sources, m.rate
	return advice
}

// stopgap returns a seat like s whose parent is not now below m.
func (r *Register) stopgap(s *seat, m *member) *seat {
	other := *s
	other.shuns = func(url string) bool {
		return s.shuns(url) || slices.ContainsFunc(r.claimants[url], func(c *member) bool { return r.isBelow(c, m) })
	}
	other.parent = r.plan.bestParent(&other)
	return &other
}

// isFed reports whether m's parent works, and leads to the origin.
func (r *Register) isFed(m *member, now time.Time) bool {
	return slices.Contains(r.origins, m.Parent) || r.canFeed(r.parentOf(m), m, now) && r.reportedDepth(m) < deepest
}

// givenWork reports whether all the relays in m's last advice can still feed it.
func (r *Register) givenWork(m *member, now time.Time) bool {
	return !slices.ContainsFunc(m.given, func(name string) bool { return !r.canFeed(r.members[name], m, now) })
}

func (r *Register) canFeed(relay, m *member, now time.Time) bool {
	return relay != nil && relay.alive(now) && relay.relays(now) && !m.shunning(relay)
}

// undisturbed reports whether m should keep its parent whatever the plan says.
// In a long transfer it is just behind that parent, and a new one may be far
// behind it. One that is catching up is moved only with that in view.
func (r *Register) undisturbed(m *member, now time.Time) bool {
	feeder := cmp.Or(r.parentOf(m), m) // under the origin, its own state counts
	return m.copying && !r.behind(m) && !r.behind(feeder) && r.isFed(m, now)
}

// standing is everything about a mirror that a plan depends on.
type standing struct {
	url      string
	link     Link
	position position
	relay    bool
	behind   bool
	shunned  int
}

func (r *Register) standingOf(m *member, now time.Time) standing {
	position, _ := r.positionOf(m)
	return standing{m.URL, r.linkOf(m), position, m.relays(now), r.behind(m), len(m.shuns)}
}

// linkOf is what the plan takes m's link to be.
func (r *Register) linkOf(m *member) Link {
	link := Link{cmp.Or(m.Link.Down, assumedLink.Down), cmp.Or(m.uplink(), r.assumedUplink)}
	if m.outdated {
		return Link{min(link.Down, assumedLink.Down), min(link.Up, r.assumedUplink)}
	}
	return link
}

// replan makes a new plan if anything that the last one depends on has changed.
func (r *Register) replan(now time.Time) {
	r.planned = now
	r.age(now)
	r.auditRelays(now)
	r.noteUpheaval(now)
	r.assumedUplink, r.landmarks = r.guessUplink(), r.chooseLandmarks(now)
	changes, relayChanges, alive := 0, 0, 0
	for _, m := range r.members {
		var current standing
		if m.alive(now) && !r.catchingUp(m) {
			current = r.standingOf(m, now)
			alive++
		}
		if current != m.planned {
			changes, relayChanges = changes+1, relayChanges+rank(current.relay || m.planned.relay)
			m.planned = current
		}
	}
	if changes == 0 && alive == len(r.plan.seats) {
		return
	}
	// Slow leaves fall behind and catch up all the time, which moves nobody else.
	if relayChanges > alive/50 {
		r.reshaped = now
	}
	seats := make([]*seat, 0, alive)
	for _, m := range r.members {
		if m.alive(now) && !r.catchingUp(m) {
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
		if m.Relay && m.Link.Up > 0 && !m.outdated {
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
		name: m.name, url: m.URL, down: float64(st.link.Down), position: st.position, behind: st.behind,
		shuns: func(url string) bool { return url == m.URL || !m.shuns[url].IsZero() },
	}
	if st.relay {
		s.budget = relayShare * float64(st.link.Up)
	}
	if old := r.plan.seats[m.name]; old != nil {
		if s.oldDepth = old.depth; old.parent != nil {
			s.oldParent = old.parent.name
		}
		return s
	}
	if s.oldDepth = r.reportedDepth(m); r.parentOf(m) != nil {
		s.oldParent = r.parentOf(m).name
	}
	return s
}

// isBelow reports whether m's bytes now come by way of ancestor.
func (r *Register) isBelow(m, ancestor *member) bool {
	for depth := 0; m != nil && m != ancestor && depth < deepest; depth++ {
		m = r.parentOf(m)
	}
	return m == ancestor
}

// reportedDepth follows the parents that mirrors report, up to the origin.
func (r *Register) reportedDepth(m *member) int {
	for depth := 1; m != nil && depth < deepest; depth, m = depth+1, r.parentOf(m) {
		if slices.Contains(r.origins, m.Parent) {
			return depth
		}
	}
	return deepest
}
