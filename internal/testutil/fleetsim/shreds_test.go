package fleetsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// withShreds has a fleet's later changes pushed as shreds.
func withShreds(f *Fleet) *Fleet {
	f.options.Shreds = true
	return f
}

// expectPushed is expect for a change that is all pushed, with its parity.
func expectPushed(t *testing.T, r Result, worst time.Duration) {
	t.Helper()
	const copies, received = 1.27 * (seedCopies + 0.5), 1.25
	t.Logf("took %v; the origin sent %.2f copies, and a mirror received %.2f", r.Lag(1), r.Copies, r.Received)
	if r.Lag(1) > worst || r.Copies > copies || r.Received > received {
		t.Errorf("the limits are %v, %.2f and %.2f", worst, copies, received)
	}
}

func TestAFrozenOriginNodeHardlyDelaysShreds(t *testing.T) {
	f := withShreds(settled(t, slices.DeleteFunc(Internet(100), func(s Spec) bool { return s.Link < Fast })))
	f.Settle()
	f.FreezeOriginNode()
	expectPushed(t, f.Spread(Routine, time.Minute, silenceFound), 1500*ms)
	expectPushed(t, f.Spread(Routine, time.Minute, 0), 1500*ms)
}

func TestShredsDoNotFillALinkThatHasSlowedTwice(t *testing.T) {
	for _, rate := range []units.Rate{10 * mbit, mbit} {
		relay := Spec{Link: 10 * Fast, Relay: true}
		f := New(Options{Mirrors: []Spec{relay, relay, relay, {Link: 10 * Fast}}, Shreds: true, Loss: 1, Seed: 1})
		f.Run(10 * time.Second)
		for range 2 {
			f.Spread(Routine, time.Minute, 10*time.Second)
		}
		f.SlowDown(3, rate)
		took := f.Spread(Routine, 5*time.Minute, 0).Lag(1)
		floor := time.Duration(Routine / float64(rate) * float64(time.Second))
		received := float64(f.mirrors[3].received) / Routine
		t.Logf("at %v it took %v for a floor of %v, and %.2f times the bytes", rate, took, floor, received)
		if took > floor*12/10+5*time.Second || received > 1.1 {
			t.Fail()
		}
	}
}

// wastedPush ends a test of a push that meets trouble. The limit is the one that is met without shreds.
// Past the ceiling, things have got worse.
func wastedPush(t *testing.T, what string, got, limit, ceiling float64) {
	t.Helper()
	if got > ceiling {
		t.Fatalf("%s came to %.2f, and was under %.2f", what, got, ceiling)
	}
	var fault error
	if got > limit {
		fault = fmt.Errorf("%s came to %.2f; the limit is %.2f", what, got, limit)
	}
	testbug.Known(t, "push-in-trouble-costs-copies", fault)
}

func TestShredsSpareTheOriginWhenMostRelaysTurnBad(t *testing.T) {
	t.Parallel()
	specs := make([]Spec, 13)
	for i := range specs {
		specs[i] = Spec{Link: 10 * Fast, Relay: i < 10}
	}
	for _, fault := range []Fault{Trickling, Withholding} {
		for seed := range uint64(6) {
			f := New(Options{Mirrors: specs, Shreds: true, Loss: 1, Trickle: 200e3, ObjectSize: 160e3, Seed: seed})
			f.Settle()
			for i := range 7 {
				f.SetFault(i, fault)
			}
			if r := f.Spread(Routine, 2*time.Minute, 0); r.Lag(1) > 7*time.Second || r.Copies > 6.5 {
				t.Errorf("with fault %d and seed %d it took %v, and the origin sent %.2f copies", fault, seed, r.Lag(1), r.Copies)
			}
		}
	}
}

func TestKnownShredsSpareTheOriginInAStarvedFleet(t *testing.T) {
	r := withShreds(starved(t)).Spread(3e6, 10*time.Minute, 0)
	if r.Lag(1) == Never {
		t.Fatal("a mirror never finished")
	}
	wastedPush(t, "the origin's copies", r.Copies, 8, 15)
}
