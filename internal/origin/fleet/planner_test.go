package fleet

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func busyWorld(t *testing.T, n int) *world {
	t.Parallel()
	return settledWorld(t, n)
}

func (w *world) holders() []*simulated {
	return slices.DeleteFunc(slices.Clone(w.mirrors), func(m *simulated) bool { return m.dead || m.plan.Share() == 0 })
}

// source follows m's route for an object to the first relay that would keep its request waiting.
func (w *world) source(m *simulated, n int) *simulated {
	for _, url := range m.plan.Route(nthObject(n)) {
		if s := w.byURL[url]; !s.dead && s.plan.Self.Above(m.plan.Self, nthObject(n)) {
			return s
		}
	}
	return nil
}

// originCopies is how many copies of a change the mirrors that have started would take from the origin.
func (w *world) originCopies() (copies float64) {
	const objects = 16
	for n := range objects {
		for _, m := range w.mirrors {
			if m.started && !m.dead && w.source(m, n) == nil {
				copies += 1.0 / objects
			}
		}
	}
	return copies
}

func (w *world) wantAtMost(copies float64) func() {
	return func() {
		if w.now.Nanosecond()%5e8 != 0 {
			return
		}
		if got := w.originCopies(); got > copies {
			w.t.Fatalf("the origin would send %.2f copies", got)
		}
	}
}

func (w *world) wantThreeCopies() {
	w.t.Helper()
	if got := w.originCopies(); got != originCopies {
		w.t.Fatalf("the origin would send %.2f copies", got)
	}
}

// wantWellFed requires three copies from the origin, and that only fast relays of a mirror's own region feed it, about equally.
func (w *world) wantWellFed() {
	w.t.Helper()
	w.wantThreeCopies()
	sends := map[*simulated]float64{}
	for _, m := range w.mirrors {
		for _, url := range m.plan.Sources() {
			source := w.byURL[url]
			if m.dead {
				continue
			}
			if !source.fast || source.dead || source.region != m.region {
				w.t.Fatalf("%s at %s is fed by %s at %s", m.name, m.plan.Self, source.name, source.plan.Self)
			}
			sends[source] += 1 / float64(len(m.plan.Holders)+len(m.plan.Feeders))
		}
	}
	for m, copies := range sends {
		if copies > 4 {
			w.t.Errorf("%s at %s sends %.2f copies", m.name, m.plan.Self, copies)
		}
	}
}

func TestAColdFleetOfAnySizeSparesTheOriginFromTheStart(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 5, 9, 24, 60, 600} {
		w := newWorld(t, n)
		for _, m := range w.mirrors {
			m.Version, m.cold = 0, true
		}
		w.run(4*time.Second, w.wantAtMost(4.5))
		if slices.ContainsFunc(w.mirrors, func(m *simulated) bool { return !m.started }) {
			t.Errorf("not all of %d mirrors have started", n)
		}
		w.run(checkInEvery)
		if got := w.originCopies(); got != math.Min(float64(n), originCopies) {
			t.Errorf("%d mirrors take %.2f copies", n, got)
		}
	}
}

func TestOnlyStrongRelaysFeedFastMirrors(t *testing.T) {
	w := busyWorld(t, 600)
	w.wantWellFed()
	if got := len(w.holders()); got != originCopies*groupHolders {
		t.Errorf("there are %d holders", got)
	}
}

func TestPlansFollowTheLinksWithoutAFlood(t *testing.T) {
	w := busyWorld(t, 250)
	for _, m := range w.mirrors {
		m.fast = !m.fast
	}
	var mean float64
	for range 20 {
		w.run(time.Second, w.wantAtMost(3*originCopies), w.wantNoHole)
		mean += w.originCopies() / 20
	}
	if mean > 4.5 {
		t.Errorf("the origin would send %.2f copies meanwhile", mean)
	}
	w.wantOneGroupInEachRegion()
	w.wantWellFed()
}

func TestPlansMendSoonAfterTheLeaderAndATenthOfTheRelaysDie(t *testing.T) {
	w := busyWorld(t, 600)
	for i, m := range w.mirrors {
		m.dead = i%10 == 3
	}
	w.holders()[0].dead = true
	w.elect()
	w.run(2*checkInEvery, w.wantAtMost(5))
	w.run(checkInEvery)
	w.wantWellFed()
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
	if sent := w.mirrors[0].advice.Spares; sent != nil {
		t.Errorf("unchanged sources were sent again: %v", sent)
	}
	w.elect()
	w.run(40*time.Second, unchanged)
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
	if got := len(w.holders()); got != originCopies*fewHolders {
		t.Errorf("there are %d holders", got)
	}
}

func TestRelaysThatFallBehindServeOnlyEachOther(t *testing.T) {
	w := settledWorld(t, 250)
	for _, m := range w.mirrors[:150] {
		m.frozen = true
	}
	w.publish()
	w.run(roundFor(0) + 2*checkInEvery)
	for _, m := range w.mirrors[150:] {
		if slices.ContainsFunc(m.follows(), func(url string) bool { return w.byURL[url].frozen }) {
			t.Fatalf("%s is told to follow a relay that is behind", m.name)
		}
	}
	if slices.ContainsFunc(w.holders(), func(m *simulated) bool { return m.frozen }) {
		t.Error("a holder is behind")
	}
}

func TestAColdFleetIsJoinedUpAtOnce(t *testing.T) {
	for _, measures := range []bool{false, true} {
		w := newWorld(t, 100)
		for _, m := range w.mirrors {
			m.Version, m.cold = 0, !measures
			m.next = m.next.Add(time.Minute)
		}
		w.run(time.Minute + 3*time.Second)
		// The first measurements move holders, and until all have heard of that some objects have two.
		if got := w.originCopies(); got < originCopies || (got > originCopies && !measures) {
			t.Errorf("the origin would send %.2f copies", got)
		}
		for _, m := range w.mirrors {
			if len(m.sources) != spareCount {
				t.Fatalf("%s has %d sources", m.name, len(m.sources))
			}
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
	if slices.ContainsFunc(w.holders(), func(m *simulated) bool { return m.region != 0 }) {
		t.Error("an outlier is a holder")
	}
	w.wantThreeCopies()
}

func TestSmallFleetsFetchThreeCopiesAtMost(t *testing.T) {
	for n := 1; n <= 40; n++ {
		if got := settledWorld(t, n).originCopies(); got != float64(min(n, originCopies)) {
			t.Errorf("%d relays fetch %.2f copies", n, got)
		}
	}
}

func TestADeadHolderIsReplacedAndFewOthersMove(t *testing.T) {
	w := busyWorld(t, 600)
	before := map[*simulated]Place{}
	for _, m := range w.mirrors {
		before[m] = m.plan.Self
	}
	dead := w.holders()[0]
	dead.dead = true
	w.run(12*time.Second, w.wantAtMost(3.5))
	w.wantThreeCopies()
	if got := len(w.holders()); got != originCopies*groupHolders {
		t.Errorf("there are %d holders", got)
	}
	if moved := slices.DeleteFunc(slices.Clone(w.mirrors), func(m *simulated) bool { return m.plan.Self == before[m] }); len(moved) > 4 {
		t.Errorf("%d relays moved, where one for each level would do", len(moved))
	}
}

func TestHoldersThatStopAreReplacedAtOnce(t *testing.T) {
	w := oneRegion(t, 200, 30e6)
	w.run(time.Minute)
	for _, m := range w.holders()[:5] {
		m.Stopped = true
		w.checkIn(m)
		m.dead = true
	}
	w.run(4*time.Second, w.wantAtMost(4))
	w.wantThreeCopies()
	if got := len(w.holders()); got != originCopies*groupHolders {
		t.Errorf("there are %d holders", got)
	}
}

func TestEveryRelayInAPlanIsStrongAndEvenlyFollowed(t *testing.T) {
	w := busyWorld(t, 600)
	followers := map[*simulated]int{}
	for _, m := range w.mirrors {
		for _, relay := range slices.Concat(m.plan.Holders, m.plan.Feeders, m.plan.Standby) {
			source := w.byURL[relay.URL]
			if !source.fast {
				t.Fatalf("%s at %s has %s at %s, in region %d", m.name, m.plan.Self, source.name, source.plan.Self, source.region)
			}
			followers[source]++
		}
	}
	for m, count := range followers {
		if (m.plan.Self.Level > dividedLevel && count > 50) || count > 100 {
			t.Errorf("%s at %s has %d followers", m.name, m.plan.Self, count)
		}
	}
}

// Spares are for when the plan's relays fail. If all were strong, they would fail with those.
func TestSparesAreNearAndMostlyStrong(t *testing.T) {
	w := busyWorld(t, 600)
	strong := 0
	for _, m := range w.mirrors {
		if len(m.sources) != spareCount || slices.Contains(m.sources, m.URL) {
			t.Fatalf("%s has spares %v", m.name, m.sources)
		}
		for i, url := range m.sources {
			if far := i%farEvery == farEvery-1; far != (w.byURL[url].region != m.region) {
				t.Fatalf("spare %d of %s is in region %d", i, m.name, w.byURL[url].region)
			}
			if w.byURL[url].fast {
				strong++
			}
		}
	}
	if share := float64(strong) / float64(spareCount*len(w.mirrors)); share < 0.8 {
		t.Errorf("only %.2f of the spares are strong", share)
	}
}

func TestSlowMirrorsEachHaveOneWeakRelay(t *testing.T) {
	w := busyWorld(t, 100)
	var slow []*simulated
	for i := range 40 {
		m := w.join(fmt.Sprint("slow", i))
		m.Relay, m.claim, m.region, m.cold = false, 1.2e6, i%3, true
		slow = append(slow, m)
	}
	w.run(time.Minute)
	fed := map[*simulated]int{}
	for _, m := range slow {
		feeder := w.source(m, 0)
		if fed[feeder]++; len(m.plan.Feeders) != 1 || feeder.fast || feeder.region != m.region || fed[feeder] > slowEach {
			t.Fatalf("%s has the plan %+v", m.name, m.plan)
		}
	}
}

func TestAReleaseWithoutPlansFeedsOnlyWhereNoOtherCan(t *testing.T) {
	w := newWorld(t, 60)
	for i, m := range w.mirrors {
		m.old = i%2 == 0
		m.Relay = m.old
	}
	feedsAny := func(old bool) bool {
		return slices.ContainsFunc(w.mirrors, func(m *simulated) bool {
			return slices.ContainsFunc(m.plan.Sources(), func(url string) bool { return w.byURL[url].old == old })
		})
	}
	w.run(time.Minute)
	if slices.ContainsFunc(w.mirrors, func(m *simulated) bool { return !m.old && m.plan.FromOrigin() }) {
		t.Error("a mirror is sent to the origin, past thirty relays")
	}
	for _, m := range w.mirrors {
		m.Relay = true
	}
	w.run(time.Minute)
	if feedsAny(true) || !feedsAny(false) {
		t.Error("the new release has not taken over")
	}
}

func TestLateComersDoNotFetchTheirFirstCopiesFromTheOrigin(t *testing.T) {
	w := settledWorld(t, 3)
	for i := range 40 {
		m := w.join(fmt.Sprint("late", i))
		m.Version = 0
	}
	w.run(time.Minute, w.wantThreeCopies)
	if got := len(w.holders()); got != 3 {
		t.Errorf("there are %d holders", got)
	}
}

func TestALargeFleetChecksInLessOften(t *testing.T) {
	w := newWorld(t, 5000)
	for _, m := range w.mirrors {
		m.URL, m.Relay = "", false
	}
	w.run(time.Minute)
	if m := w.mirrors[0]; m.advice.Next != 25*time.Second {
		t.Errorf("a mirror is told to check in after %v", m.advice.Next)
	}
	w.mirrors[0].dead = true
	if w.run(45 * time.Second); !w.view(w.mirrors[0]).Alive {
		t.Error("it is silent before it has missed three check-ins")
	}
}

func TestEachRegionSoonFetchesOneCopyThroughItsStrongRelays(t *testing.T) {
	w := newWorld(t, 250)
	w.run(1200 * time.Millisecond)
	w.run(20*time.Second, w.wantNoHole)
	w.wantOneGroupInEachRegion()
}

// wantOneGroupInEachRegion also requires that only fast relays are holders.
func (w *world) wantOneGroupInEachRegion() {
	w.t.Helper()
	w.wantThreeCopies()
	for region := range regionRTTs {
		holders := slices.DeleteFunc(w.holders(), func(m *simulated) bool { return m.region != region })
		weak := slices.ContainsFunc(holders, func(m *simulated) bool { return !m.fast })
		strong := 0 // trials end once a region has enough feeders, so not every fast relay is found
		for _, m := range w.mirrors {
			if m.region == region && !m.dead && w.register.planner.nodes[m.name].likelyStrong() {
				strong++
			}
		}
		if weak || len(holders) < fewHolders || len(holders) != min(strong, groupHolders) {
			w.t.Errorf("region %d has %d holders, of %d strong relays; some are weak: %t", region, len(holders), strong, weak)
		}
	}
}

func TestAHolderThatStartsWithItsOriginKeepsItsShareUntilChecked(t *testing.T) {
	w := newWorld(t, 0)
	m := w.join("m")
	holders := holdersOf(holderLevel, 8, 8, 8, 8)
	m.plan = Plan{Self: holders[0].Place, Holders: holders}
	w.checkIn(m)
	if m.plan.Share() != 0.25 {
		t.Errorf("it has %+v", m.plan)
	}
}

// wantNoHole requires that for each object, three holders at least would turn to the origin without waiting.
func (w *world) wantNoHole() {
	holders := w.holders()
	for n := range 16 {
		fetching := slices.DeleteFunc(slices.Clone(holders), func(m *simulated) bool { return w.source(m, n) != nil })
		if len(fetching) < originCopies {
			w.t.Fatalf("an object is fetched only %d times", len(fetching))
		}
	}
}

func TestThreeUnevenRelaysEachFetchACopy(t *testing.T) {
	w := oneRegion(t, 3, 30e6)
	w.mirrors[2].claim = 1e6
	w.run(time.Minute)
	w.wantNoHole()
}

func TestNobodyWaitsForAWeakRelayThatFetchesACopy(t *testing.T) {
	w := oneRegion(t, 4, 30e6)
	weak, leaf := w.mirrors[2], w.mirrors[3]
	weak.claim, leaf.Relay = 1e6, false
	w.run(time.Minute)
	if weak.plan.Share() != 1 || w.feeds(weak) > 0 {
		t.Errorf("it has a share of %.2f, and feeds %d", weak.plan.Share(), w.feeds(weak))
	}
}

func TestADeadHolderIsReplacedAndNoOtherHolderMoves(t *testing.T) {
	w := busyWorld(t, 250)
	before := map[*simulated]Plan{}
	for _, m := range w.holders() {
		before[m] = m.plan
	}
	dead := w.holders()[0]
	dead.dead = true
	delete(before, dead)
	w.run(12 * time.Second)
	w.wantOneGroupInEachRegion()
	for m, plan := range before {
		inherited := func(n int) bool { return dead.plan.Holds(nthObject(n)) && slices.Contains(plan.Sources(), dead.URL) }
		lost := slices.DeleteFunc(plan.Sources(), func(url string) bool { return url == dead.URL || slices.Contains(m.plan.Sources(), url) })
		if m.plan.Self != plan.Self || len(lost) > 0 {
			t.Errorf("%s moved from %+v to %+v", m.name, plan, m.plan)
		}
		for n := range 256 {
			if m.plan.Holds(nthObject(n)) && !plan.Holds(nthObject(n)) && !inherited(n) {
				t.Fatalf("%s took over an object from a live holder", m.name)
			}
		}
	}
}

func TestMirrorsThatFeedNobodyHaveWeakRelaysAsPartners(t *testing.T) {
	w := busyWorld(t, 100)
	var partnered int
	for _, m := range w.mirrors {
		if len(m.plan.Partners) == partnersEach {
			partnered++
		}
		for _, relay := range m.plan.Partners {
			if p := w.byURL[relay.URL]; p == m || p.region != m.region || p.plan.Self.Level != fedLevel || m.plan.Self.Level != fedLevel {
				t.Errorf("%s at %s has the partner %s at %s", m.name, m.plan.Self, p.name, p.plan.Self)
			}
		}
	}
	if partnered < len(w.mirrors)/2 {
		t.Errorf("%d mirrors have all their partners", partnered)
	}
}

func TestARelayIsTrustedAgainAsSoonAsItHasThawed(t *testing.T) {
	w := settledWorld(t, 100)
	relay := w.holders()[0]
	n := w.register.planner.nodes[relay.name]
	before := n.rating.rate()
	freeze := func() {
		relay.dead = true
		w.run(3 * topCheckInEvery)
		if !n.rating.Failed {
			t.Fatal("its followers found no fault")
		}
		relay.dead = false
		w.run(time.Second)
	}
	freeze()
	w.run(roundFor(0), func() {
		if rate := n.rating.rate(); rate < before || n.rating.penalty > 0 {
			t.Fatalf("it is rated %v after %v, with a penalty of %v", rate, before, n.rating.penalty)
		}
	})

	n.rating.lag(finding{failed: true}, w.now) // as when it has checked in, and gives nothing
	w.checkIn(relay)
	w.now = w.now.Add(checkInEvery + lateAfter)
	w.checkIn(relay)
	if n.rating.penalty == 0 {
		t.Error("a pause excused what it had done before")
	}
}
