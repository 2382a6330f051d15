package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/units"
)

// Each test here fails without one rule that the tests of whole fleets don't need.

// oneRegion is a world whose relays are all near the origin, and all claim that rate.
func oneRegion(t *testing.T, n int, rate units.Rate) *world {
	w := newWorld(t, n)
	for _, m := range w.mirrors {
		m.region = 0
		m.claim = rate
	}
	return w
}

// wantSteady runs the world for a minute, calling change at each step, and
// requires that no advice changes.
func (w *world) wantSteady(change func()) {
	w.t.Helper()
	before := w.advice()
	w.run(time.Minute, change, func() {
		if !slices.Equal(w.advice(), before) {
			w.t.Fatal("the advice changed")
		}
	})
}

func TestRegionsDoNotFollowNoise(t *testing.T) {
	w := newWorld(t, 100)
	for i, m := range w.mirrors { // spread evenly, so that many centres are about as good
		m.rtt = time.Duration(1+2*i) * time.Millisecond
	}
	w.run(time.Minute)
	before := w.register.mesh.centres
	w.run(2*time.Minute, func() {
		if now := w.register.mesh.centres; !slices.Equal(now, before) {
			t.Fatalf("the centres moved from %v to %v", before, now)
		}
	})
}

func TestARelayAtTheEdgeOfStrongDoesNotComeAndGo(t *testing.T) {
	w := oneRegion(t, 20, 30e6)
	w.run(time.Minute)
	w.wantSteady(func() { w.mirrors[0].claim = units.Rate(13e6 + w.random.Int64N(7e6)) })
}

func TestNoiseDoesNotReorderWeakRelays(t *testing.T) {
	w := oneRegion(t, 40, 0)
	for i, m := range w.mirrors {
		m.fast = i < 5
	}
	w.run(time.Minute)
	w.wantSteady(func() {})
}

func TestWeakRelaysAreAdvisedByTheirRates(t *testing.T) {
	w := oneRegion(t, 100, 10e6)
	for i, m := range w.mirrors {
		if i < 6 {
			m.claim = 30e6
		} else if i%2 == 0 {
			m.claim = 100e3
		}
	}
	w.run(time.Minute)
	slow := slices.DeleteFunc(w.mirrors[0].sources, func(url string) bool { return w.byURL[url].claim > 100e3 })
	if len(slow) > 2 {
		t.Errorf("%d sources are very slow", len(slow))
	}
}

func TestASeedFromBeforeAnyMeasurementMustEarnItsPlace(t *testing.T) {
	w := oneRegion(t, 40, 0)
	for _, m := range w.mirrors {
		m.cold = true
	}
	w.run(time.Minute)
	seed := w.seeds()[0]
	for _, m := range w.mirrors {
		m.claim = 30e6
		m.next = w.now.Add(time.Second)
	}
	seed.claim = 14e6 // enough to stay strong, but not to become so
	seed.next = w.now
	w.run(time.Minute)
	if !seed.Share.Empty() {
		t.Error("it is still a seed")
	}
}

func TestTheFirstFewToBeMeasuredDoNotTakeOver(t *testing.T) {
	w := oneRegion(t, 60, 0)
	for i, m := range w.mirrors {
		m.cold = i >= 5
	}
	w.run(time.Minute)
	if got := len(w.seeds()); got != seedGroups*groupSize {
		t.Errorf("there are %d seeds", got)
	}
}

func TestThreeUnevenRelaysEachHaveTheWholeRing(t *testing.T) {
	w := oneRegion(t, 3, 30e6)
	w.mirrors[2].claim = 1e6
	w.run(time.Minute)
	w.wantNoHole()
}

func TestSeedsStayWhileAVersionSpreads(t *testing.T) {
	w := oneRegion(t, 60, 30e6)
	w.run(time.Minute)
	late := w.seeds()[0]
	share := late.Share
	late.frozen = true
	w.publish()
	w.run(behindAfter - time.Second)
	if late.Share != share {
		t.Error("a seed lost its share within the time that it has")
	}
}

func TestAStoppedOrLimitedRelayIsNoSeed(t *testing.T) {
	w := oneRegion(t, 20, 30e6)
	w.mirrors[0].Stopped = true
	w.mirrors[1].Link.Up = 1e6
	w.run(time.Minute)
	if w.followed(w.mirrors[0]) || !w.mirrors[0].Share.Empty() || !w.mirrors[1].Share.Empty() {
		t.Errorf("got %+v and %+v", w.mirrors[0], w.mirrors[1])
	}
}

func TestAFreeArcGoesToARelayThatHearsOfItAtOnce(t *testing.T) {
	w := oneRegion(t, 200, 30e6)
	w.run(time.Minute)
	for _, m := range w.seeds()[:5] {
		m.Stopped = true
		w.checkIn(m)
	}
	w.run(4 * time.Second)
	w.wantNoHole()
}

func TestAnArcIsKeptOnlySoLongForASeedThatNeverTakesItUp(t *testing.T) {
	w := oneRegion(t, 3, 30e6)
	w.run(time.Minute)
	leaving := w.mirrors[0]
	leaving.claim = 1e6
	heir := w.join("heir")
	heir.deaf = true
	w.run(handoverTime + 5*time.Second)
	if !leaving.Share.Empty() {
		t.Errorf("it still has %v", leaving.Share)
	}
}

// join adds a fast relay near the origin.
func (w *world) join(name string) *simulated {
	m := &simulated{name: name, claim: 30e6, Report: Report{URL: "http://" + name, Relay: true, Mesh: true, Version: w.version}}
	w.mirrors = append(w.mirrors, m)
	w.byURL[m.URL] = m
	return m
}

func TestWhenAGroupGrowsItsSeedsMoveOnlyALittle(t *testing.T) {
	w := oneRegion(t, 30, 30e6)
	w.run(time.Minute)
	w.join("new")
	w.run(10*time.Second, w.wantNoHole, func() {
		for _, m := range w.seeds() {
			if m.Share.Width > 0.3 {
				t.Fatalf("%s has %v", m.name, m.Share)
			}
		}
	})
}

func TestALeafThatStartsWithTheRelaysSoonHasSources(t *testing.T) {
	w := newWorld(t, 0)
	relay := w.join("relay")
	leaf := w.join("leaf")
	leaf.URL = ""
	w.run(1500 * time.Millisecond)
	if len(leaf.sources) != 1 || relay.Share.Empty() {
		t.Errorf("the leaf has sources %v, and the relay share %v", leaf.sources, relay.Share)
	}
}

func TestAMirrorThatDoesNotRelayIsSoonToldOfAFailedCheck(t *testing.T) {
	w := newWorld(t, 0)
	m := w.join("m")
	m.Relay = false
	m.outcome = &Outcome{Failure: "refused"}
	w.run(1500 * time.Millisecond)
	if m.advice.Unlisted == "" {
		t.Error("it hasn't been told")
	}
}

func TestASeedThatStartsWithItsOriginKeepsItsShareUntilChecked(t *testing.T) {
	w := newWorld(t, 0)
	m := w.join("m")
	m.Share = Share{0.5, 0.25}
	w.checkIn(m)
	if m.Share != (Share{0.5, 0.25}) {
		t.Errorf("it has %v", m.Share)
	}
}

func TestANewLeaderGivesANewMirrorSources(t *testing.T) {
	w := settledWorld(t, 20)
	w.elect()
	w.run(5 * time.Second)
	m := w.join("new")
	w.checkIn(m)
	if len(m.sources) == 0 {
		t.Error("it has none")
	}
}

func TestAnUnlistedMirrorIsCheckedAsSoonAsItRestarts(t *testing.T) {
	w := newWorld(t, 0)
	m := w.join("m")
	m.outcome = &Outcome{Failure: "refused"}
	w.run(40 * time.Second)
	m.outcome = nil
	m.Advised = false
	w.checkIn(m)
	w.run(2 * time.Second)
	if !w.listed(m) {
		t.Error("it isn't listed")
	}
}

func TestWhatChangesDuringACheckIsCheckedAgain(t *testing.T) {
	for name, change := range map[string]func(*simulated){
		"URL":     func(m *simulated) { m.URL = "http://other" },
		"version": func(m *simulated) { m.Version = 1 },
	} {
		w := newWorld(t, 0)
		m := w.join("m")
		m.Version = 0
		w.checkIn(m)
		check := w.register.DueChecks(1, w.now)[0]
		change(m)
		w.checkIn(m)
		w.register.Checked(check, Outcome{}, w.now)
		if len(w.register.DueChecks(1, w.now)) != 1 {
			t.Errorf("a new %s isn't checked", name)
		}
	}
}

// Only seeds listen to the origin, and elections may follow each other faster than a register settles.
func TestANewLeaderDoesNotWaitToGiveSeedsToAFleetWithNone(t *testing.T) {
	w := settledWorld(t, 5)
	w.elect()
	for _, m := range w.mirrors {
		m.Share = Share{} // as after a new disk, or an upgrade
		m.next = w.now
	}
	w.mirrors[0].dead = true
	w.run(3 * time.Second)
	w.run(20*time.Second, w.wantNoHole)
}

// While a large fleet makes its first copies, rates swing more than any margin allows for.
func TestRelaysThatKeepComingAndGoingDoNotMultiplyTheCopies(t *testing.T) {
	w := oneRegion(t, 200, 30e6)
	w.register.groupSize = maxGroupSize
	w.run(time.Minute)
	var copies, steps float64
	w.run(3*time.Minute, func() {
		m := w.mirrors[w.random.IntN(len(w.mirrors))]
		m.claim = units.Rate(2e6 + w.random.Int64N(38e6))
		for _, seed := range w.seeds() {
			copies += seed.Share.Width
		}
		steps++
	})
	if mean := copies / steps; mean > 1.25*seedGroups {
		t.Errorf("the seeds fetch %.1f copies on average", mean)
	}
}
