package fleet

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// arrangeTimeEach, times the number of mirrors, is the least time between two
	// arrangements. It keeps them to a few percent of a core.
	arrangeTimeEach = 20 * time.Microsecond
	// formingTime is how long after its holders last changed a region may still be gathering them.
	formingTime = 700 * time.Millisecond
	// stepDownTime is the longest that a relay keeps its level for the sake of followers that have yet to move.
	stepDownTime = 3 * checkInEvery / 2
)

// The planner decides who feeds whom. See docs/register.md, and journal/who-feeds-whom.md for the reasons.
type planner struct {
	nodes    map[string]*node // by name
	sorted   []*node          // the same, in order of name
	centres  centres
	zones    []*zone          // one for each centre
	byURL    map[string]*node // the relays in use
	arranged time.Time
	stale    bool // a relay has come, gone or lagged since
}

// A node is what the planner knows of a mirror that follows plans.
type node struct {
	name string
	seed uint64

	url       string
	roundTrip time.Duration // to the origin; zero if unknown
	version   uint64
	down      units.Rate // the last that it knew
	relay     bool       // others can fetch from it
	overdueAt time.Time  // when it is left out, unless it has checked in again
	currentAt time.Time  // when it last held what its region does
	rating    rating

	// These are settled by each arrangement.
	level   uint8
	movedAt time.Time // to that level
	weight  uint16
	group   int  // of holders, which it belongs to or follows
	late    bool // it has lacked what its region holds for too long
	slow    bool

	told      Place   // in its last plan
	sources   []*node // the holders or feeders in that plan
	followers int     // how many have it among their sources
	copies    float64 // how many they take from it
}

func (n *node) place() Place { return Place{n.level, n.weight, n.seed} }

// ready reports whether n knows that it is above a level, and so keeps that level's requests waiting.
func (n *node) ready(level uint8) bool { return n.told.Level != 0 && n.told.Level < level }

func newPlanner(memory Memory, told Told, overdueAt, now time.Time) *planner {
	p := &planner{nodes: map[string]*node{}}
	for name, saved := range memory {
		n := p.node(name)
		saved.restore(n)
		n.version, n.overdueAt, n.currentAt = told[name], overdueAt, now
	}
	p.arrange(0, now)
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
	if n.testify(report, now) {
		p.stale = true
	}
	if report.Version < n.version {
		n.currentAt = time.Time{} // it has lost its disk
	}
	n.relay = n.relay && report.URL == n.url
	n.url, n.version = report.URL, report.Version
	n.roundTrip = cmp.Or(report.OriginRTT, n.roundTrip)
	n.down = cmp.Or(report.Link.Down, n.down)
	n.rating.claim(Link{n.down, report.Link.Up}, now)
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
	n.relay = relay && n.roundTrip > 0
	p.stale = p.stale || n.relay != (p.byURL[n.url] == n)
}

// refresh arranges the relays again if that is due. due is the version that every mirror has had time to get.
func (p *planner) refresh(due uint64, now time.Time) {
	age := now.Sub(p.arranged)
	if age >= arrangeEvery || (p.stale && age >= time.Duration(len(p.byURL))*arrangeTimeEach) {
		p.arrange(due, now)
	}
}

// arrange sorts the relays into regions, and those of each region into levels.
func (p *planner) arrange(due uint64, now time.Time) {
	p.arranged, p.stale = now, false
	relays := p.findRelays(now)
	old := p.zones
	p.centres = findCentres(mapped(relays, func(n *node) time.Duration { return n.roundTrip }), p.centres)
	p.zones = nil
	for i := range p.centres {
		p.zones = append(p.zones, new(zone))
		if len(old) == len(p.centres) {
			p.zones[i].changed = old[i].changed
		}
	}
	for _, n := range relays {
		z := p.zones[p.centres.nearest(n.roundTrip)]
		z.relays = append(z.relays, n)
	}
	p.countFollowers(now)
	for i, groups := range dealGroups(p.zones) {
		p.zones[i].arrange(groups, due, now)
	}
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
		} else if !n.slow {
			p.zoneOf(n).fast++
		}
	}
}

// zoneOf returns the nearest region that has a relay, if any does.
func (p *planner) zoneOf(n *node) *zone {
	if z := p.zones[p.centres.nearest(n.roundTrip)]; len(z.relays) > 0 {
		return z
	}
	return slices.MaxFunc(p.zones, func(a, b *zone) int { return cmp.Compare(len(a.relays), len(b.relays)) })
}

// plan returns the plan for a mirror that has just reported, or nil if it should keep the
// one that it has. final is false if a better one is to be had in a moment.
func (p *planner) plan(n *node, balance bool, now time.Time) (plan *Plan, final bool) {
	z := p.zoneOf(n)
	n.classify(z.best, now)
	if n.roundTrip == 0 || n.stepsDownTooSoon(p.sorted, now) {
		return nil, false
	}
	sources, all := z.sourcesFor(n, balance)
	if len(sources) == 0 {
		return nil, all
	}
	n.told = n.place()
	plan = &Plan{Self: n.told, Standby: relaysOf(p.standbyFor(n, z, sources))}
	if n.level <= 2 {
		plan.Holders = relaysOf(sources)
	} else {
		plan.Feeders = relaysOf(sources)
	}
	n.follow(slices.DeleteFunc(sources, func(source *node) bool { return source == n }))
	return plan, all && (n.level > 2 || now.Sub(z.changed) >= formingTime || len(p.sorted) <= originCopies)
}

// stepsDownTooSoon reports whether n's new level would have it refuse followers that have yet to hear of it.
func (n *node) stepsDownTooSoon(all []*node, now time.Time) bool {
	if !n.ready(min(n.level, fedLevel)) || n.followers == 0 || now.Sub(n.movedAt) >= stepDownTime {
		return false
	}
	return slices.ContainsFunc(all, func(other *node) bool {
		return n.ready(other.told.Level) && other.told.Level <= n.level && slices.Contains(other.sources, n)
	})
}

// standbyFor draws relays for n to turn to: from the top of its region, or for those at the top from other regions' holders.
func (p *planner) standbyFor(n *node, home *zone, sources []*node) []*node {
	var candidates []*node
	for _, z := range p.zones {
		if (z == home) == (n.level > 2) {
			candidates = append(candidates, z.top...)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c *node) bool { return c.level >= n.level || slices.Contains(sources, c) })
	slices.SortFunc(candidates, func(a, b *node) int { return cmp.Compare(n.liking(a), n.liking(b)) })
	return candidates[:min(len(candidates), standbyEach)]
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
