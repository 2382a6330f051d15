package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

// Each test here fails without one rule that the tests of whole fleets don't need.

// oneRegion is a world whose relays are all near the origin, and all claim that rate.
func oneRegion(t *testing.T, n int, rate units.Rate) *world {
	w := newWorld(t, n)
	for _, m := range w.mirrors {
		m.region = 0
		m.claim, m.fast = rate, rate > ampleRate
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
	before := w.register.planner.centres
	w.run(2*time.Minute, func() {
		if now := w.register.planner.centres; !slices.Equal(now, before) {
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

func TestAHolderFromBeforeAnyMeasurementMustEarnItsPlace(t *testing.T) {
	w := oneRegion(t, 40, 0)
	for _, m := range w.mirrors {
		m.cold = true
	}
	w.run(time.Minute)
	holder := w.holders()[0]
	for _, m := range w.mirrors {
		m.claim = 30e6
		m.next = w.now.Add(time.Second)
	}
	holder.claim = 14e6
	holder.next = w.now
	w.run(time.Minute)
	if holder.plan.Share() > 0 {
		t.Error("it is still a holder")
	}
}

func TestTheFirstFewToBeMeasuredDoNotTakeOver(t *testing.T) {
	w := oneRegion(t, 60, 0)
	for i, m := range w.mirrors {
		m.cold = i >= 5
	}
	w.run(time.Minute)
	if got := len(w.holders()); got != originCopies*fewHolders {
		t.Errorf("there are %d holders", got)
	}
}

func TestHoldersStayWhileAVersionSpreads(t *testing.T) {
	w := oneRegion(t, 60, 30e6)
	w.run(time.Minute)
	late := w.holders()[0]
	share := late.plan.Share()
	late.frozen = true
	w.publish()
	w.run(roundFor(0) - time.Second)
	if late.plan.Share() != share {
		t.Error("a holder lost its share within the time that it has")
	}
}

func TestAStoppedOrLimitedRelayIsNoHolder(t *testing.T) {
	w := oneRegion(t, 20, 30e6)
	w.mirrors[0].Stopped = true
	w.mirrors[1].Link.Up = 1e6
	w.run(time.Minute)
	if w.followed(w.mirrors[0]) || w.mirrors[0].plan.Share() > 0 || w.mirrors[1].plan.Share() > 0 {
		t.Errorf("got %+v and %+v", w.mirrors[0], w.mirrors[1])
	}
}

// join adds a fast relay near the origin.
func (w *world) join(name string) *simulated {
	m := &simulated{name: name, claim: 30e6, Report: Report{URL: "http://" + name, Relay: true, Version: w.version}}
	w.mirrors = append(w.mirrors, m)
	w.byURL[m.URL] = m
	return m
}

func TestALeafThatStartsWithTheRelaysSoonHasSources(t *testing.T) {
	w := newWorld(t, 0)
	relay := w.join("relay")
	leaf := w.join("leaf")
	leaf.URL = ""
	w.run(1500 * time.Millisecond)
	if len(leaf.sources) != 1 || relay.plan.Share() != 1 {
		t.Errorf("the leaf has sources %v, and the relay share %v", leaf.sources, relay.plan.Share())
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

// Only holders listen to the origin, and elections may follow each other faster than a register settles.
func TestANewLeaderDoesNotWaitToGiveHoldersToAFleetWithNone(t *testing.T) {
	w := settledWorld(t, 5)
	w.register = NewRegister([]string{"http://origin"}, trust.Root{Version: w.version, Stamp: w.now.Unix()}, w.register.Told(), nil, w.now)
	for _, m := range w.mirrors {
		m.plan = Plan{} // as after a new disk, or an upgrade
		m.next = w.now
	}
	w.mirrors[0].dead = true
	w.run(3 * time.Second)
	w.run(20*time.Second, w.wantNoHole, w.wantThreeCopies)
}

// The leader can't yet know that one of the holders that it remembers is dead.
func TestANewLeaderDoesNotWaitToGiveMirrorsTheirPlansAgain(t *testing.T) {
	w := settledWorld(t, 5)
	w.elect()
	for _, m := range w.mirrors {
		m.plan = Plan{} // as after a new disk, or an upgrade
		m.next = w.now
	}
	w.mirrors[0].dead = true
	w.run(3 * time.Second)
	w.run(20*time.Second, w.wantAtMost(originCopies), func() {
		for _, m := range w.mirrors[1:] {
			for w.source(m, 0) != nil {
				m = w.source(m, 0)
			}
			if m.plan.Share() == 0 {
				t.Fatalf("a route ends at %s, which is no holder", m.name)
			}
		}
	})
	w.wantNoHole()
}

// While a large fleet makes its first copies, rates swing more than any margin allows for.
func TestRelaysThatKeepComingAndGoingDoNotMultiplyTheCopies(t *testing.T) {
	w := oneRegion(t, 200, 30e6)
	w.run(time.Minute)
	var copies, steps float64
	w.run(3*time.Minute, func() {
		m := w.mirrors[w.random.IntN(len(w.mirrors))]
		m.claim = units.Rate(2e6 + w.random.Int64N(38e6))
		for _, holder := range w.holders() {
			copies += holder.plan.Share()
		}
		steps++
	})
	if mean := copies / steps; mean > 1.25*originCopies {
		t.Errorf("the holders fetch %.1f copies on average", mean)
	}
}

// A long transfer shows many fast downlinks at once, behind some of which are weak uplinks.
func TestAMirrorHasOneFeederOnTrialAtMost(t *testing.T) {
	w := settledWorld(t, 400)
	for i, m := range w.mirrors {
		if !m.fast && i%13 < 3 {
			m.claim = 30e6
		}
	}
	most := 0
	w.run(30*time.Second, func() {
		for _, m := range w.mirrors {
			weak := slices.DeleteFunc(slices.Clone(m.plan.Feeders), func(r Relay) bool { return w.byURL[r.URL].fast })
			most = max(most, len(weak))
		}
	})
	if most != 1 {
		t.Errorf("a mirror had up to %d weak feeders", most)
	}
}

func TestARelaysOwnMeasureSaysWhetherItIsOnTrial(t *testing.T) {
	for name, c := range map[string]struct {
		proven, sent units.Rate
		onTrial      bool
	}{
		"a burst misled its followers":   {proven: 27e6, sent: 6e6, onTrial: true},
		"it has had few followers":       {sent: 45e6},
		"behind a proxy, and proven":     {proven: 27e6},
		"behind a proxy, and not proven": {onTrial: true},
	} {
		n := node{peak: Link{Sent: c.sent}}
		n.rating.Proven, n.rating.measures = c.proven, c.sent > 0
		if n.onTrial() != c.onTrial {
			t.Errorf("%s: on trial is %v", name, n.onTrial())
		}
	}
}
