package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// arrangeEvery is how long an arrangement is used while no relay comes or goes.
	arrangeEvery = 500 * time.Millisecond

	// ampleRate caps what a relay counts for. A gigabit link reaches it.
	ampleRate units.Rate = 32e6
	// A relay becomes strong within the first factor of its region's best few,
	// and stays so within the second. The gap keeps noise from moving it.
	becomesStrong = 1.8
	staysStrong   = 2.5
)

// mesh is the relays that can be used now, by region.
type mesh struct {
	arranged time.Time
	centres  centres
	regions  []*region // one for each centre
	byURL    map[string]*member
}

type region struct {
	relays []*member
	// strong are the relays that keep up and have good links. The seeds are among them.
	strong   []*member
	seeds    []*member
	division division
	// groups are the groups of seeds that the region supplies.
	groups []int
}

func (g *mesh) regionOf(m *member) *region { return g.regions[g.centres.nearest(m.OriginRTT)] }

// arrange sorts the usable relays into regions, and chooses the seeds.
func (r *Register) arrange(now time.Time) {
	r.age(now)
	r.rateRelays(now)
	var relays []*member
	for _, m := range r.sorted {
		if m.usable(now) {
			relays = append(relays, m)
		} else {
			m.strong = false
			m.assigned = Share{}
		}
	}
	next := mesh{arranged: now, centres: findCentres(mapped(relays, func(m *member) time.Duration { return m.OriginRTT }), r.mesh.centres), byURL: map[string]*member{}}
	for i := range next.centres {
		next.regions = append(next.regions, new(region))
		if len(next.centres) == len(r.mesh.regions) {
			next.regions[i].division = r.mesh.regions[i].division
		}
	}
	for _, m := range relays {
		next.byURL[m.URL] = m
		region := next.regionOf(m)
		region.relays = append(region.relays, m)
	}
	next.dealGroups()
	for _, region := range next.regions {
		region.findStrong(r.due)
		if r.listening(now) {
			region.keepSeeds()
		} else {
			region.chooseSeeds(r.groupSize, now)
		}
	}
	r.mesh = next
}

// rateRelays brings up to date what each relay has been seen to send at.
func (r *Register) rateRelays(now time.Time) {
	served := r.served(now, ampleRate/witnesses)
	for _, m := range r.sorted {
		m.served = served[m]
		m.rerate()
	}
}

// dealGroups gives each region a group of seeds, and any that are left to the largest.
func (g *mesh) dealGroups() {
	for group := range seedGroups {
		taker := slices.MaxFunc(g.regions, func(a, b *region) int {
			return cmp.Compare(len(a.relays)*(len(b.groups)+1), len(b.relays)*(len(a.groups)+1))
		})
		if group < len(g.regions) {
			taker = g.regions[group]
		}
		taker.groups = append(taker.groups, group)
	}
}

// findStrong picks the relays that are about as current and as fast as the
// region's best few, and at least one for each group if there are that many.
// due is the version that every mirror has had time to get.
func (g *region) findStrong(due uint64) {
	if len(g.relays) == 0 {
		return
	}
	version := min(due, bestFew(g.relays, func(m *member) uint64 { return m.Version }))
	current := slices.DeleteFunc(slices.Clone(g.relays), func(m *member) bool { return m.Version < version })
	rate := float64(bestFew(current, func(m *member) units.Rate { return m.rate }))
	unmeasured := 0
	for _, m := range current {
		if m.rate == 0 {
			unmeasured++
		}
	}
	if 2*unmeasured > len(current) {
		rate = 0 // the first few to be measured may not be the best
	}

	var others []*member
	for _, m := range g.relays {
		factor := becomesStrong
		if m.strong {
			factor = staysStrong
		}
		passes := m.Version >= version && float64(m.rate)*factor >= rate
		m.strong = passes && rate > 0 // passing while nothing is measured earns no benefit of the doubt
		if passes {
			g.strong = append(g.strong, m)
		} else {
			others = append(others, m)
		}
	}
	if missing := len(g.groups) - len(g.strong); missing > 0 {
		slices.SortStableFunc(others, func(a, b *member) int {
			return cmp.Or(cmp.Compare(min(b.Version, version), min(a.Version, version)), cmp.Compare(b.weight, a.weight))
		})
		g.strong = append(g.strong, others[:min(missing, len(others))]...)
	}
}

// bestFew returns a value that the best few members reach: so many that a
// handful of liars can't set it, or a quarter of a small set.
func bestFew[M any, T cmp.Ordered](members []M, value func(M) T) T {
	values := make([]T, len(members))
	for i, m := range members {
		values[i] = value(m)
	}
	slices.Sort(values)
	better := min((len(values)-1)/4, max(3, len(values)/20))
	return values[len(values)-1-better]
}
