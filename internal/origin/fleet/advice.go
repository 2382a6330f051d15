package fleet

import "time"

const (
	// A mirror reports every checkInEvery. In a large fleet it does so less often, down to every
	// longestInterval, so that regular check-ins come no more often than every checkInGap.
	checkInEvery    = 10 * time.Second
	longestInterval = 30 * time.Second
	checkInGap      = 5 * time.Millisecond
	// topCheckInEvery is for the holders and those that follow them, so that a death there is soon mended.
	topCheckInEvery = 3 * time.Second
	// checkInSoon is for a mirror whose advice is about to change.
	checkInSoon = time.Second
	// lateAfter is how overdue a relay's check-in may be before it is no longer used.
	lateAfter = 6 * time.Second
)

// intervalFor is how often the mirrors of a fleet of that size report.
func intervalFor(mirrors int) time.Duration {
	return min(max(checkInEvery, time.Duration(mirrors)*checkInGap), longestInterval)
}

// roundFor is ample time for every mirror of a fleet of that size to report.
func roundFor(mirrors int) time.Duration { return intervalFor(mirrors) * 3 / 2 }

// size counts the mirrors, heard or not.
func (r *Register) size() int { return len(r.sorted) + len(r.unheard) }

// advise answers a mirror that has just reported.
func (r *Register) advise(m *member, report Report, now time.Time) Advice {
	if r.settled(now) {
		report.Sources = nil // or a mirror could choose which relays to speak of
	}
	n := r.planner.record(m.name, report, now)
	r.noteUsable(m)
	if r.planner.due(now) {
		r.age(now)
		r.planner.arrange(r.due, roundFor(r.size()), now)
	}
	if m.Relay && !m.barred && !n.relay && (m.awaitsCheck() || n.unplaced()) {
		r.relayDue = now.Add(checkInSoon)
	}

	advice := Advice{Told: m.told, Unlisted: m.whyUnlisted(), Next: intervalFor(r.size())}
	if r.planner.frozen && n.told != (Place{}) && report.Version > 0 {
		n.overdueAt = now.Add(advice.Next + lateAfter)
		return advice
	}
	spares := r.planner.sparesFor(n)
	if SumOf(spares) != report.SparesSum {
		advice.Spares = spares
	}
	final := true
	if n.plans {
		advice.Plan, final = r.planFor(n, spares, now)
		advice.Forming = !final && r.size() > 1
	}
	if advice.Plan != nil && advice.Plan.Sum() == report.PlanSum {
		advice.Plan = nil
	}
	moreSparesDue := now.Before(r.relayDue) && len(spares) < spareCount
	mayMove := n.ready(firstFedLevel+1) && now.Sub(r.planner.regionOf(n).changed) < topCheckInEvery
	switch {
	case !final, mayMove, moreSparesDue, m.awaitsCheck():
		advice.Next = checkInSoon
	case n.ready(firstFedLevel), n.troubled:
		advice.Next = topCheckInEvery
	}
	n.overdueAt = now.Add(advice.Next + lateAfter)
	return advice
}

// planFor is [planner.plan], but makes a plan of the spares if no relay follows plans.
func (r *Register) planFor(n *node, spares []string, now time.Time) (plan *Plan, final bool) {
	plan, final = r.planner.plan(n, r.settled(now) || !r.inherited, now)
	if plan != nil || !final {
		return plan, final
	}
	if now.Before(r.relayDue) {
		return nil, false
	}
	n.told = Place{}
	n.follow(nil)
	return new(DrawnPlan(n.url, spares[:min(len(spares), feedersEach)])), true
}

// noteUsable tells the planner whether others can fetch from m. A relay that the
// last leader used stays in use while this one checks it.
func (r *Register) noteUsable(m *member) {
	if m.cache {
		return
	}
	n := r.planner.nodes[m.name]
	inherited := n.relay && m.awaitsCheck() && !m.checks.harmful
	r.planner.setRelay(n, m.relays() && (m.checks.passed != nil || inherited))
}
