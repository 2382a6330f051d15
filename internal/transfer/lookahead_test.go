package transfer

import "testing"

func TestTheWalkerWaitsForArrivalsAndForTheSealer(t *testing.T) {
	window := 1 << 20
	l := newLookahead(func() int { return window }, SyncOptions{})
	admitted := func(s step) (n int) {
		for l.admit(s) {
			n++
		}
		return n
	}
	full := step{bytes: stepBytes}
	if n := admitted(full); n != minAhead/stepBytes {
		t.Errorf("%d steps were admitted before any arrived", n)
	}
	window = minAhead
	if n := admitted(full); n != (aheadWindows-1)*minAhead/stepBytes {
		t.Errorf("a wider window admitted %d more", n)
	}
	l.arrived(full)
	if n := admitted(step{}); l.lead != minLead {
		t.Errorf("%d small steps made a lead of %d", n, l.lead)
	}
	l.sealed(full)
	if n := admitted(step{}); n != 1 {
		t.Errorf("sealing one step admitted %d", n)
	}
}

func TestTheLeadOfASpreadingTreeGrowsAsItArrives(t *testing.T) {
	l := newLookahead(func() int { return 4 << 20 }, SyncOptions{Version: 1})
	full := step{bytes: stepBytes}
	for arrivals := range 200 {
		for l.admit(full) {
			l.sealed(full)
		}
		if want := min(minAhead/stepBytes+(arrivals+1)/2, spreadWindows); int(l.fetching/stepBytes) != want {
			t.Fatalf("after %d steps, %d are under way, and not %d", arrivals, l.fetching/stepBytes, want)
		}
		l.arrived(full)
	}
}
