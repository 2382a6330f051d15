package fleet

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

const (
	// originFanOut is how many mirrors the origin feeds. With what failovers
	// add, it sends under five copies.
	originFanOut = 4
	// relayShare is the part of a relay's uplink that the plan may fill. The
	// rest is for its clients and for others' failovers.
	relayShare = 0.88
	// backups is how many sources a mirror gets besides its parent.
	backups = 2
	// shortlist is how many relays are considered as one mirror's backups.
	shortlist = 48

	// The tree is shaped to deliver typicalChange bytes soonest, if each hop
	// adds hopDelay seconds.
	typicalChange = 10e6
	hopDelay      = 0.06
	// hopRisk is what a hop counts for in choosing a parent, distance aside. Each
	// is also one more relay that may be busy.
	hopRisk = 2 * hopDelay
	// nearness weighs a mirror's own hop against those above it. Besides its
	// delay, it pays the request's round trip and TCP's slow start.
	nearness = 4
	// Delays within alike seconds are equal, and it takes worthMoving to leave a
	// parent, since the new connections will be cold.
	alike, worthMoving = 0.02, 0.05
)

// assumedLink stands in for a link until it is measured: 100 Mbit/s down, and
// room for two such children, which is what a whole fleet's first copy needs.
var assumedLink = Link{Down: 12.5e6, Up: 29e6}

// seat is a mirror's place in a plan.
type seat struct {
	name, url string
	down      float64 // bytes a second
	budget    float64 // what it may send to other mirrors; zero for a leaf
	behind    bool    // it lacks a little that most have, and feeds only others that do
	position  position
	shuns     func(url string) bool
	oldParent string // its name
	oldDepth  int

	order   int     // how many were placed before it
	parent  *seat   // nil under the origin
	branch  *seat   // its ancestor under the origin
	depth   int     // 1 under the origin
	delay   float64 // from the origin, in seconds
	load    float64
	awaited float64 // the demand of former children that are not placed yet
	standby int     // mirrors that have it as a backup
	backups []*seat
}

// plan is a tree rooted at the origin. Relays forward each object as it arrives,
// so a change flows down it as one stream: the last mirror has it after one
// transfer time plus a delay for each hop.
type plan struct {
	stream float64 // the rate at which a fast mirror is fed
	seats  map[string]*seat
	relays []*seat // placed ones, strongest first
	top    []*seat // fed by the origin
	placed int
}

// newPlan seats the strongest relays nearest the origin. Where places are
// equally good, a mirror keeps the parent that it has.
func newPlan(seats []*seat) *plan {
	median := medianDownlink(seats)
	slices.SortFunc(seats, func(a, b *seat) int {
		return cmp.Or(
			cmp.Compare(rank(a.behind), rank(b.behind)),
			cmp.Compare(class(b.budget), class(a.budget)),
			cmp.Compare(class(min(b.down, median)), class(min(a.down, median))),
			cmp.Compare(a.oldDepth, b.oldDepth),
			strings.Compare(a.name, b.name),
		)
	})
	p := &plan{stream: streamRate(median, seats), seats: map[string]*seat{}}
	for _, s := range seats {
		p.seats[s.name] = s
	}
	for _, s := range seats {
		if old := p.seats[s.oldParent]; old != nil {
			old.awaited += p.demand(s)
		}
	}
	for _, s := range seats {
		if old := p.seats[s.oldParent]; old != nil {
			old.awaited -= p.demand(s)
		}
		p.place(s)
	}
	for _, s := range seats {
		p.pickBackups(s)
	}
	return p
}

func rank(last bool) int {
	if last {
		return 1
	}
	return 0
}

// class rounds a rate to a power of two, so that noise in measuring it doesn't
// reorder the tree.
func class(rate float64) int { return int(math.Log2(rate + 1)) }

func medianDownlink(seats []*seat) float64 {
	if len(seats) == 0 {
		return float64(assumedLink.Down)
	}
	downs := make([]float64, len(seats))
	for i, s := range seats {
		downs[i] = s.down
	}
	slices.Sort(downs)
	return downs[len(downs)/2]
}

// streamRate weighs the two costs of a tree: a faster stream leaves room for
// fewer children each, and so takes more hops. It never aims above the median
// downlink. seats are in the order of placing.
func streamRate(median float64, seats []*seat) float64 {
	best, bestTime := median, math.Inf(1)
	for rate := median; rate > median/100; rate *= 0.95 {
		if time := typicalChange/rate + hopDelay*hopsAt(rate, seats); time < bestTime {
			best, bestTime = rate, time
		}
	}
	return best
}

// hopsAt is the depth of a tree that feeds the fast mirrors at the given rate.
func hopsAt(rate float64, seats []*seat) float64 {
	hops, free, below := 1.0, originFanOut, 0
	for _, s := range seats {
		if s.down < rate/2 {
			continue
		}
		if free == 0 {
			if hops, free, below = hops+1, below, 0; free == 0 {
				return math.Inf(1)
			}
		}
		free--
		below += int(s.budget / rate)
	}
	return hops
}

// demand is what s takes from its parent: the stream, unless it is far slower.
func (p *plan) demand(s *seat) float64 {
	if s.down < p.stream/2 {
		return s.down
	}
	return p.stream
}

// place gives s a parent among the relays placed so far, so no cycle can form.
func (p *plan) place(s *seat) {
	if s.behind || len(p.top) >= originFanOut {
		s.parent = p.bestParent(s)
	}
	if s.parent == nil {
		s.depth, s.branch, s.delay = 1, s, s.position[0]
		p.top = append(p.top, s)
	} else {
		s.depth, s.branch = s.parent.depth+1, s.parent.branch
		s.delay = s.parent.delay + hopRisk + s.position.distance(&s.parent.position)
		s.parent.load += p.demand(s)
	}
	s.order, p.seats[s.name] = p.placed, s
	p.placed++
	if s.budget > 0 {
		p.relays = append(p.relays, s)
	}
}

func (p *plan) bestParent(s *seat) *seat {
	demand, old := p.demand(s), p.seats[s.oldParent]
	slow := s.behind || demand < p.stream/2 // a hop more or less is nothing to it
	return cheapest(s, p.relays, func(r *seat) cost {
		if !p.keepsUp(r, s) || r.load+demand > r.budget {
			return cost{2, 0, demand / min(r.down, r.budget*demand/(r.load+demand))} // how many times too slow
		}
		delay, fullness := 0.0, (r.load+r.awaited+demand)/r.budget
		if !slow {
			delay = r.delay + nearness*s.position.distance(&r.position)
		}
		if r == old {
			delay, fullness = delay-worthMoving, -1
		}
		return cost{float64(rank(r.behind)), math.Round(delay / alike), fullness}
	})
}

// keepsUp reports whether r receives about as fast as s would take from it.
func (p *plan) keepsUp(r, s *seat) bool { return r.down >= p.demand(s)/2 }

func (s *seat) under(ancestor *seat) bool {
	for s != nil && s != ancestor {
		s = s.parent
	}
	return s != nil
}

// cost is compared from its first term on. An infinite one rules a relay out.
type cost [3]float64

func (c cost) below(d cost) bool {
	return c[0] < d[0] || c[0] == d[0] && (c[1] < d[1] || c[1] == d[1] && c[2] < d[2])
}

// cheapest returns the one of relays that may feed s at the lowest cost, or nil.
func cheapest(s *seat, relays []*seat, costOf func(*seat) cost) *seat {
	return lowest(relays, costOf, func(r *seat) bool { return (s.behind || !r.behind) && !s.shuns(r.url) })
}

// lowest returns the allowed option with the lowest cost, or nil.
func lowest[T any](options []*T, costOf func(*T) cost, allowed func(*T) bool) (best *T) {
	least := cost{math.Inf(1)}
	for _, option := range options {
		if c := costOf(option); c.below(least) && allowed(option) {
			best, least = option, c
		}
	}
	return best
}
