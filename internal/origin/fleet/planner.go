package fleet

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// arrangeEvery is how long an arrangement is used while no relay comes or goes.
	arrangeEvery = 500 * time.Millisecond
	// arrangeTimeEach, times the number of relays, is the least time between two
	// arrangements. It keeps them to a few percent of a core.
	arrangeTimeEach = 20 * time.Microsecond
	// formingTime is how long after it last gained a holder a region may still be gathering them.
	formingTime = 700 * time.Millisecond
)

// The planner decides who feeds whom. See docs/internals/register.md, and journal/who-feeds-whom.md for the reasons.
type planner struct {
	nodes    map[string]*node // by name
	sorted   []*node          // the same, in order of name
	centres  centres
	regions  []*region        // one for each centre
	byURL    map[string]*node // the relays in use
	round    time.Duration    // in which every mirror reports
	frozen   bool             // see [planner.reviewFreeze]
	calmAt   time.Time        // when the fleet was last not overloaded
	arranged time.Time
	stale    bool // a relay has come, gone or lagged since
}

// A node is what the planner knows of a mirror.
type node struct {
	name string
	seed uint64

	url          string
	plans        bool          // its release follows plans
	roundTrip    time.Duration // to the origin, as a [Report.position]
	version      uint64
	down         units.Rate // the last that it knew
	peak         Link       // the highest that it has reported
	relay        bool       // others can fetch from it
	overloadedAt time.Time  // when it last said [Report.Overloaded]
	overdueAt    time.Time  // when it is left out, unless it has checked in again
	starvedAt    time.Time  // when it last said that it gets little
	currentAt    time.Time  // when it last held what its region does
	troubled     bool       // it has spoken ill of a source, or lacks one
	rating       rating

	// These are settled by each arrangement.
	level   uint8
	movedAt time.Time // to that level
	weight  uint16
	group   int  // of holders, which it belongs to or follows
	late    bool // it has lacked what its region holds for too long
	starved bool // its whole region is
	slow    bool

	told      Place   // in its last plan
	sources   []*node // the holders or feeders in that plan
	crowds    []int   // how many witnesses each of those then had
	followers []*node // those that have it among their sources
	copies    float64 // how many they take from it
}

func (n *node) place() Place { return Place{n.level, n.weight, n.seed} }

// unplaced reports whether n has yet to say how far away it is, which its next check-in will.
func (n *node) unplaced() bool { return n.plans && n.roundTrip == 0 }

// ready reports whether n knows that it is above a level, and so keeps that level's requests waiting.
func (n *node) ready(level uint8) bool { return n.told.Level != 0 && n.told.Level < level }

func newPlanner(memory Memory, told Told, now time.Time) *planner {
	p := &planner{nodes: map[string]*node{}}
	overdueAt := now.Add(intervalFor(len(told)) + lateAfter)
	for name, saved := range memory {
		n := p.node(name)
		saved.restore(n)
		n.rating.judgedAt = now
		n.version, n.overdueAt, n.currentAt = told[name], overdueAt, now
	}
	p.arrange(0, roundFor(len(told)), now)
	return p
}

func (p *planner) node(name string) *node {
	if p.nodes[name] == nil {
		p.nodes[name] = &node{name: name, seed: hashOf(name), level: fedLevel, weight: weakWeight}
		at, _ := slices.BinarySearchFunc(p.sorted, name, func(n *node, name string) int { return strings.Compare(n.name, name) })
		p.sorted = slices.Insert(p.sorted, at, p.nodes[name])
	}
	return p.nodes[name]
}

func (p *planner) forget(name string) {
	if n := p.nodes[name]; n != nil {
		n.follow(nil)
	}
	delete(p.nodes, name)
	p.sorted = slices.DeleteFunc(p.sorted, func(n *node) bool { return n.name == name })
	p.arranged = time.Time{}
}

// record takes in a report.
func (p *planner) record(name string, report Report, now time.Time) *node {
	n := p.node(name)
	if n.sources == nil {
		n.follow(p.relaysAt(report.Sources)) // as an earlier leader had planned
	}
	n.peak = Link{Down: max(n.peak.Down, report.Link.Down), Sent: max(n.peak.Sent, report.Link.Sent)}
	if report.Overloaded {
		n.overloadedAt = now
	}
	if starves(report) {
		n.starvedAt = now
	}
	n.troubled = len(report.PassedOver) > 0
	for source, s := range n.samples(report, now) {
		p.stale = source.rating.hear(n, s, source.witnesses(), source.told.Level == holderLevel, p.round) || p.stale
	}
	if report.Version < n.version {
		n.currentAt = time.Time{} // it has lost its disk
	}
	n.relay = n.relay && report.URL == n.url
	n.url, n.version, n.plans = report.URL, report.Version, report.PlanSum != 0
	n.roundTrip = cmp.Or(report.position(), n.roundTrip)
	n.down = cmp.Or(report.Link.Down, n.down)
	if missed := now.After(n.overdueAt.Add(checkInSoon - lateAfter)); missed && n.rating.excuse(now) {
		p.stale = true
	}
	n.rating.claim(report.Link, p.regionOf(n).promising, uniform(0, n.seed), now)
	n.overdueAt = now.Add(lateAfter)
	return n
}

func (p *planner) relaysAt(urls []string) (relays []*node) {
	for _, url := range urls[:min(len(urls), groupHolders)] {
		if relay := p.byURL[url]; relay != nil && !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// setRelay says whether others can fetch from a mirror.
func (p *planner) setRelay(n *node, relay bool) {
	n.relay = relay && !n.unplaced()
	p.stale = p.stale || n.relay != (p.byURL[n.url] == n)
}

// due reports whether it is time to arrange the relays again.
func (p *planner) due(now time.Time) bool {
	age := now.Sub(p.arranged)
	return age >= arrangeEvery || (p.stale && age >= time.Duration(len(p.byURL))*arrangeTimeEach)
}

// arrange sorts the relays into regions, and those of each region into levels. due is
// the version that every mirror has had time to get.
func (p *planner) arrange(due uint64, round time.Duration, now time.Time) {
	p.arranged, p.stale, p.round = now, false, round
	p.reviewFreeze(now)
	relays := p.findRelays(now)
	old := p.regions
	p.centres = findCentres(mapped(relays, func(n *node) time.Duration { return n.roundTrip }), p.centres)
	p.regions = nil
	for i := range p.centres {
		p.regions = append(p.regions, new(region))
		if len(old) == len(p.centres) {
			p.regions[i].history = old[i].history
		}
	}
	for _, n := range relays {
		g := p.regions[p.centres.nearest(n.roundTrip)]
		g.spares = append(g.spares, n)
		if n.plans {
			g.relays = append(g.relays, n)
		} else {
			n.moveTo(fedLevel, now)
		}
	}
	p.countFollowers(now)
	for i, groups := range dealGroups(p.regions) {
		p.regions[i].arrange(groups, due, round, now)
	}
}

// longestFreeze is twice as long as a mirror says that one transfer is overloaded.
const longestFreeze = 10 * time.Minute

// reviewFreeze keeps an overloaded fleet's plans. That rests on the mirrors' word, so plans may change for two rounds after each longestFreeze.
func (p *planner) reviewFreeze(now time.Time) {
	if !p.isOverloaded(now) {
		p.frozen, p.calmAt = false, now
		return
	}
	p.frozen = now.Sub(p.calmAt)%(longestFreeze+2*p.round) < longestFreeze
}

// isOverloaded reports whether a fifth of the mirrors have lately said that the fleet is. Slow relays then look dead,
// and new holders would find their shares rationed, so every mirror keeps its plan. See journal/overload.md.
func (p *planner) isOverloaded(now time.Time) bool {
	count := 0
	for _, n := range p.sorted {
		if now.Sub(n.overloadedAt) < p.round {
			count++
		}
	}
	return count > max(fewStarved, len(p.sorted)/5)
}

// findRelays returns the relays that can be used now, one for each URL. The others lose their levels.
func (p *planner) findRelays(now time.Time) (relays []*node) {
	owners := make(map[string]*node, len(p.byURL))
	for _, n := range p.sorted {
		if n.relay && now.Before(n.overdueAt) && (owners[n.url] == nil || p.byURL[n.url] == n) {
			owners[n.url] = n
		}
	}
	p.byURL = owners
	for _, n := range p.sorted {
		if owners[n.url] == n {
			relays = append(relays, n)
		} else {
			n.moveTo(n.lowestLevel(), now)
		}
	}
	return relays
}

func (p *planner) countFollowers(now time.Time) {
	for _, n := range p.sorted {
		if !now.Before(n.overdueAt) {
			n.follow(nil)
		} else if n.plans && !n.slow {
			p.regionOf(n).fast++
		}
	}
}

// regionOf returns the nearest region that has a relay, if any does.
func (p *planner) regionOf(n *node) *region {
	nearest := p.centres.nearest(n.roundTrip)
	for _, i := range []int{nearest, nearest - 1, nearest + 1, nearest - 2, nearest + 2} {
		if 0 <= i && i < len(p.regions) && len(p.regions[i].relays) > 0 {
			return p.regions[i]
		}
	}
	return p.regions[nearest]
}

// plan returns the plan for a mirror that has just reported, or nil if it should keep the one that
// it has. final is false if a far better one is to be had in a moment. Without balance, it keeps every feeder that it can.
func (p *planner) plan(n *node, balance bool, now time.Time) (plan *Plan, final bool) {
	if n.unplaced() {
		return nil, false
	}
	g := p.regionOf(n)
	n.classify(g.typicalDown, now)
	self := n.place()
	hasHolder := slices.ContainsFunc(g.top, func(h *node) bool { return h.level == holderLevel && h.told.Level == holderLevel })
	if n.relay && n.told.Level == holderLevel && n.level != holderLevel && !hasHolder {
		return nil, false // somebody must listen to the origin
	}
	if n.stillNeeded(p.round, now) {
		self.Level = max(n.told.Level, leavingLevel)
	}
	divided := g.dividesFor(n, self.Level)
	var sources []*node
	if slices.Contains(g.lone, n) {
		sources, divided = []*node{n}, true
	} else if divided {
		if n.level > dividedLevel {
			n.group = int(n.seed % (2 * originCopies)) // which any number of groups divides
		}
		sources = slices.Clone(g.groups[n.group%len(g.groups)])
	} else {
		sources = g.feedersFor(n, self.Level, balance)
	}
	wanted := len(sources)
	// Some may have yet to hear of their places.
	sources = slices.DeleteFunc(sources, func(source *node) bool { return source != n && !source.ready(max(self.Level, leavingLevel)) })
	if len(sources) == 0 {
		return nil, len(g.relays) == 0
	}

	plan = &Plan{Self: self, Standby: relaysOf(p.standbyFor(n, self.Level, sources)), Partners: relaysOf(g.partnersFor(n, self.Level))}
	if divided {
		plan.Holders = relaysOf(sources)
	} else {
		plan.Feeders = relaysOf(sources)
	}
	forming := self.Level < firstFedLevel && now.Sub(g.grown) < formingTime && len(p.sorted) > originCopies
	n.troubled = n.troubled || len(sources) < wanted
	final = 2*len(sources) > wanted && !forming
	n.told = self
	n.follow(slices.DeleteFunc(sources, func(source *node) bool { return source == n }))
	return plan, final
}

// stillNeeded reports whether n has been moved down so lately that at its new level it would refuse some follower.
func (n *node) stillNeeded(round time.Duration, now time.Time) bool {
	if !n.ready(min(n.level, fedLevel)) || now.Sub(n.movedAt) >= round {
		return false
	}
	return slices.ContainsFunc(n.followers, func(other *node) bool {
		return n.ready(other.told.Level) && other.told.Level <= n.level
	})
}

// standbyFor draws relays for n to turn to: from the top of its region, and failing that of the others.
func (p *planner) standbyFor(n *node, level uint8, sources []*node) []*node {
	var near, far []*node
	for _, g := range p.regions {
		for _, relay := range g.top {
			switch {
			case relay.level >= level || slices.Contains(sources, relay):
			case g == p.regionOf(n):
				near = append(near, relay)
			default:
				far = append(far, relay)
			}
		}
	}
	standby := n.draw(near, standbyEach)
	if len(standby) == standbyEach {
		return standby
	}
	return append(standby, n.draw(far, standbyEach-len(standby))...)
}

func relaysOf(nodes []*node) []Relay {
	return mapped(nodes, func(n *node) Relay { return Relay{n.url, n.place()} })
}

func mapped[T, U any](items []T, f func(T) U) (results []U) {
	for _, item := range items {
		results = append(results, f(item))
	}
	return results
}
