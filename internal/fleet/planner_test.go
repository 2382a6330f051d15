package fleet

import (
	"math"
	"slices"
	"testing"
	"time"
)

func busyWorld(t *testing.T, n int) *world {
	t.Parallel()
	w := newWorld(t, n)
	w.traffic = true
	w.run(time.Minute)
	return w
}

func (w *world) holders() []*simulated {
	return slices.DeleteFunc(slices.Clone(w.mirrors), func(m *simulated) bool { return m.dead || m.plan.Share() == 0 })
}

// source follows m's route for an object to the first relay that would keep its request waiting.
func (w *world) source(m *simulated, n int) *simulated {
	for _, relay := range m.plan.Route(nthObject(n)) {
		if s := w.byURL[relay.URL]; !s.dead && s.plan.Self.Above(m.plan.Self, nthObject(n)) {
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

// wantWellFed requires three copies from the origin, and that only fast relays of a mirror's own region feed it, about equally.
func (w *world) wantWellFed() {
	w.t.Helper()
	if got := w.originCopies(); got != originCopies {
		w.t.Errorf("the origin would send %.2f copies", got)
	}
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
