package fleetsim

import (
	"testing"
	"time"
)

// starved returns a fleet of 48 whose relays can each send only a hundredth of what they could.
func starved(t *testing.T) *Fleet {
	specs := make([]Spec, 48)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i%4 != 0}
	}
	f := settled(t, specs)
	for _, m := range f.mirrors {
		m.up.rate /= 100
	}
	return f
}

func expectBounded(t *testing.T, r Result) {
	t.Helper()
	t.Logf("took %v; the origin sent %.2f copies", r.Lag(1), r.Copies)
	if r.Lag(1) == Never || r.Copies > 8 {
		t.Error("every mirror must finish, on at most 8 copies")
	}
}

func TestAStarvedFleetSparesTheOrigin(t *testing.T) {
	expectBounded(t, starved(t).Spread(3e6, 10*time.Minute, 0))
}

func TestAStarvedFleetFinishesWithNoSeedAlive(t *testing.T) {
	f := starved(t)
	for _, i := range f.Seeds() {
		f.SetFault(i, Dead)
	}
	expectBounded(t, f.Spread(3e6, 10*time.Minute, 0))
}
