package fleetsim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// longCopy takes a link of 100 Mbit/s 10 s.
	longCopy = 120e6
	floor    = 10 * time.Second
	// seedCopies is what the seeds fetch between them.
	seedCopies = 3
	// Shreds weigh 1.28 times their bytes, so the seeds' come to 3.84 copies. A mirror stops its feeders once it has enough.
	pushedCopies, pushedReceived = 4, 1.2
)

// evenFleet is 12 relays of 100 Mbit/s in one region, among which every fourth has a gigabit.
func evenFleet() []Spec {
	specs := make([]Spec, 12)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: true}
		if i%4 == 0 {
			specs[i].Link = 10 * Fast
		}
	}
	return specs
}

// bothWays runs a test with changes pushed as shreds, and with mirrors that only ask.
func bothWays(t *testing.T, test func(t *testing.T, noShreds bool)) {
	t.Parallel()
	t.Run("pushed", func(t *testing.T) { test(t, false) })
	t.Run("asked for", func(t *testing.T) { test(t, true) })
}

func settled(t *testing.T, specs []Spec) *Fleet { return settledWith(t, specs, false) }

func settledWith(t *testing.T, specs []Spec, noShreds bool) *Fleet {
	t.Parallel()
	f := New(Options{Mirrors: specs, NoShreds: noShreds, Loss: 1, Trickle: 40e3, Seed: 1})
	f.Run(10 * time.Second)
	for range 2 {
		f.Spread(Routine, time.Minute, 10*time.Second)
	}
	return f
}

func expect(t *testing.T, r Result, worst time.Duration, copies float64) {
	t.Helper()
	expectReceived(t, r, worst, copies, 1.15)
}

func expectReceived(t *testing.T, r Result, worst time.Duration, copies, received float64) {
	t.Helper()
	t.Logf("took %v; the origin sent %.2f copies, and a mirror received %.2f", r.Lag(1), r.Copies, r.Received)
	if r.Lag(1) > worst || r.Copies > copies || r.Received > received {
		t.Errorf("the limits are %v, %.2f and %.2f", worst, copies, received)
	}
}

// expectRoutine holds a routine change in a sound fleet to its limits. A push must be quicker, and may send its parity.
func expectRoutine(t *testing.T, f *Fleet, r Result, worst time.Duration) {
	t.Helper()
	if f.options.NoShreds {
		expect(t, r, worst, seedCopies+0.5)
		return
	}
	expectReceived(t, r, 1500*ms, pushedCopies, pushedReceived)
}

func TestTheSameSeedGivesTheSameResult(t *testing.T) {
	t.Parallel()
	run := func() Result {
		f := New(Options{Mirrors: Internet(20), Loss: 1, Seed: 7})
		f.Run(5 * time.Second)
		return f.Spread(small, time.Minute, 0)
	}
	if first, second := run(), run(); !reflect.DeepEqual(first, second) {
		t.Errorf("%+v, and then %+v", first, second)
	}
}

// Three CUBIC connections were measured at 11.4 s for 10 MB on the worst path, 16
// at 2.5 s and 64 at 1.2 s.
func TestConnectionsAreAsSlowAsRealOnes(t *testing.T) {
	for count, measured := range map[int]time.Duration{3: 11400 * ms, 16: 2500 * ms, 64: 1200 * ms} {
		f := New(Options{Mirrors: []Spec{{Region: Asia, Link: 10 * Fast, Start: time.Hour}}, Loss: 1})
		var took time.Duration
		for range count {
			c := f.connect(f.origins[0], &f.mirrors[0].host)
			c.write(Routine/count, func(int) { took = f.elapsed + c.roundTrip/2 })
		}
		f.Run(time.Minute)
		t.Logf("%d connections took %v", count, took)
		if took < measured/2 || took > measured*2 {
			t.Errorf("real ones take %v", measured)
		}
	}
}

func TestRoutineChangeCrossesTheInternet(t *testing.T) {
	bothWays(t, func(t *testing.T, noShreds bool) {
		f := settledWith(t, slices.DeleteFunc(Internet(40), func(s Spec) bool { return s.Link < Fast }), noShreds)
		expectRoutine(t, f, f.Spread(Routine, time.Minute, 0), 2500*ms)
	})
}

func TestLongTransferKeepsOffTheOrigin(t *testing.T) {
	for name, disturb := range map[string]func(*Fleet){
		"undisturbed": func(*Fleet) {},
		"mirrors start at different times": func(f *Fleet) {
			for i := range f.mirrors {
				f.PauseMirror(i, time.Duration(i)*8*time.Second/time.Duration(len(f.mirrors)))
			}
		},
		"links freeze now and then": func(f *Fleet) {
			for i := range f.mirrors {
				f.After(f.upTo(floor), func() { f.PauseMirror(i, 4*time.Second) })
			}
		},
		"the origin pauses": func(f *Fleet) {
			f.After(2*time.Second, func() { f.PauseOrigin(7 * time.Second) })
		},
		"a seed's uplink is weak": func(f *Fleet) {
			f.SetFault(f.Seeds()[0], Busy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := settled(t, evenFleet())
			disturb(f)
			expect(t, f.Spread(longCopy, 2*time.Minute, 0), floor+20*time.Second, seedCopies+1.05)
		})
	}
}

var faults = map[string]Fault{"dies": Dead, "freezes": Frozen, "trickles": Trickling, "withholds": Withholding}

func TestABadSeedCostsALongTransferAMoment(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			f := settled(t, evenFleet())
			f.After(2*time.Second, func() { f.SetFault(f.Seeds()[0], fault) })
			expect(t, f.Spread(longCopy, 2*time.Minute, 0), floor+3*time.Second, seedCopies+0.5)
		})
	}
}

func TestMirrorsWithOnlyBadRelaysTurnToTheOrigin(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			const relays, leaves = 4, 4
			specs := evenFleet()[:relays+leaves]
			for i := relays; i < len(specs); i++ {
				specs[i].Relay = false
			}
			f := settled(t, specs)
			f.After(2*time.Second, func() {
				for i := range relays {
					f.SetFault(i, fault)
				}
			})
			expect(t, f.Spread(longCopy, 5*time.Minute, 0), floor+25*time.Second, relays+leaves)
		})
	}
}

func TestAFleetThatStartsAtOnceSparesTheOrigin(t *testing.T) {
	t.Parallel()
	f := New(Options{Mirrors: evenFleet(), Loss: 1, Seed: 1})
	expect(t, f.Spread(longCopy, 2*time.Minute, 0), floor+10*time.Second, 5)
}

func TestALinkThatHasSlowedIsNotFilledTwice(t *testing.T) {
	for _, rate := range []units.Rate{10 * mbit, mbit} {
		t.Run(rate.String(), func(t *testing.T) {
			bothWays(t, func(t *testing.T, noShreds bool) {
				relay := Spec{Link: 10 * Fast, Relay: true}
				f := settledWith(t, []Spec{relay, relay, relay, {Link: 10 * Fast}}, noShreds)
				f.SlowDown(3, rate)
				r := f.Spread(Routine, 5*time.Minute, 0)
				floor := time.Duration(Routine / float64(rate) * float64(time.Second))
				received := float64(f.mirrors[3].received) / Routine
				t.Logf("took %v for a floor of %v, and %.2f times the bytes", r.Lag(1), floor, received)
				if r.Lag(1) > floor*12/10+5*time.Second || received > 1.1 {
					t.Fail()
				}
			})
		})
	}
}

func TestAChangeGetsPastMostRelaysTurningBad(t *testing.T) {
	for name, fault := range map[string]Fault{"trickling": Trickling, "withholding": Withholding} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, func(t *testing.T, noShreds bool) {
				t.Parallel()
				received := pushedReceived
				if noShreds {
					received = 1.15
				}
				specs := make([]Spec, 13)
				for i := range specs {
					specs[i] = Spec{Link: 10 * Fast, Relay: i < 10}
				}
				for seed := range uint64(6) {
					f := New(Options{Mirrors: specs, NoShreds: noShreds, Loss: 1, Trickle: 200e3, ObjectSize: 160e3, Seed: seed})
					f.Settle()
					for i := range 7 {
						f.SetFault(i, fault)
					}
					expectReceived(t, f.Spread(Routine, 2*time.Minute, 0), 7*time.Second, 6.5, received)
				}
			})
		})
	}
}

func TestAFrozenOriginNodeCostsFarRegionsAMoment(t *testing.T) {
	bothWays(t, func(t *testing.T, noShreds bool) {
		f := settledWith(t, slices.DeleteFunc(Internet(100), func(s Spec) bool { return s.Link < Fast }), noShreds)
		f.Settle()
		f.FreezeOriginNode()
		expectRoutine(t, f, f.Spread(Routine, time.Minute, silenceFound), 2500*ms)
		expectRoutine(t, f, f.Spread(Routine, time.Minute, 0), 2*time.Second)
	})
}

func TestAStageFillsLinksThatTheStrongRelaysAloneCannot(t *testing.T) {
	f := settled(t, evenFleet())
	for _, m := range f.mirrors {
		m.up.rate = min(m.up.rate, 30e6) // three of them then need 12.5 s for nine copies
	}
	expect(t, f.SpreadStage(longCopy, time.Minute), floor*12/10, seedCopies+0.5)
}

func TestAStageOutlivesAHoldersRestart(t *testing.T) {
	f := settled(t, evenFleet())
	f.After(2*time.Second, func() { f.Restart(f.Seeds()[0], 3*time.Second) })
	expect(t, f.SpreadStage(longCopy, time.Minute), floor*12/10, seedCopies+0.5)
}

func TestAFleetWithNoStrongRelaySparesTheOrigin(t *testing.T) {
	specs := make([]Spec, 48)
	for i := range specs {
		specs[i] = Spec{Link: Fast, Relay: i%4 != 0}
	}
	f := settled(t, specs)
	expectReceived(t, f.Spread(Routine, time.Minute, 0), 6*time.Second, 5, pushedReceived)
}
