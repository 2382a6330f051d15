package fleet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/units"
)

const mbit = 1e6 / 8

var origins = []string{"http://leader", "http://follower-1", "http://follower-2"}

// world runs mirrors' check-ins against a register, on a simulated clock.
type world struct {
	t        testing.TB
	now      time.Time
	register *Register
	random   *rand.Rand
	mirrors  []*mirror
	byURL    map[string]*mirror
}

type mirror struct {
	Report
	name    string
	real    Link
	sources []string
	due     time.Time
	dead    bool
	probes  int
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), byURL: map[string]*mirror{}}
	w.register = NewRegister(origins, w.now)
	return w
}

func (w *world) add(link Link, report Report) *mirror {
	m := &mirror{name: fmt.Sprint("m", w.random.Uint32()), real: link, Report: report}
	m.URL, m.Measure, m.Reference = "http://"+m.name, true, true
	w.mirrors, w.byURL[m.URL] = append(w.mirrors, m), m
	return m
}

// standardFleet is 25% at 1,000 Mbit/s, 45% at 100, 25% at 10 and 5% at 1, with
// uplinks of half that. Four in five of the fast ones relay.
func standardFleet(t testing.TB, size int) *world {
	w := newWorld(t)
	for i := range size {
		down := units.Rate(mbit)
		for share, speed := range map[int]units.Rate{25: 1000 * mbit, 70: 100 * mbit, 95: 10 * mbit} {
			if i*100 < share*size {
				down = max(down, speed)
			}
		}
		w.add(Link{down, down / 2}, Report{Version: 1, Relay: down >= 100*mbit && i%5 != 0})
	}
	w.random.Shuffle(size, func(i, j int) { w.mirrors[i], w.mirrors[j] = w.mirrors[j], w.mirrors[i] })
	w.run(30 * time.Second)
	return w
}

func (w *world) run(length time.Duration) {
	for end := w.now.Add(length); w.now.Before(end); w.now = w.now.Add(250 * time.Millisecond) {
		for _, m := range w.mirrors {
			if !m.dead && !m.due.After(w.now) {
				w.checkIn(m)
			}
		}
	}
}

func (w *world) checkIn(m *mirror) Advice {
	advice, err := w.register.CheckIn(m.name, m.Report, w.now)
	if err != nil {
		w.t.Fatal(err)
	}
	m.Trouble, m.Pace, m.due = nil, 0, w.now.Add(advice.Next/2+time.Duration(w.random.Int64N(int64(advice.Next/2))))
	if len(advice.Sources) > 0 {
		m.sources, m.Parent = advice.Sources, advice.Sources[0]
	}
	if advice.Probe != "" {
		var other Link
		for _, url := range append(advice.ProbeToo, advice.Probe) {
			link := Link{1000 * mbit, 1000 * mbit}
			if reference := w.byURL[url]; reference != nil {
				link = reference.real
			}
			other = Link{other.Down + link.Down, other.Up + link.Up}
		}
		m.probes++
		noisy := func(rate units.Rate) units.Rate { return rate / 100 * units.Rate(88+w.random.IntN(9)) }
		m.Link = Link{noisy(min(m.real.Down, other.Up)), noisy(min(m.real.Up, other.Down))}
		m.Measure, m.due = false, w.now.Add(500*time.Millisecond)
	}
	return advice
}

func (w *world) children(url string) []*mirror {
	return slices.DeleteFunc(slices.Clone(w.mirrors), func(m *mirror) bool { return m.dead || m.Parent != url })
}

// checkTree checks the tree that the mirrors are really using.
func (w *world) checkTree(maxDepth int, minRate units.Rate) {
	w.t.Helper()
	if fed := len(w.children(origins[0])); fed != originFanOut {
		w.t.Errorf("the origin feeds %d mirrors", fed)
	}
	for _, m := range w.mirrors {
		if m.dead {
			continue
		}
		if m.Measure || len(m.sources) < 1+backups {
			w.t.Fatalf("%s is unmeasured, or has only %q", m.name, m.sources)
		}
		depth := 1
		for parent := w.byURL[m.Parent]; parent != nil; parent = w.byURL[parent.Parent] {
			if depth++; parent.dead || !parent.Relay || depth > maxDepth+1 || m.real.Down >= 100*mbit && depth > maxDepth {
				w.t.Fatalf("%s is at depth %d under %+v", m.name, depth, parent)
			}
		}
		var load units.Rate
		for _, child := range w.children(m.URL) {
			load += min(child.real.Down, minRate)
		}
		if load > m.real.Up {
			w.t.Fatalf("%s must send %v on a link of %v", m.name, load, m.real.Up)
		}
	}
}

func (w *world) parents() (urls []string) {
	for _, m := range w.mirrors {
		urls = append(urls, m.Parent)
	}
	return urls
}

func (w *world) moved(before []string) (moved int) {
	for i, parent := range w.parents() {
		moved += rank(parent != before[i])
	}
	return moved
}

func TestFastMirrorsAreFedAtFullSpeedInAFewHops(t *testing.T) {
	for size, depth := range map[int]int{60: 3, 600: 5} {
		standardFleet(t, size).checkTree(depth, 100*mbit)
	}
}

func TestTheTreeHealsWhenATenthOfTheRelaysDie(t *testing.T) {
	w := standardFleet(t, 300)
	for i, m := range w.mirrors {
		m.dead = m.Relay && i%10 == 0
	}
	w.run(45 * time.Second)
	w.checkTree(5, 85*mbit)
}

func TestANewLeaderKeepsTheTree(t *testing.T) {
	w := standardFleet(t, 300)
	before := w.parents()
	w.register = NewRegister(origins, w.now)
	for range 40 {
		w.run(time.Second)
		w.checkTree(5, 100*mbit)
	}
	if moved := w.moved(before); moved > 300/4 {
		t.Errorf("%d mirrors got a new parent", moved)
	}
}

func TestALongTransferKeepsItsParentUntilThatFails(t *testing.T) {
	w := standardFleet(t, 100)
	before := w.parents()
	for _, m := range w.mirrors {
		m.Left, m.Link.Up = 20e9, units.Rate(1+w.random.IntN(900))*mbit
	}
	if w.run(time.Minute); w.moved(before) > 0 {
		t.Fatalf("%d mirrors were moved in mid-transfer", w.moved(before))
	}
	top := w.children(origins[0])[0]
	top.dead = true
	if w.run(time.Minute); len(w.children(top.URL)) > 0 {
		t.Error("a dead relay kept its children")
	}
}

func TestComplaints(t *testing.T) {
	w := standardFleet(t, 100)
	accused := w.children(origins[0])[0]
	children := w.children(accused.URL)
	listed := func() bool { return len(w.register.Mirrors(w.now)) == len(w.mirrors) }

	children[0].Trouble = []string{accused.URL}
	w.run(25 * time.Second)
	if slices.Contains(children[0].sources, accused.URL) || len(w.children(accused.URL)) == 0 || !listed() {
		t.Error("one complaint should move only the mirror that made it")
	}
	children[1].Trouble, children[2].Trouble = []string{accused.URL}, []string{accused.URL}
	w.run(25 * time.Second)
	if len(w.children(accused.URL)) > 0 || listed() {
		t.Error("three complaints should suspend a relay")
	}
	if w.run(grudge + 15*time.Second); !listed() {
		t.Error("a suspension should end")
	}
}

func TestAMirrorThatIsBehindFeedsNobodyWhoIsCurrent(t *testing.T) {
	w := standardFleet(t, 100)
	stale := w.children(origins[0])[0]
	w.register.Published(2, w.now)
	for _, m := range w.mirrors {
		m.Version = uint64(1 + rank(m != stale))
	}
	w.run(time.Minute)
	if fed := len(w.children(stale.URL)); fed > 0 || stale.Parent == origins[0] {
		t.Errorf("it is under %s and feeds %d", stale.Parent, fed)
	}
	view := w.register.View(w.now)
	if i := slices.IndexFunc(view.Mirrors, func(m MirrorView) bool { return m.Lag > 0 }); view.Mirrors[i].Name != stale.name || view.Spreads[0].Reached != 99 {
		t.Errorf("the view shows %+v and %+v", view.Mirrors[i], view.Spreads)
	}
}

func TestARolledBackMirrorIsToldWhatItOnceHad(t *testing.T) {
	w := standardFleet(t, 1)
	for _, version := range []uint64{7, 3} {
		w.mirrors[0].Version = version
		if told := w.checkIn(w.mirrors[0]).Told; told != 7 {
			t.Errorf("at version %d it was told %d", version, told)
		}
	}
}

func TestChildrenCorrectARelayThatOverstatesItsUplink(t *testing.T) {
	w := standardFleet(t, 100)
	relay := w.children(origins[0])[0]
	const uplink = 220 * mbit // while its probes go on reading 500
	probes := relay.probes
	for publish := range 6 {
		for _, m := range w.mirrors {
			if m.Pace = min(m.real.Down, 100*mbit); m.Parent == relay.URL {
				m.Pace = min(m.Pace, uplink/units.Rate(len(w.children(relay.URL))))
			}
		}
		if w.run(12 * time.Second); publish == 2 && relay.probes != probes+1 {
			t.Errorf("it was asked for %d measurements", relay.probes-probes)
		}
	}
	var load units.Rate
	for _, child := range w.children(relay.URL) {
		load += min(child.real.Down, 100*mbit)
	}
	if load > uplink {
		t.Errorf("it must still send %v", load)
	}
}

func TestAClaimToAnothersURLMisdirectsNoComplaint(t *testing.T) {
	for _, lies := range []bool{true, false} {
		w := standardFleet(t, 100)
		relay := w.children(origins[0])[0]
		claim := func(report Report) {
			report.Version = 1
			if _, err := w.register.CheckIn("impostor", report, w.now); err != nil {
				t.Fatal(err)
			}
		}
		if claim(Report{URL: relay.URL}); !lies {
			claim(Report{URL: "http://elsewhere"}) // taking the claim back must leave the owner's
		}
		for _, child := range w.children(relay.URL) {
			child.Trouble = []string{relay.URL}
			w.checkIn(child)
		}
		if members := w.register.members; !members[relay.name].suspended(w.now) || len(members["impostor"].accusers) > 0 {
			t.Errorf("%d accuse the relay, and %d the impostor", len(members[relay.name].accusers), len(members["impostor"].accusers))
		}
	}
}

func TestNoMirrorIsEverItsOwnAncestorWhileThePlanChanges(t *testing.T) {
	w := standardFleet(t, 100)
	for _, m := range w.mirrors {
		m.Link.Up = units.Rate(1+w.random.IntN(900)) * mbit
	}
	for range 120 {
		w.run(250 * time.Millisecond)
		for _, m := range w.register.members {
			if w.register.reportedDepth(m) == deepest {
				t.Fatalf("%s is cut off from the origin", m.name)
			}
		}
	}
}

func TestOneReportGivesTheLagOfEachVersionInABurst(t *testing.T) {
	w := standardFleet(t, 1)
	for version := range uint64(4) {
		w.register.Published(2+version, w.now)
		w.now = w.now.Add(10 * time.Second)
	}
	m := w.mirrors[0] // it skipped version 3
	m.Version, m.Held, m.Earlier = 5, 7*time.Second, map[uint64]time.Duration{2: 39 * time.Second, 4: 18 * time.Second}
	w.checkIn(m)
	for i, spread := range w.register.View(w.now).Spreads {
		if want := []time.Duration{1, 12, 2, 3}[i] * time.Second; spread.Slowest != want {
			t.Errorf("version %d took %v, want %v", spread.Version, spread.Slowest, want)
		}
	}
}

func TestARiseInOneLinkIsLookedForInOthers(t *testing.T) {
	for _, all := range []bool{false, true} {
		w := standardFleet(t, 300)
		w.run(time.Minute)
		first := w.children(origins[0])[0]
		for _, m := range w.mirrors {
			if m.probes = 0; all || m == first {
				m.real = Link{2 * m.real.Down, 2 * m.real.Up}
			}
		}
		first.Measure = true
		w.run(time.Minute)
		probes, relays := 0, 0
		for _, m := range w.mirrors {
			probes, relays = probes+m.probes, relays+rank(m.Relay)
		}
		if all && probes < relays || !all && probes != 1+spotChecks {
			t.Errorf("%d probes among %d relays; all rose: %v", probes, relays, all)
		}
	}
}

// relayChain is three relays, each under the one before, as a new leader finds them.
func relayChain(t *testing.T) (w *world, top, middle, last *mirror) {
	w = newWorld(t)
	parent := origins[0]
	for range 3 {
		m := w.add(Link{}, Report{Version: 5, Relay: true, Parent: parent})
		m.Measure, parent = false, m.URL
	}
	return w, w.mirrors[0], w.mirrors[1], w.mirrors[2]
}

func (w *world) leadsToOrigin(m *mirror) bool {
	for range w.mirrors {
		if m = w.byURL[m.Parent]; m == nil {
			return true
		}
	}
	return false
}

func TestARelayThatLostItsDiskIsNotPutUnderItsOwnChildren(t *testing.T) {
	w, top, middle, last := relayChain(t)
	w.checkIn(middle)
	w.checkIn(last)
	top.Version, top.Parent = 0, ""
	if w.checkIn(top); !w.leadsToOrigin(top) {
		t.Errorf("it was given %v", top.sources)
	}
}

func TestANewLeaderBreaksACycleAtOnce(t *testing.T) {
	w, top, _, last := relayChain(t)
	top.Parent = last.URL
	if advice := w.checkIn(top); advice.Next > checkInEvery/3 {
		t.Errorf("a relay whose parents are unknown may wait %v for news", advice.Next)
	}
	for _, m := range w.mirrors[1:] {
		w.checkIn(m)
	}
	for _, m := range w.mirrors {
		if !w.leadsToOrigin(m) {
			t.Errorf("%s is cut off", m.name)
		}
	}
}
