package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// entry returns m's entry in the signed list, or the zero value.
func (w *world) entry(m *simulated) trust.Mirror {
	for _, entry := range w.list {
		if entry.Name == m.name {
			return entry
		}
	}
	return trust.Mirror{}
}

func (w *world) listed(m *simulated) bool { return w.entry(m).Name != "" }

func (w *world) followed(m *simulated) bool {
	return slices.ContainsFunc(w.mirrors, func(other *simulated) bool { return slices.Contains(other.follows(), m.URL) })
}

func (w *world) view(m *simulated) MirrorView {
	mirrors := w.register.View(w.now).Mirrors
	return mirrors[slices.IndexFunc(mirrors, func(v MirrorView) bool { return v.Name == m.name })]
}

func TestAMirrorThatFailsItsCheckIsOfferedToNobodyAndToldWhy(t *testing.T) {
	w := newWorld(t, 20)
	bad := w.mirrors[0]
	bad.outcome = &Outcome{Failure: "no route\x1b[2J"}
	w.run(time.Minute, func() {
		if w.listed(bad) || w.followed(bad) || bad.plan.Share() > 0 {
			t.Fatal("it is in use")
		}
	})
	if bad.advice.Unlisted != "no route?[2J" || w.view(bad).Unlisted != bad.advice.Unlisted {
		t.Errorf("it is told %q, and the view has %+v", bad.advice.Unlisted, w.view(bad))
	}
	if bad.checked > 10 || w.mirrors[1].checked != 1 {
		t.Errorf("it was checked %d times, and a good one %d", bad.checked, w.mirrors[1].checked)
	}
	bad.outcome = nil
	w.run(lastRetry + checkInEvery)
	if !w.listed(bad) || !w.followed(bad) || bad.advice.Unlisted != "" {
		t.Error("it is not in use once it is mended")
	}
}

func TestAListedMirrorIsWithdrawnOnlyIfItKeepsFailing(t *testing.T) {
	w := settledWorld(t, 20)
	m := w.mirrors[0]
	m.outcome = &Outcome{Failure: "503"}
	for m.checked < 4 {
		w.run(time.Second)
	}
	m.outcome = nil
	w.run(time.Minute, func() {
		if !w.listed(m) {
			t.Fatal("a moment's failure withdrew it")
		}
	})
	m.outcome = &Outcome{Failure: "503"}
	w.run(checkEvery*5/4 + 2*checkInEvery)
	if w.listed(m) || w.followed(m) {
		t.Error("it is still in use")
	}
}

func TestWrongBytesAreNotForgottenByARestartOrANewURL(t *testing.T) {
	w := newWorld(t, 20)
	liar := w.mirrors[0]
	liar.outcome = &Outcome{Failure: "wrong bytes", WrongBytes: true}
	w.run(5 * time.Second)
	liar.outcome = nil
	for i := range 9 {
		liar.Advised = false
		liar.URL = fmt.Sprint("http://liar", i/2)
		w.byURL[liar.URL] = liar
		w.publish()
		w.run(wrongBytesBan / 10)
		if w.listed(liar) || liar.advice.Unlisted == "" {
			t.Fatalf("it is forgiven after %d tries", i)
		}
	}
	w.run(wrongBytesBan / 5)
	if !w.listed(liar) {
		t.Error("it is never forgiven")
	}
}

func TestAFirstCopyFeedsMirrorsAndIsListedOnceItIsWhole(t *testing.T) {
	w := newWorld(t, 20)
	cold := w.mirrors[0]
	cold.Version = 0
	w.run(5 * time.Second)
	if w.listed(cold) || !w.followed(cold) {
		t.Errorf("listed: %v, followed: %v", w.listed(cold), w.followed(cold))
	}
	cold.Version = w.version
	w.run(checkInEvery + time.Second)
	if !w.entry(cold).Fresh {
		t.Error("it isn't listed")
	}
}

func TestAVersionThatCannotBeComparedIsNotListed(t *testing.T) {
	w := newWorld(t, 5)
	w.mirrors[0].outcome = &Outcome{Offered: 1}
	w.run(time.Minute)
	if m := w.mirrors[0]; w.listed(m) || !strings.Contains(m.advice.Unlisted, "no longer holds") || m.checked > 1 {
		t.Errorf("got %+v", m)
	}
}

func TestAMirrorThatIsBehindIsNeverFresh(t *testing.T) {
	w := settledWorld(t, 100)
	for _, m := range w.mirrors[:55] {
		m.dead = true
	}
	stale := w.mirrors[60]
	stale.frozen = true
	w.publish()
	w.run(roundFor(0) + 2*time.Second)
	notFresh := func() {
		if !w.listed(stale) || w.entry(stale).Fresh || !w.entry(w.mirrors[61]).Fresh {
			t.Fatalf("it is listed as %+v, and a current one as %+v", w.entry(stale), w.entry(w.mirrors[61]))
		}
	}
	w.run(time.Minute, notFresh)
	w.elect()
	w.run(time.Minute, notFresh)
	if w.view(stale).Lag == 0 {
		t.Error("the new leader shows it as current")
	}
}

func TestANewLeaderKeepsTheListAndWhatMirrorsHaveReported(t *testing.T) {
	w := settledWorld(t, 20)
	w.publish()
	w.run(checkInEvery)
	restored, dead := w.mirrors[0], w.mirrors[1]
	restored.Version = 1
	dead.dead = true
	w.elect()
	w.run(checkInEvery, func() {
		if len(w.list) != len(w.mirrors) {
			t.Fatalf("%d mirrors are listed", len(w.list))
		}
	})
	if restored.advice.Told != 2 || w.register.View(w.now).Unheard != 1 {
		t.Errorf("got %+v and %+v", restored.advice, w.register.View(w.now))
	}
	w.run(checkInEvery)
	if w.listed(dead) || w.view(dead).Alive {
		t.Error("the dead mirror is taken to run")
	}
}

func TestALeaderThatHearsNobodyKeepsTheListButNotFresh(t *testing.T) {
	w := settledWorld(t, 1)
	w.mirrors[0].dead = true
	w.run(time.Minute)
	if len(w.list) != 1 || w.list[0].Fresh {
		t.Errorf("the list is %v", w.list)
	}
}

func TestWeightAboveTheTypicalTakesManyWitnesses(t *testing.T) {
	w := newWorld(t, 40)
	liars, popular, slow := w.mirrors[:witnesses], w.mirrors[10], w.mirrors[11]
	for _, m := range w.mirrors {
		m.claim = 1 << 23
		m.Received = map[string]uint64{popular.URL: 10e6}
	}
	popular.claim = 1 << 25
	slow.claim = 1 << 17
	for _, m := range liars {
		m.claim = math.MaxUint64
		m.Received = map[string]uint64{}
		for _, friend := range liars {
			m.Received[friend.URL] = math.MaxUint64
		}
	}
	w.run(time.Minute)
	for _, m := range w.mirrors {
		want := m.claim
		if slices.Contains(liars, m) {
			want = 1 << 23
		}
		if got := w.entry(m).Uplink; got != want {
			t.Errorf("%s weighs %d, not %d", m.name, got, want)
		}
	}
}

func TestClaimingAnothersURLNeitherDoublesNorSpoilsIt(t *testing.T) {
	w := newWorld(t, 10)
	victim := w.mirrors[5]
	for _, m := range w.mirrors[:3] {
		m.URL = victim.URL
		m.Stopped = true
	}
	w.run(time.Minute)
	if len(w.list) != 7 || !w.entry(victim).Fresh {
		t.Errorf("the list is %v", w.list)
	}
}

func TestEveryFieldOfAReportIsBounded(t *testing.T) {
	w := newWorld(t, 0)
	huge := strings.Repeat("<\x00\xff", 100_000)
	report := Report{
		Release: huge, Problem: huge, Root: []byte(huge), Version: math.MaxUint64, Left: math.MaxUint64,
		Held: math.MinInt64, OriginRTT: math.MaxInt64, Link: Link{math.MaxUint64, math.MaxUint64, math.MaxUint64},
		Earlier: map[uint64]time.Duration{}, Received: map[string]uint64{huge: math.MaxUint64},
	}
	for i := range uint64(10_000) {
		report.Earlier[i] = math.MaxInt64
	}
	if _, err := w.register.CheckIn("m", report, w.now); err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(w.register.View(w.now))
	if err != nil || len(encoded) > 2<<10 || json.Unmarshal(encoded, new(View)) != nil {
		t.Errorf("the view is %.3000s, %v", encoded, err)
	}
	for _, bad := range []Report{{URL: "http://m/" + strings.Repeat("x", 5000)}, {URL: "ftp://m"}} {
		if _, err := w.register.CheckIn("m", bad, w.now); err == nil {
			t.Errorf("%.100s was taken", fmt.Sprint(bad))
		}
	}
}

func TestWhenEveryCheckFailsMostMirrorsStayInUse(t *testing.T) {
	w := settledWorld(t, 40)
	for _, m := range w.mirrors {
		m.outcome = &Outcome{Failure: "no such host"}
	}
	w.run(2 * checkEvery)
	if len(w.list) != 30 {
		t.Errorf("%d are listed", len(w.list))
	}
	w.wantThreeCopies()

	// That doesn't shield one that does harm, and nor does a new leader's keeping of the list.
	harmful := w.byURL[w.list[0].URL]
	harmful.outcome = &Outcome{Failure: "private", BadAddress: true}
	w.run(lastRetry + time.Second)
	if w.listed(harmful) {
		t.Error("a bad address is listed")
	}
	w.byURL[w.list[0].URL].outcome = &Outcome{Failure: "wrong bytes", WrongBytes: true}
	w.elect()
	w.run(time.Minute)
	if len(w.list) != 28 || w.list[0].Fresh {
		t.Errorf("the list is %v", w.list)
	}
}
