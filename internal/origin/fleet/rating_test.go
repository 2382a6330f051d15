package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// feeds returns how many mirrors have m among their holders or feeders.
func (w *world) feeds(m *simulated) (followers int) {
	for _, other := range w.mirrors {
		if !other.dead && slices.Contains(other.plan.Sources(), m.URL) {
			followers++
		}
	}
	return followers
}

func (w *world) wantEveryStrongRelayAtWork() {
	w.t.Helper()
	for _, m := range w.mirrors {
		if m.fast && (m.plan.Self.Weight != fullWeight || w.feeds(m) == 0) {
			w.t.Fatalf("%s is at %s, rated %v, and feeds %d", m.name, m.plan.Self, w.view(m).Rating, w.feeds(m))
		}
	}
}

func TestNoRelayLosesItsStandingToManyFaults(t *testing.T) {
	w := busyWorld(t, 140)
	for round := range 30 {
		struck := mapped(w.random.Perm(len(w.mirrors))[:len(w.mirrors)/10], func(i int) *simulated { return w.mirrors[i] })
		wasFast := mapped(struck, func(m *simulated) bool { return m.fast })
		for _, m := range struck {
			m.dead, m.fast = round%2 == 0, false // dead, or busy
		}
		if round%3 == 0 {
			w.elect()
		}
		w.run(20 * time.Second)
		for i, m := range struck {
			m.dead, m.fast = false, wasFast[i]
		}
		w.run(time.Minute)
	}
	w.run(time.Minute)
	w.wantEveryStrongRelayAtWork()
	w.wantWellFed()
}

func TestRatingsOutlastALeaderAndARestartOfEveryMirror(t *testing.T) {
	w := busyWorld(t, 100)
	w.elect()
	for _, m := range w.mirrors {
		m.Advised, m.cold, m.Link = false, true, Link{}
	}
	w.run(time.Minute)
	w.wantEveryStrongRelayAtWork()
	w.wantWellFed()
}

func TestARelayThatBoastsGetsOnlyRareTrials(t *testing.T) {
	w := busyWorld(t, 200)
	most := slices.Max(mapped(w.mirrors, func(m *simulated) int {
		if m.plan.Share() > 0 {
			return 0
		}
		return w.feeds(m)
	}))
	liar := w.join("liar")
	liar.claim = 1e12
	var tried, steps int
	w.run(10*time.Minute, func() {
		if w.now.Nanosecond() != 0 {
			return
		}
		followers := w.feeds(liar)
		if liar.plan.Share() > 0 || followers > most/2 {
			t.Fatalf("it is at %s and feeds %d, where a proven relay feeds %d", liar.plan.Self, followers, most)
		}
		steps++
		tried += min(followers, 1)
	})
	if tried == 0 || tried > steps/5 {
		t.Errorf("it fed someone for %d s of %d", tried, steps)
	}
}

func TestANewStrongRelayEarnsAFullShare(t *testing.T) {
	w := busyWorld(t, 200)
	w.join("new").fast = true
	w.run(time.Minute)
	w.wantEveryStrongRelayAtWork()
}

func TestAFewFollowersCannotTalkARelayDown(t *testing.T) {
	w := busyWorld(t, 200)
	w.run(time.Minute, func() {
		for _, m := range w.mirrors[:3] {
			report := m.Report
			report.Received, report.PassedOver = map[string]uint64{"http://origin": 1e9}, mapped(w.mirrors[:MaxEntries], func(m *simulated) string { return m.URL })
			copy(report.PassedOver, m.Sources)
			if _, err := w.register.CheckIn(m.name, report, w.now); err != nil {
				t.Fatal(err)
			}
		}
	})
	w.wantEveryStrongRelayAtWork()
}

// transfer has 20 followers each say that they got so many bytes from a holder in that time. It reports whether that made it lag.
func (r *rating) transfer(at time.Time, bytes float64, took time.Duration, passedOver bool) (lags bool) {
	const followers = 20
	r.evidence = nil
	for range followers {
		s := sample{at: at, bytes: bytes, waited: took, sending: took, need: ampleRate / 8, pace: ampleRate, passedOver: passedOver, fewest: followers, most: followers}
		lags = r.hear(new(node), s, followers, true, time.Minute) || lags
	}
	return lags
}

func TestOnlyTellingEvidenceLowersARating(t *testing.T) {
	for name, c := range map[string]struct {
		sent       units.Rate
		bytes      float64
		passedOver bool
		lagsIn     int // which of three transfers, from 1; or 0
	}{
		"a small change":                          {0, 20e3, false, 0},
		"a small change that it holds up":         {0, 20e3, true, 1},
		"a weak uplink":                           {6e6, 200e3, false, 1},
		"a small share, at a relay that is quick": {40e6, 200e3, false, 2},
		"one that says so, and is passed over":    {40e6, 200e3, true, 1},
	} {
		var r rating
		now := time.Unix(1e9, 0)
		r.claim(Link{Sent: c.sent}, Link{}, 0, now)
		lagsIn := 0
		for i := 1; i <= 3 && lagsIn == 0; i++ {
			if r.transfer(now.Add(time.Duration(i)*time.Minute), c.bytes, 600*time.Millisecond, c.passedOver) {
				lagsIn = i
			}
		}
		if lagsIn != c.lagsIn {
			t.Errorf("%s: it lagged in transfer %d, want %d", name, lagsIn, c.lagsIn)
		}
	}
}

func TestAQuickDownlinkEarnsAWeakUplinkOneTrial(t *testing.T) {
	var r rating
	now := time.Unix(1e9, 0)
	cable := Link{Down: 30e6, Sent: 6e6}
	r.claim(cable, Link{}, 1, now)
	if !r.Promising || !r.transfer(now, 200e3, time.Second, false) {
		t.Fatalf("it had no trial: %+v", r)
	}
	now = now.Add(time.Minute)
	if r.claim(cable, Link{}, 1, now); r.Promising || r.rate() >= ampleRate {
		t.Errorf("the same link earned another: %+v", r)
	}
	if r.claim(Link{Down: 100e6}, Link{}, 1, now); !r.Promising || r.rate() < trialRate {
		t.Errorf("a better link earned none: %+v", r)
	}
}

func TestARelayThatLaggedWhileItsWholeRegionCrawledIsTriedOnceMore(t *testing.T) {
	var r rating
	now := time.Unix(1e9, 0)
	link := Link{Down: 30e6, Sent: 5e6}
	r.claim(link, Link{}, 1, now)
	for _, again := range []bool{true, false} {
		r.lag(finding{followers: 20, bytes: 200e3, sending: time.Second, pace: ampleRate / 8}, now)
		now = now.Add(time.Minute)
		if r.claim(link, Link{}, 1, now); (r.rate() >= trialRate) != again {
			t.Fatalf("it is rated at %v", r.rate())
		}
	}
}

func TestABurstMakesNoWeakRelayAHolderBesideStrongOnes(t *testing.T) {
	w := newWorld(t, 60)
	for _, m := range w.mirrors {
		m.Version, m.cold, m.Link.Sent = 0, true, 6e6 // so no follower has anything to say
		if m.fast {
			m.Link.Sent = 40e6
		}
	}
	burst := slices.IndexFunc(w.mirrors, func(m *simulated) bool { return !m.fast && m.region == 0 })
	w.mirrors[burst].Link.Sent = 10e6
	w.run(time.Minute)
	if !w.register.planner.nodes[w.mirrors[burst].name].rating.Promising {
		t.Fatal("it isn't promising")
	}
	for _, m := range w.holders() {
		if !m.fast {
			t.Errorf("%s is a holder", m.name)
		}
	}
}

func TestARegionHasFewHoldersUntilItsFirstCopyIsOver(t *testing.T) {
	w := newWorld(t, 200)
	for _, m := range w.mirrors {
		m.Version = 0
	}
	w.run(time.Minute)
	during := len(w.holders())
	w.publish()
	w.run(time.Minute)
	if after := len(w.holders()); during != originCopies*firstHolders || after < originCopies*groupHolders {
		t.Errorf("three regions had %d holders during their first copy, and %d afterwards", during, after)
	}
}
