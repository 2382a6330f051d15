package fleet

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/trust"
)

const (
	// checkInEvery is how often a mirror reports.
	checkInEvery = 10 * time.Second
	// seedCheckInEvery is how often a seed does, so that its death is soon noticed.
	seedCheckInEvery = 3 * time.Second
	// checkInSoon is for a mirror whose advice is about to change.
	checkInSoon = time.Second
	// lateAfter is how overdue a relay's check-in may be before it is no longer used.
	lateAfter = 6 * time.Second
	// silentAfter is when a mirror stops being listed.
	silentAfter = 3 * checkInEvery
	// forgetAfter is when a silent mirror leaves the status page.
	forgetAfter = 7 * 24 * time.Hour
	// behindAfter is how long a mirror has to get a version, and to say so.
	behindAfter = 15 * time.Second
)

// Register is the leader's record of the fleet. It is safe for concurrent use.
type Register struct {
	groupSize int // the most seeds in a group
	started   time.Time
	head      trust.Root // the origin's newest version at that time

	mu      sync.Mutex
	origins []string
	members map[string]*member // by name
	sorted  []*member          // the same, in order of name
	unheard Told               // mirrors known only from an earlier leader
	spreads []*spread          // of the latest versions, oldest first
	due     uint64             // the newest version that every mirror has had time to get

	mesh    mesh
	planner *planner
	// takedownInForce keeps the mirrors that can't comply off the list.
	takedownInForce bool
	// grown is when a relay last appeared, or became usable.
	grown time.Time
	// relayDue is when every relay that has lately appeared should be in use.
	relayDue time.Time
	// inherited says that some mirror had advice from an earlier leader.
	inherited bool
}

// NewRegister starts a register. origins are the origin nodes' public URLs, head
// is the newest version, and told and memory are what the last leader's register had.
func NewRegister(origins []string, head trust.Root, told Told, memory Memory, now time.Time) *Register {
	planner := newPlanner(memory, told, now.Add(checkInEvery+lateAfter), now)
	return &Register{planner: planner, groupSize: maxGroupSize, started: now, head: head, due: head.Version, origins: origins, members: map[string]*member{}, unheard: maps.Clone(told)}
}

// SetOrigins follows a change in the origin's membership.
func (r *Register) SetOrigins(origins []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.origins = origins
}

// CheckIn records a report from the mirror whose granted key has that name.
func (r *Register) CheckIn(name string, report Report, now time.Time) (Advice, error) {
	report, err := report.bounded()
	if err != nil {
		return Advice{}, err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.origins, report.URL) {
		report.URL = ""
	}
	m := r.members[name]
	if m == nil {
		m = r.add(name)
		r.inherited = r.inherited || report.Advised
	}
	wasUsable := m.usable(now)
	if report.Mesh && report.Relay && report.URL != m.URL {
		r.grown = now
	}
	r.recordArrival(m.told, report, now)
	r.recordSources(m, report)
	oldWeight := m.weight
	m.record(report, now)
	m.barred = r.takedownInForce && m.tooOld()
	r.noteUsable(m, wasUsable, now)
	// This answer is the only chance for some time to make m a seed.
	mayBecomeSeed := m.usable(now) && m.weight != oldWeight
	if mayBecomeSeed || now.Sub(r.mesh.arranged) >= arrangeEvery {
		r.arrange(now)
	}
	advice := r.advise(m, now)
	if report.PlanSum != 0 {
		r.addPlan(&advice, m, report, now)
	}
	m.expected = now.Add(advice.Next)
	m.given = advice.Share
	if SumOf(advice.Sources) == report.SourcesSum {
		advice.Sources = nil
	}
	return advice, nil
}

// addPlan completes the advice for a mirror that follows plans.
func (r *Register) addPlan(advice *Advice, m *member, report Report, now time.Time) {
	n := r.planner.record(m.name, report, now)
	r.notePlannable(m, now)
	r.planner.refresh(r.due, now)
	if m.Relay && !n.relay && (m.awaitsCheck() || n.roundTrip == 0) {
		r.relayDue = now.Add(checkInSoon)
	}
	plan, final := r.planner.plan(n, r.Settled(now) || !r.inherited, now)
	if plan == nil && now.Before(r.relayDue) {
		final = false
	}
	if plan == nil && final { // no relay follows plans
		plan = new(DrawnPlan(m.URL, advice.Sources[:min(len(advice.Sources), feedersEach)]))
		n.told = Place{}
		n.follow(nil)
	}
	advice.Forming = !final && len(r.sorted)+len(r.unheard) > 1
	switch {
	case !final:
		advice.Next = checkInSoon
	case n.level <= 2 || len(report.PassedOver) > 0:
		advice.Next = min(advice.Next, seedCheckInEvery)
	}
	n.overdueAt = now.Add(advice.Next + lateAfter)
	if plan != nil && plan.Sum() != report.PlanSum {
		advice.Plan = plan
	}
}

// notePlannable tells the planner whether others can fetch from m. A relay that the
// last leader used stays in use while this one checks it.
func (r *Register) notePlannable(m *member, now time.Time) {
	if n := r.planner.nodes[m.name]; n != nil {
		inherited := n.relay && m.awaitsCheck() && !m.checks.harmful && m.Relay && !m.Stopped && !m.Leaving
		r.planner.setRelay(n, m.usable(now) || inherited)
	}
}

// noteUsable has the mesh arranged again if m has joined or left it.
func (r *Register) noteUsable(m *member, was bool, now time.Time) {
	if m.usable(now) == was {
		return
	}
	r.mesh.arranged = time.Time{}
	if !was {
		r.grown = now
	}
}

func (r *Register) add(name string) *member {
	m := newMember(name)
	m.told = r.unheard[name]
	delete(r.unheard, name)
	r.members[name] = m
	at, _ := slices.BinarySearchFunc(r.sorted, name, func(m *member, name string) int { return strings.Compare(m.name, name) })
	r.sorted = slices.Insert(r.sorted, at, m)
	return m
}

// advise answers a mirror that has just reported.
func (r *Register) advise(m *member, now time.Time) Advice {
	advice := Advice{Told: m.told, Unlisted: m.whyUnlisted(), Next: checkInEvery}
	if r.listening(now) {
		advice.Share = m.Share
		if !m.Advised {
			advice.Sources = r.sourcesFor(m)
		}
		if m.Mesh && m.Relay && r.seedsHeard() < seedGroups {
			advice.Next = checkInSoon // it may be needed
		}
		return advice
	}
	advice.Sources = r.sourcesFor(m)
	if m.usable(now) {
		advice.Share = r.mesh.regionOf(m).shareFor(m, now)
	} else if m.awaitsCheck() {
		advice.Share = m.Share
	}
	// In a fleet that is starting, the first to check in knew of few others.
	starting := m.Mesh && now.Sub(r.grown) < 2*checkInSoon && (len(advice.Sources) < sourceCount || !m.Advised)
	switch {
	case starting, m.awaitsCheck(), advice.Share != m.Share, advice.Share != m.assigned:
		advice.Next = checkInSoon
	case !advice.Share.Empty():
		advice.Next = seedCheckInEvery
	}
	return advice
}

// listening reports whether the register is new to a fleet that is running. It
// has heard from few mirrors, and advice for those alone would break up a mesh that works.
// There is no such mesh if too few are unheard to make up for the seeds that are missing.
func (r *Register) listening(now time.Time) bool {
	return r.inherited && !r.Settled(now) && r.seedsHeard()+len(r.unheard) >= seedGroups
}

// seedsHeard counts the mirrors that say they have a share.
func (r *Register) seedsHeard() (count int) {
	for _, m := range r.sorted {
		if !m.Share.Empty() {
			count++
		}
	}
	return count
}

// Forget drops a mirror whose key has been revoked.
func (r *Register) Forget(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(func(m *member) bool { return m.name == name })
	delete(r.unheard, name)
	r.planner.forget(name)
	r.mesh.arranged = time.Time{}
}

func (r *Register) drop(gone func(*member) bool) {
	r.sorted = slices.DeleteFunc(r.sorted, func(m *member) bool {
		if gone(m) {
			delete(r.members, m.name)
			r.planner.forget(m.name)
			return true
		}
		return false
	})
}

// Settled reports whether every running mirror has had time to check in.
func (r *Register) Settled(now time.Time) bool { return now.Sub(r.started) > 3*checkInEvery/2 }

// age applies the passing of time.
func (r *Register) age(now time.Time) {
	r.drop(func(m *member) bool { return now.Sub(m.seen) > forgetAfter })
	if now.Sub(r.started) > forgetAfter {
		for name := range r.unheard {
			r.planner.forget(name)
		}
		clear(r.unheard)
	}
	for _, s := range r.spreads {
		if now.Sub(s.published) > behindAfter {
			r.due = max(r.due, s.version)
		}
	}
}
