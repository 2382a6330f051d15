package fleet

import (
	"slices"
	"testing"
	"time"
)

// join adds a mirror that has begun its first copy.
func (w *world) join(link Link, relay bool, left uint64) *mirror {
	m := w.add(link, Report{Relay: relay})
	w.checkIn(m)
	m.Left = left
	return m
}

// copyAt runs for a quarter of a second in which every copy advances at speed. It
// fails if anyone is put under a relay that would keep it waiting, and counts the moves.
func (w *world) copyAt(speed uint64) (moves int) {
	before := w.parents()
	w.run(250 * time.Millisecond)
	for i, m := range w.mirrors {
		parent := w.byURL[m.Parent]
		if m.Version > 0 || m.Parent == before[i] {
			continue
		}
		moves++
		// One that must leave the origin goes where it can. Reports may be a step old.
		if parent != nil && !slices.Contains(origins, before[i]) && parent.Left > m.Left+uint64(parentWait.Seconds()+1)*speed {
			w.t.Fatalf("%s lacks %d bytes, and was moved under a relay that lacks %d", m.name, m.Left, parent.Left)
		}
	}
	for _, m := range w.mirrors {
		m.Left -= min(m.Left, speed/4)
	}
	return moves
}

func (w *world) fedByOrigin() (fed int) {
	for _, url := range origins {
		fed += len(w.children(url))
	}
	return fed
}

func (w *world) beyondTwoChildren() (extra int) {
	for _, m := range w.mirrors {
		extra += max(len(w.children(m.URL))-2, 0)
	}
	return extra
}

func TestAStaggeredColdFleetMovesFewMirrorsAndNoneUnderARelayFarBehind(t *testing.T) {
	const speed = 60e6
	w, moves := newWorld(t), 0
	for i := range 300 + 100 {
		if i < 300 {
			w.join(Link{1200 * mbit, 1200 * mbit}, w.random.IntN(100) < 57, 17e9)
		}
		moves += w.copyAt(speed)
	}
	if fed := w.fedByOrigin(); fed > originFanOut || moves > 300/6 {
		t.Errorf("the origin feeds %d mirrors, and %d were moved", fed, moves)
	}
	// In this order under half of the early ones relay, so some are a third child,
	// and by the time that there is room elsewhere they are far ahead of it.
	for i, m := range w.mirrors {
		if children := len(w.children(m.URL)); children > 2+rank(i < 100) || m.probes != 1 || !w.leadsToOrigin(m) {
			t.Fatalf("mirror %d has %d children and made %d probes", i, children, m.probes)
		}
	}
	extra := w.beyondTwoChildren()
	if extra > 300/12 {
		t.Errorf("%d mirrors are a third child", extra)
	}

	// The earliest end their copies and measure again. That must not send the rest
	// to the origin, and may move only as many as those mirrors can feed.
	early := w.mirrors[:20]
	moves = 0
	for range 4 * 15 {
		for _, m := range early {
			m.Left = 50e6
		}
		moves += w.copyAt(speed)
	}
	for _, m := range early {
		m.Version, m.Left = 1, 0
		for range 20 {
			moves += w.copyAt(speed)
		}
	}
	if now := w.beyondTwoChildren(); moves > 3*len(early) || now > extra {
		t.Errorf("%d were moved in mid-copy, and those beyond a relay's second child went from %d to %d", moves, extra, now)
	}
	for i, m := range w.mirrors {
		if i < 18 && m.probes != 2 || i >= 20 && (m.probes != 1 || slices.Contains(origins, m.Parent) || !w.leadsToOrigin(m)) {
			t.Fatalf("mirror %d made %d probes, and is under %s", i, m.probes, m.Parent)
		}
	}
}

func TestStrongRelaysThatJoinLateRiseAboveWeakOnes(t *testing.T) {
	w := newWorld(t)
	for i := range 40 {
		link := Link{100 * mbit, 50 * mbit}
		if i >= 28 {
			link = Link{1000 * mbit, 500 * mbit}
		}
		w.join(link, true, 20e9)
	}
	for range 4 * 90 {
		w.copyAt(10e6)
	}
	for _, m := range w.mirrors {
		if children := len(w.children(m.URL)); children > 0 && m.real.Up < 100*mbit {
			t.Errorf("a relay with %v up has %d children", m.real.Up, children)
		}
	}
	if fed := w.fedByOrigin(); fed != originFanOut {
		t.Errorf("the origin feeds %d mirrors", fed)
	}
}

func TestAMirrorLeavesARelayThatIsSlowerThanItsLink(t *testing.T) {
	w := standardFleet(t, 60)
	link := Link{1000 * mbit, 500 * mbit}
	slow, child := w.join(link, true, 20e9), w.join(link, false, 20e9)
	child.Parent = slow.URL
	moves := 0
	for range 4 * 300 { // no parent makes any difference to either
		moves += w.copyAt(1e6)
	}
	if child.Parent == slow.URL || w.fedByOrigin() != originFanOut || moves > 2*6 {
		t.Errorf("after %d moves it is under %s, and the origin feeds %d", moves, child.Parent, w.fedByOrigin())
	}
}

func TestANewcomerTakesNothingThatThePlanHasGivenToOthers(t *testing.T) {
	w := standardFleet(t, 100)
	before := w.parents()
	for range 5 {
		w.join(Link{100 * mbit, 50 * mbit}, true, 20e9)
	}
	for range 4 * 60 {
		w.copyAt(11e6)
	}
	w.checkTree(6, 100*mbit)
	if w.mirrors = w.mirrors[:100]; w.moved(before) > 0 {
		t.Errorf("%d of the others were moved", w.moved(before))
	}
}

func TestACopyLeavesADeadRelayForOneThatIsAhead(t *testing.T) {
	w := newWorld(t)
	for range 40 {
		w.join(Link{100 * mbit, 250 * mbit}, true, 20e9)
		w.copyAt(10e6)
	}
	dead := w.mirrors[slices.IndexFunc(w.mirrors, func(m *mirror) bool { return w.byURL[m.Parent] != nil && len(w.children(m.URL)) > 0 })]
	orphans := w.children(dead.URL)
	dead.dead = true
	for range 4 * 45 {
		w.copyAt(10e6)
	}
	for _, m := range orphans {
		if parent := w.byURL[m.Parent]; parent == nil || parent.dead || parent.Left > m.Left || !w.leadsToOrigin(m) {
			t.Errorf("%s is under %+v", m.name, parent)
		}
	}
	if len(orphans) == 0 {
		t.Error("the dead relay fed nobody")
	}
}

func TestLeavesThatJoinFirstDoNotNarrowAColdFleetsTree(t *testing.T) {
	w := newWorld(t)
	for i := range 180 {
		m := w.add(Link{1200 * mbit, 1200 * mbit}, Report{Relay: i >= 12 && w.random.IntN(100) < 62})
		w.checkIn(m)
		m.Left = 17e9
		w.run(20 * time.Millisecond)
	}
	w.run(20 * time.Second)
	width, depth := map[int]int{}, 0
	for _, m := range w.mirrors {
		d := w.register.reportedDepth(w.register.members[m.name])
		width[d] += rank(m.Relay)
		depth = max(depth, d)
		if children := len(w.children(m.URL)); children > 2 {
			t.Errorf("%s has %d children", m.name, children)
		}
	}
	if width[1] != originFanOut || width[3] != 4*originFanOut || depth > 12 {
		t.Errorf("the tree is %d deep, with these relays at each depth: %v", depth, width)
	}
}

func TestTheFirstToEndASmallCopyDoNotProbeTheOrigin(t *testing.T) {
	w := newWorld(t)
	for range 30 {
		w.join(Link{100 * mbit, 50 * mbit}, true, 10e6)
	}
	for _, m := range w.mirrors {
		m.Version, m.Left = 1, 0
		advice := w.checkIn(m)
		if references := append(advice.ProbeToo, advice.Probe); len(references) != References || slices.Contains(references, origins[0]) {
			t.Fatalf("it was to measure against %q", references)
		}
		w.checkIn(m)
	}
}
