package fleetsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

// starved returns a fleet of 48 whose relays can each send only a hundredth of what they could.
func starved(t *testing.T, noShreds bool) *Fleet {
	specs := make([]Spec, 48)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i%4 != 0}
	}
	f := settledWith(t, specs, noShreds)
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
	bothWays(t, func(t *testing.T, noShreds bool) {
		expectBounded(t, starved(t, noShreds).Spread(3e6, 10*time.Minute, 0))
	})
}

func TestAStarvedFleetFinishesWithNoSeedAlive(t *testing.T) {
	bothWays(t, func(t *testing.T, noShreds bool) {
		f := starved(t, noShreds)
		for _, i := range f.Seeds() {
			f.SetFault(i, Dead)
		}
		expectBounded(t, f.Spread(3e6, 10*time.Minute, 0))
	})
}

// lagBehindStuck returns the worst lag in a fleet whose relays all answer and give nothing.
func lagBehindStuck(t *testing.T, relays int, noShreds bool) time.Duration {
	specs := make([]Spec, relays+12)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i < relays}
	}
	f := settledWith(t, specs, noShreds)
	for i := range relays {
		f.SetFault(i, Withholding)
	}
	return f.Spread(Routine, 10*time.Minute, 0).Lag(1)
}

func TestMirrorsBehindStuckRelaysHaveAVersionInTime(t *testing.T) {
	bothWays(t, func(t *testing.T, noShreds bool) {
		if took := lagBehindStuck(t, 8, noShreds); took > 10*time.Second {
			t.Errorf("the last mirror took %v", took)
		}
	})
}

func TestMirrorsBehindManyStuckRelaysHaveAVersionInTime(t *testing.T) {
	bothWays(t, func(t *testing.T, noShreds bool) {
		took := lagBehindStuck(t, 12, noShreds)
		if t.Logf("the last mirror took %v", took); took > 10*time.Second {
			t.Fail()
		}
	})
}

// Relays that are all slow look like a starved fleet, though the origin could feed everyone.
func TestKnownManySlowRelaysHoldNobodyBack(t *testing.T) {
	var fault error
	if took := starved(t, false).Spread(3e6, 20*time.Second, 0).Lag(1); took > 10*time.Second {
		fault = errors.New("a mirror lacked the version for over 10 s")
	}
	testbug.Known(t, "new-slow-relay-holds-back-fleet", fault)
}

func TestKnownAChangeSoonGetsPastThirtyTricklingRelays(t *testing.T) {
	specs := make([]Spec, 60)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i < 45}
	}
	f := New(Options{Mirrors: specs, Loss: 1})
	f.Settle()
	for i := range 32 {
		f.SetFault(i, Trickling)
	}
	var fault error
	if took := f.Spread(Routine, 2*time.Minute, 0).Lag(1); took > 10*time.Second {
		fault = fmt.Errorf("the last mirror took %v", took)
	}
	testbug.Known(t, "limit-most-relays-trickle", fault)
}

// The origin never refuses a mirror that has no relay, and serves it as it does a holder.
func TestKnownAKeylessCrowdDoesNotHoldUpAColdFleet(t *testing.T) {
	t.Parallel()
	firstCopy := func(crowd int) time.Duration {
		specs := append(evenFleet(), slices.Repeat([]Spec{{Link: Fast / 2, Keyless: true}}, crowd)...)
		return New(Options{Mirrors: specs, NoShreds: true, Loss: 1, Seed: 1}).Spread(30e6, 2*time.Minute, 0).Lag(1)
	}
	alone, crowded := firstCopy(0), firstCopy(100)
	if crowded > 30*time.Second { // by then the origin could have sent everyone a copy
		t.Fatalf("the relays took %v", crowded)
	}
	var fault error
	if crowded > 2*alone {
		fault = fmt.Errorf("the relays took %v beside the crowd, and %v without it", crowded, alone)
	}
	testbug.Known(t, "keyless-crowd-starves-a-cold-fleet", fault)
}

// Peers that fall silent once they have begun to give look like a starved fleet too.
func TestKnownMirrorsWhoseRelaysAllFreezeInMidChangeHaveItInTime(t *testing.T) {
	const relays = 12
	specs := make([]Spec, relays+12)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i < relays}
	}
	f := settledWith(t, specs, true)
	f.After(500*time.Millisecond, func() {
		for i := range relays {
			f.SetFault(i, Frozen)
		}
	})
	var fault error
	if took := f.Spread(Routine, 2*time.Minute, 0).Lag(1); took > 10*time.Second {
		fault = fmt.Errorf("the last mirror took %v", took)
	}
	testbug.Known(t, "110-mirror-lacks-a-version-for-too-long", fault)
}
