package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

// world is a register and mirrors that do as it advises, on a simulated clock.
type world struct {
	t        testing.TB
	now      time.Time
	register *Register
	random   *rand.Rand
	mirrors  []*simulated
	byURL    map[string]*simulated
	version  uint64
	list     []trust.Mirror // as last signed
}

type simulated struct {
	Report
	name    string
	region  int
	fast    bool
	dead    bool
	frozen  bool          // it gets no new version
	old     bool          // its release follows no plans
	cold    bool          // it has measured nothing
	rtt     time.Duration // in place of its region's
	claim   units.Rate
	outcome *Outcome // of a check, if not the natural one
	checked int
	advice  Advice
	sources []string
	next    time.Time
	plan    Plan
	started bool // on its first copy
}

var regionRTTs = []time.Duration{10 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond}

// newWorld has n relays, 45%, 35% and 20% of them in the three regions. Three in seven are fast.
func newWorld(t testing.TB, n int) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), byURL: map[string]*simulated{}}
	w.elect()
	w.publish()
	for i := range n {
		m := &simulated{name: fmt.Sprintf("m%04d", i), fast: i%7 < 3}
		m.Report = Report{URL: "http://" + m.name, Relay: true, Version: w.version}
		switch {
		case i%20 >= 16:
			m.region = 2
		case i%20 >= 9:
			m.region = 1
		}
		m.next = w.now.Add(time.Duration(w.random.Int64N(int64(time.Second))))
		w.mirrors = append(w.mirrors, m)
		w.byURL[m.URL] = m
	}
	return w
}

func (w *world) elect() {
	var told Told
	var memory Memory
	if w.register != nil {
		told, memory = w.register.Told(), w.register.Memory()
	}
	w.register = NewRegister([]string{"http://origin"}, trust.Root{Version: w.version, Stamp: w.now.Unix()}, told, memory, w.now)
}

func (w *world) publish() {
	w.version++
	w.register.Published(w.version, w.now)
	for _, m := range w.mirrors {
		if !m.frozen {
			m.Version = w.version
		}
	}
}

// run lets time pass, and calls each after every step.
func (w *world) run(d time.Duration, each ...func()) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(100 * time.Millisecond) {
		for _, m := range w.mirrors {
			if !m.dead && !m.next.After(w.now) {
				w.checkIn(m)
			}
		}
		for _, check := range w.register.DueChecks(len(w.mirrors), w.now) {
			w.register.Checked(check, w.check(check), w.now)
		}
		if w.now.Nanosecond() == 0 {
			w.list = w.register.Mirrors(w.list, w.now)
		}
		for _, f := range each {
			f()
		}
	}
}

func (w *world) check(check Check) Outcome {
	m := w.byURL[check.URL]
	if m == nil || m.dead {
		return Outcome{Failure: "connection refused"}
	}
	m.checked++
	if m.outcome != nil {
		return *m.outcome
	}
	return Outcome{Offered: m.Version, Compared: m.Version > 0}
}

func (w *world) checkIn(m *simulated) {
	m.OriginRTT = cmp.Or(m.rtt, regionRTTs[m.region]) + time.Duration(w.random.Int64N(int64(8*time.Millisecond)))
	switch {
	case m.claim > 0:
		m.Link.Down = m.claim
	case !m.Advised, !m.started, m.cold:
	case m.fast:
		m.Link.Down = units.Rate(25e6 + w.random.Int64N(95e6))
	default:
		m.Link.Down = units.Rate(10e6 + w.random.Int64N(2.5e6))
	}
	if !m.old {
		m.PlanSum, m.Sources = m.plan.Sum(), m.plan.Sources()
	}
	advice, err := w.register.CheckIn(m.name, w.withTraffic(m), w.now)
	if err != nil {
		w.t.Fatal(err)
	}
	m.advice = advice
	m.Advised = true
	if len(advice.Spares) > 0 {
		m.sources = advice.Spares
		m.SparesSum = SumOf(m.sources)
	}
	m.next = w.now.Add(time.Duration((0.6 + 0.4*w.random.Float64()) * float64(advice.Next)))
	m.plan = *cmp.Or(advice.Plan, &m.plan)
	if m.started = m.started || !advice.Forming; !m.started {
		m.next = w.now.Add(300 * time.Millisecond)
	}
}

// follows returns every relay that m may ask.
func (m *simulated) follows() []string {
	return slices.Concat(m.sources, m.plan.Sources(), mapped(m.plan.Standby, func(r Relay) string { return r.URL }))
}

// withTraffic returns m's report, as if it had fetched for a second since its last, as fast as its sources' uplinks allow.
func (w *world) withTraffic(m *simulated) Report {
	report := m.Report
	if m.cold || !m.started || m.Received != nil {
		return report
	}
	report.Received, report.Waited, report.Sending = map[string]uint64{}, map[string]time.Duration{}, map[string]time.Duration{}
	for _, url := range m.Sources {
		report.Waited[url] = time.Second
		source := w.byURL[url]
		if source.dead {
			report.PassedOver = append(report.PassedOver, url)
			continue
		}
		uplink := uint64(6e6)
		if source.fast {
			uplink = 60e6
		}
		followers := 1
		if n := w.register.planner.nodes[source.name]; n != nil {
			followers = max(len(n.followers), 1)
		}
		report.Received[url] = min(uplink/uint64(followers), (10e6+w.random.Uint64N(4e6))/uint64(len(m.Sources)))
		report.Sending[url] = time.Second
	}
	return report
}

// placement is a mirror's spares and its plan.
type placement struct {
	sources [12]string
	plan    uint64
}

func (w *world) advice() (all []placement) {
	for _, m := range w.mirrors {
		all = append(all, placement{[12]string(m.sources), m.plan.Sum()})
	}
	return all
}

func settledWorld(t testing.TB, n int) *world {
	w := newWorld(t, n)
	w.run(time.Minute)
	return w
}
