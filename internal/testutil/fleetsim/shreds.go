package fleetsim

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/push/demand"
)

// These follow packages feed and receive.
const (
	bundleKept      = 10 * time.Second
	bundleHeadStart = 300 * ms
	tellingSize     = 2e6
)

// A bundle is what is pushed of one version.
type bundle struct {
	shred.Layout
	first, last int // of Fleet.objects; last is beyond it
	size        int
	stocks      map[*host]*stock
}

// A stock is one host's shreds of a bundle, and those who have lanes at it.
type stock struct {
	has           []bool
	subscriptions []*subscription
	passed        int // the most that one of them has been sent
}

// pushShreds sends the first of a version's new objects, from that one on, to the mirrors that have lanes.
func (f *Fleet) pushShreds(first int) {
	b := &bundle{first: first, last: first, stocks: map[*host]*stock{}}
	for ; b.last < len(f.objects) && b.size+f.objects[b.last].Size <= trust.MaxBundle; b.last++ {
		b.size += f.objects[b.last].Size
	}
	b.Layout = shred.LayoutOf(b.size)
	for _, h := range f.byURL {
		b.stocks[h] = &stock{has: slices.Repeat([]bool{h.Region == atOrigin}, b.Count())}
	}
	absent := map[string]bool{}
	for settled := false; !settled; {
		settled = true
		for _, m := range f.mirrors {
			if !absent[m.url] && (m.fault == Dead || !demand.Fed(m.feeders(absent))) {
				absent[m.url], settled = true, false
			}
		}
	}
	for _, m := range f.mirrors {
		if m.lanes = nil; !absent[m.url] && !m.gone() {
			m.subscribe(b, m.feeders(absent))
		}
	}
	for _, node := range f.origins {
		b.open(node)
	}
}

func (m *mirror) feeders(absent map[string]bool) []demand.Feeder {
	last := uint64(len(m.versions) - 2) // before the one that is being published
	if m.whole == 0 || (m.whole < last && m.elapsed-m.versions[m.whole+1].published > bundleKept) {
		return nil
	}
	p := demand.Position{Plan: m.plan, Absent: absent, Rate: units.Rate(m.scheduler.Rate()), Distances: map[string]time.Duration{}}
	for _, node := range m.answeringNodes() {
		p.Nodes = append(p.Nodes, node.url)
	}
	for _, node := range m.origins {
		p.Members = append(p.Members, node.url)
	}
	for _, source := range m.scheduler.Ranked(m.now()) {
		p.Distances[source.Name] = source.Distance()
	}
	return p.Feeders()
}

// subscribe gives the mirror lanes, which are as cold as ones that have long been idle.
func (m *mirror) subscribe(b *bundle, feeders []demand.Feeder) {
	a := &arrival{mirror: m, bundle: b, version: uint64(len(m.versions) - 1), feeders: feeders}
	for i, feeder := range feeders {
		s := &subscription{arrival: a, feeder: i, source: m.byURL[feeder.URL], wanted: make([]bool, b.Count())}
		a.subscriptions = append(a.subscriptions, s)
		if feeder.Absent {
			continue
		}
		for range feeder.Lanes {
			c := m.connect(s.source, &m.host)
			c.drained = s.pump
			m.connections--
			s.lanes, m.lanes = append(s.lanes, &lane{connection: c}), append(m.lanes, c)
		}
		leads := slices.Index(m.origins, s.source) == slices.IndexFunc(m.origins, func(node *host) bool { return !node.gone() })
		for index := range s.wanted {
			s.wanted[index] = (leads || !feeder.IfLeading) && b.In(feeder.Slots, index)
		}
		b.stocks[s.source].subscriptions = append(b.stocks[s.source].subscriptions, s)
	}
	m.arrivals = append(m.arrivals, a)
}

// open sends the bundle's note from a host, and the shreds that it has.
func (b *bundle) open(h *host) {
	for _, s := range b.stocks[h].subscriptions {
		if !h.gone() {
			s.after(s.delay(h, &s.host), func() { s.begin(s.feeder) })
		}
	}
	b.offer(h, b.all()...)
}

func (b *bundle) all() (indexes []int) {
	for index := range b.Count() {
		indexes = append(indexes, index)
	}
	return indexes
}

func (b *bundle) offer(h *host, indexes ...int) {
	for _, s := range b.stocks[h].subscriptions {
		s.offer(indexes)
	}
}

// A subscription is one mirror's lanes at one feeder.
type subscription struct {
	*arrival
	feeder  int
	source  *host
	lanes   []*lane // the one that has been idle longest comes first
	wanted  []bool
	queue   []int
	sent    int
	paced   time.Duration
	pacing  bool
	stopped bool
}

type lane struct {
	*connection
	shreds []int // on their way
	read   int   // bytes of the first
}

func (s *subscription) offer(indexes []int) {
	for _, index := range indexes {
		if s.wanted[index] && s.stocks[s.source].has[index] {
			s.wanted[index], s.queue = false, append(s.queue, index)
		}
	}
	s.pump()
}

// pump gives shreds to the lanes that have sent all that they had.
func (s *subscription) pump() {
	for len(s.queue) > 0 && !s.stopped && !s.pacing && !s.source.gone() && s.source.fault != Withholding {
		free := slices.IndexFunc(s.lanes, func(l *lane) bool { return l.unsent == 0 })
		if free < 0 {
			return
		}
		if s.paced > s.elapsed {
			s.pacing = true
			s.after(s.paced-s.elapsed, func() { s.pacing = false; s.pump() })
			return
		}
		if rate := s.feeders[s.feeder].Rate; rate > 0 {
			s.paced = s.elapsed + time.Duration(float64(s.ShredSize())/float64(rate)*float64(time.Second))
		}
		s.sent++
		s.stocks[s.source].passed = max(s.stocks[s.source].passed, s.sent)
		l := s.lanes[free]
		s.lanes = append(slices.Delete(s.lanes, free, free+1), l)
		l.shreds, s.queue = append(l.shreds, s.queue[0]), s.queue[1:]
		l.write(s.ShredSize(), func(bytes int) {
			for l.read += bytes; l.read >= s.ShredSize(); l.read -= s.ShredSize() {
				index := l.shreds[0]
				l.shreds = l.shreds[1:]
				s.take(s.feeder, index)
			}
		})
	}
}

// ask has the feeder send more shreds, or with none stop.
func (s *subscription) ask(more []int) {
	s.after(s.delay(&s.host, s.source), func() {
		s.stopped = s.stopped || len(more) == 0
		for _, index := range more {
			s.wanted[index] = !slices.Contains(s.queue, index)
		}
		s.offer(more)
	})
}

// An arrival is one bundle on its way to one mirror.
type arrival struct {
	*mirror
	*bundle
	version       uint64
	feeders       []demand.Feeder
	subscriptions []*subscription
	demand        *demand.Demand // nil until it has begun
	began         time.Time
	ended         bool
}

// awaitsPush reports whether a bundle may yet bring some of the target.
func (m *mirror) awaitsPush() bool {
	m.arrivals = slices.DeleteFunc(m.arrivals, func(a *arrival) bool { return a.ended })
	return slices.ContainsFunc(m.arrivals, func(a *arrival) bool { return a.version <= m.target })
}

// expectBundles gives those of the versions that the mirror has heard of a moment to begin.
func (m *mirror) expectBundles() {
	heard := m.newest
	m.after(bundleHeadStart, func() {
		for _, a := range slices.Clone(m.arrivals) {
			if a.version <= heard && a.demand == nil {
				a.end()
			}
		}
	})
}

// begin notes that a feeder has the bundle.
func (a *arrival) begin(feeder int) {
	if a.ended || a.gone() {
		return
	}
	if a.demand == nil {
		a.demand, a.began = demand.New(a.Layout, a.feeders, a.now()), a.now()
		a.open(&a.host)
		a.reviewLater(units.Rate(a.scheduler.Rate()))
	}
	a.demand.Heard(feeder)
}

func (a *arrival) reviewLater(link units.Rate) {
	a.scheduler.ExpectPush(a.version, a.size, demand.Tick, a.now())
	a.step()
	a.after(demand.Tick, func() {
		if a.ended || a.gone() {
			return
		}
		a.demand.Passed(a.stocks[&a.host].passed)
		stalled := a.demand.Review(link, a.now())
		if stalled || a.size >= tellingSize {
			a.scheduler.SawRate(float64(a.demand.Rate()))
		}
		if stalled {
			a.scheduler.PushStalled(a.now())
			if a.demand.Clogged() {
				a.scheduler.YieldOrigin(a.now())
			}
			for _, lane := range a.lanes {
				lane.closed = true
			}
			a.end()
			return
		}
		for feeder := range a.feeders {
			a.rebalance(feeder)
		}
		a.reviewLater(link)
	})
}

func (a *arrival) rebalance(feeder int) {
	if more := a.demand.Rebalance(feeder, a.now()); len(more) > 0 {
		a.subscriptions[feeder].ask(more)
	}
}

func (a *arrival) take(feeder, index int) {
	if a.begin(feeder); a.ended || a.gone() {
		return
	}
	has := a.stocks[&a.host].has
	a.demand.Got(feeder, index, !has[index], a.now())
	has[index] = true
	a.offer(&a.host, index)
	if !a.demand.Enough() {
		a.unpack()
		a.rebalance(feeder)
		return
	}
	copy(has, slices.Repeat([]bool{true}, len(has)))
	a.offer(&a.host, a.all()...)
	a.end()
}

// end stores the objects that have come in order, and leaves the rest to the scheduler.
func (a *arrival) end() {
	if a.ended {
		return
	}
	a.ended = true
	for _, s := range a.subscriptions {
		s.ask(nil)
		a.report(s)
	}
	a.unpack()
	a.advance()
	a.step()
}

// unpack stores the objects that have come in order.
func (a *arrival) unpack() {
	bytes := a.size
	if gap := slices.Index(a.stocks[&a.host].has, false); gap >= 0 {
		bytes = gap * a.size / (a.Groups * a.Needed)
	}
	stored := false
	for i := a.first; i < a.last && a.objects[i].Size <= bytes; i++ {
		stored = stored || !a.held[i]
		a.held[i], bytes = true, bytes-a.objects[i].Size
	}
	if stored {
		a.wakeParked()
	}
}

func (a *arrival) report(s *subscription) {
	source, feeder := a.scheduler.Source(s.source.url), a.feeders[s.feeder]
	if a.demand == nil || source == nil {
		return
	}
	if account := a.demand.Account(s.feeder); account.Shreds > 0 {
		a.verified[feeder.URL] += uint64(account.Shreds * a.ShredSize())
		source.Waited += account.Last.Sub(a.began)
		source.Sending += account.Last.Sub(account.First)
	} else if a.size >= tellingSize && !feeder.Origin && !feeder.Absent && feeder.Slots != 0 {
		source.Waited += a.now().Sub(a.began)
		source.PassedOver++
	}
}
