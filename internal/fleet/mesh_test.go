package fleet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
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
	traffic  bool           // mirrors report what their sources gave
	list     []trust.Mirror // as last signed
}

type simulated struct {
	Report
	name    string
	region  int
	fast    bool
	dead    bool
	frozen  bool          // it gets no new version
	deaf    bool          // it never takes up a share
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

// groupSize lets a world of a few hundred relays have more strong ones than seeds, as a large fleet has.
const groupSize = 12

var regionRTTs = []time.Duration{10 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond}

// newWorld has n relays, 45%, 35% and 20% of them in the three regions. Three in seven are fast.
func newWorld(t testing.TB, n int) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), byURL: map[string]*simulated{}}
	w.elect()
	w.publish()
	for i := range n {
		m := &simulated{name: fmt.Sprintf("m%04d", i), fast: i%7 < 3}
		m.Report = Report{URL: "http://" + m.name, Relay: true, Mesh: true, Version: w.version}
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
	w.register.groupSize = groupSize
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
	case !m.Advised, m.cold:
	case m.fast:
		m.Link.Down = units.Rate(25e6 + w.random.Int64N(95e6))
	default:
		m.Link.Down = units.Rate(10e6 + w.random.Int64N(2.5e6))
	}
	if m.Mesh {
		m.PlanSum, m.Sources = m.plan.Sum(), m.plan.Sources()
	}
	advice, err := w.register.CheckIn(m.name, w.withTraffic(m), w.now)
	if err != nil {
		w.t.Fatal(err)
	}
	m.advice = advice
	m.Advised = true
	if !m.deaf {
		m.Share = advice.Share
	}
	if len(advice.Sources) > 0 {
		m.sources = advice.Sources
		m.SourcesSum = SumOf(m.sources)
	}
	m.next = w.now.Add(time.Duration((0.6 + 0.4*w.random.Float64()) * float64(advice.Next)))
	m.plan = *cmp.Or(advice.Plan, &m.plan)
	if m.started = m.started || !advice.Forming; !m.started {
		m.next = w.now.Add(300 * time.Millisecond)
	}
}

// withTraffic returns m's report, as if it had fetched for a second since its last. A fast source gives it four times what another does.
func (w *world) withTraffic(m *simulated) Report {
	report := m.Report
	if !w.traffic || m.cold || !m.started {
		return report
	}
	report.Received, report.Waited = map[string]uint64{}, map[string]time.Duration{}
	for _, url := range m.Sources {
		report.Waited[url] = time.Second
		switch source := w.byURL[url]; {
		case source.dead:
			report.PassedOver = append(report.PassedOver, url)
		case source.fast:
			report.Received[url] = 3e6 + w.random.Uint64N(1e6)
		default:
			report.Received[url] = 0.8e6
		}
	}
	return report
}

func (w *world) seeds() []*simulated {
	return slices.DeleteFunc(slices.Clone(w.mirrors), func(m *simulated) bool { return m.dead || m.Share.Empty() })
}

// copies returns how often the least and the most fetched parts of the ring are fetched by seeds.
func copies(seeds []*simulated) (least, most int) {
	least = math.MaxInt
	for point := 0.0005; point < 1; point += 0.001 {
		count := 0
		for _, m := range seeds {
			if m.Share.Contains(point) {
				count++
			}
		}
		least = min(least, count)
		most = max(most, count)
	}
	return least, most
}

// wantOneCopyForEachRegion also requires that only fast relays are seeds.
func (w *world) wantOneCopyForEachRegion() {
	w.t.Helper()
	for region := range regionRTTs {
		seeds := slices.DeleteFunc(w.seeds(), func(m *simulated) bool { return m.region != region })
		if least, most := copies(seeds); least != 1 || most != 1 || len(seeds) != groupSize {
			w.t.Errorf("region %d has %d seeds, which fetch %d to %d copies", region, len(seeds), least, most)
		}
		for _, m := range seeds {
			if !m.fast {
				w.t.Errorf("%s is slow, and a seed", m.name)
			}
		}
	}
}

func (w *world) wantNoHole() {
	if least, _ := copies(w.seeds()); least < seedGroups {
		w.t.Fatalf("part of the ring is fetched only %d times", least)
	}
}

// placement is a mirror's share and its first dozen sources.
type placement struct {
	share   Share
	sources [12]string
	plan    uint64
}

func (w *world) advice() (all []placement) {
	for _, m := range w.mirrors {
		all = append(all, placement{m.Share, [12]string(m.sources), m.plan.Sum()})
	}
	return all
}

func settledWorld(t testing.TB, n int) *world {
	w := newWorld(t, n)
	w.run(time.Minute)
	return w
}

func TestEachRegionFetchesOneCopyThroughItsStrongRelays(t *testing.T) {
	w := newWorld(t, 250)
	w.run(1200 * time.Millisecond)
	w.run(20*time.Second, w.wantNoHole)
	w.wantOneCopyForEachRegion()
	starts := map[float64]bool{}
	for _, m := range w.seeds() {
		starts[math.Round(m.Share.Start*1000)] = true
	}
	if len(starts) != seedGroups*groupSize {
		t.Errorf("the arcs start at only %d places", len(starts))
	}
}

func TestSmallFleetsFetchThreeCopiesAtMost(t *testing.T) {
	for n := 1; n <= 40; n++ {
		w := settledWorld(t, n)
		if least, most := copies(w.seeds()); least != min(n, seedGroups) || most != least {
			t.Errorf("%d relays fetch %d to %d copies", n, least, most)
		}
	}
}

func TestNoiseAndANewLeaderMoveNothing(t *testing.T) {
	w := settledWorld(t, 250)
	before := w.advice()
	unchanged := func() {
		if !slices.Equal(w.advice(), before) {
			t.Fatal("the advice changed")
		}
	}
	w.run(40*time.Second, unchanged)
	if sent := w.mirrors[0].advice.Sources; sent != nil {
		t.Errorf("unchanged sources were sent again: %v", sent)
	}
	w.elect()
	w.run(40*time.Second, unchanged)
}

func TestADeadSeedIsReplacedAndNoOtherMoves(t *testing.T) {
	w := settledWorld(t, 250)
	before := map[*simulated]Share{}
	for _, m := range w.seeds() {
		before[m] = m.Share
	}
	w.seeds()[0].dead = true
	w.run(12 * time.Second)
	w.wantOneCopyForEachRegion()
	for m, share := range before {
		if m.Share != share {
			t.Errorf("%s moved", m.name)
		}
	}
}

func TestSharesFollowTheLinksAndLeaveNoHole(t *testing.T) {
	w := settledWorld(t, 250)
	for _, m := range w.mirrors {
		m.fast = !m.fast
	}
	w.run(2*checkInEvery, w.wantNoHole)
	w.wantOneCopyForEachRegion()
}

func TestAFewLiarsAreNoMoreThanStrong(t *testing.T) {
	w := newWorld(t, 100)
	for _, m := range w.mirrors {
		m.fast = false
	}
	for _, m := range w.mirrors[:3] {
		m.claim = 1e12
	}
	w.run(time.Minute)
	if got := len(w.seeds()); got != seedGroups*groupSize {
		t.Errorf("there are %d seeds", got)
	}
}

func TestSourcesAreNearStrongAndEvenlyFollowed(t *testing.T) {
	w := settledWorld(t, 600)
	followers := map[*simulated]int{}
	for _, m := range w.mirrors {
		if len(m.sources) != sourceCount || slices.Contains(m.sources, m.URL) {
			t.Fatalf("%s has sources %v", m.name, m.sources)
		}
		for i, url := range m.sources {
			source := w.byURL[url]
			far := i%farEvery == farEvery-1
			if !source.fast || far != (source.region != m.region) || (i < seedsForMirror && source.Share.Empty()) {
				t.Fatalf("source %d of %+v is %+v", i, m, source)
			}
			if !m.Share.Empty() && !far && i <= seedsForSeed && source.Share.Empty() {
				t.Fatalf("source %d of a seed is no seed", i)
			}
			if i < 12 {
				followers[source]++
			}
		}
	}
	for m, count := range followers {
		if m.Share.Empty() && count > 50 || count > 100 { // the mean is 28
			t.Errorf("%s has %d followers", m.name, count)
		}
	}
}

func TestRelaysThatFallBehindServeOnlyEachOther(t *testing.T) {
	w := settledWorld(t, 250)
	for _, m := range w.mirrors[:150] {
		m.frozen = true
	}
	w.publish()
	w.run(behindAfter + 2*checkInEvery)
	for _, m := range w.mirrors[150:] {
		if slices.ContainsFunc(m.sources, func(url string) bool { return w.byURL[url].frozen }) {
			t.Fatalf("%s is told to follow a relay that is behind", m.name)
		}
	}
	if slices.ContainsFunc(w.seeds(), func(m *simulated) bool { return m.frozen }) {
		t.Error("a seed is behind")
	}
}

func TestAColdFleetIsJoinedUpAtOnce(t *testing.T) {
	w := newWorld(t, 100)
	for _, m := range w.mirrors {
		m.Version = 0
		m.next = m.next.Add(time.Minute)
	}
	w.run(time.Minute + 3*time.Second)
	w.wantNoHole()
	for _, m := range w.mirrors {
		if len(m.sources) != sourceCount {
			t.Fatalf("%s has %d sources", m.name, len(m.sources))
		}
	}
}

func TestMirrorsOutsideTheMeshOnlyFollow(t *testing.T) {
	w := newWorld(t, 100)
	for _, m := range w.mirrors[:50] {
		m.Mesh = false
	}
	w.run(time.Minute)
	for _, m := range w.mirrors {
		if !m.Mesh && (!m.Share.Empty() || len(m.sources) != treeSourceCount) {
			t.Errorf("%s has share %v and sources %v", m.name, m.Share, m.sources)
		}
		if slices.ContainsFunc(m.sources, func(url string) bool { return !w.byURL[url].Mesh }) {
			t.Errorf("%s is told to follow a mirror outside the mesh", m.name)
		}
	}
}

func TestASpanCoversBothArcs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		a := Share{random.Float64(), random.Float64()}
		b := Share{random.Float64(), random.Float64()}
		span := a.span(b)
		point := random.Float64()
		if !span.valid() || (!span.Contains(point) && (a.Contains(point) || b.Contains(point))) {
			t.Fatalf("%v and %v have the span %v", a, b, span)
		}
	}
}

func BenchmarkTenSecondsOf2000Mirrors(b *testing.B) {
	w := settledWorld(b, 2000)
	for b.Loop() {
		w.run(checkInEvery)
	}
}

func TestAFewOutliersMakeNoRegion(t *testing.T) {
	w := newWorld(t, 100)
	for i, m := range w.mirrors {
		m.region = 0
		if i%25 == 3 { // four slow ones
			m.region = 1 + i%2
			m.fast = false
		}
	}
	w.run(time.Minute)
	if slices.ContainsFunc(w.seeds(), func(m *simulated) bool { return m.region != 0 }) {
		t.Error("an outlier is a seed")
	}
	w.wantNoHole()
}

func TestEveryStrongRelayOfASmallRegionIsASeedAndADeathCostsLittle(t *testing.T) {
	w := newWorld(t, 250)
	w.register.groupSize = maxGroupSize
	w.run(time.Minute)
	for _, m := range w.mirrors {
		if m.fast == m.Share.Empty() {
			t.Errorf("%s is fast: %v, and has share %v", m.name, m.fast, m.Share)
		}
	}
	w.seeds()[0].dead = true
	w.run(time.Minute, func() {
		var fetched float64
		for _, m := range w.seeds() {
			fetched += m.Share.Width
		}
		if fetched < seedGroups-0.2 || fetched > seedGroups+1 {
			t.Fatalf("the seeds fetch %.1f copies", fetched)
		}
	})
	if least, most := copies(w.seeds()); least != seedGroups || most != seedGroups {
		t.Errorf("they end up fetching %d to %d copies", least, most)
	}
}
