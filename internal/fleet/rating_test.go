package fleet

import (
	"slices"
	"testing"
	"time"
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
