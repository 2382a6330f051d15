package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
)

const (
	linkRate = 12.5e6
	// longCopy is the objects that take such a link a minute.
	longCopy = 2860
)

func longTransfer(t *testing.T, mirrors int, run func(*tree)) {
	t.Parallel()
	scenario(t, longCopy, 8, func(f *fixture) { run(f.tree(mirrors, 2)) })
}

func (t *tree) expect(limit time.Duration, mostCopies float64) {
	t.Helper()
	took, copies := t.run()
	t.Logf("took %v, with %.2f copies from the origin", took, copies)
	if took > limit || copies > mostCopies {
		t.Errorf("took %v of %v, and the origin sent %.2f copies of %.2f", took, limit, copies, mostCopies)
	}
}

func TestLongTransferKeepsOffTheOrigin(t *testing.T) {
	const slack = 20 * time.Second
	for name, disturb := range map[string]func(*tree){
		"mirrors start at different times": func(t *tree) {
			for i, m := range t.mirrors {
				m.delay = 8 * time.Second * time.Duration(len(t.mirrors)-i) / time.Duration(len(t.mirrors))
			}
		},
		"children ask far ahead of their parents": func(t *tree) {
			for _, m := range t.mirrors[len(t.mirrors)-2:] {
				m.lanes, m.down.rate = 48, 10*linkRate
			}
		},
		"links freeze now and then": func(t *tree) {
			random := rand.New(rand.NewPCG(2, 2))
			for _, m := range t.mirrors {
				time.AfterFunc(time.Duration(random.IntN(50))*time.Second, func() { m.down.book(int(4 * linkRate)) })
			}
		},
		"the origin pauses": func(t *tree) {
			time.AfterFunc(20*time.Second, func() { t.origin.fail(stalled) })
			time.AfterFunc(27*time.Second, func() { t.origin.fail(sound) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			longTransfer(t, 12, func(t *tree) {
				disturb(t)
				t.expect(time.Minute+slack, topRelays+0.05)
			})
		})
	}
}

var faults = map[string]fault{"dies": dead, "stalls": stalled, "trickles": trickling, "withholds": withholding}

func TestChildrenOfABadRelayMoveToTheirBackups(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			longTransfer(t, 16, func(t *tree) {
				for _, m := range t.mirrors {
					m.up.rate *= 2 // room for the orphans
				}
				time.AfterFunc(20*time.Second, func() { t.mirrors[0].fail(fault) })
				t.expect(time.Minute+6*time.Second, topRelays)
			})
		})
	}
}

func TestMirrorWithOnlyBadRelaysTurnsToTheOrigin(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			longTransfer(t, 2*topRelays, func(t *tree) {
				for _, m := range t.mirrors[:topRelays] {
					time.AfterFunc(20*time.Second, func() { m.fail(fault) })
				}
				t.expect(time.Minute+25*time.Second, 2*topRelays)
			})
		})
	}
}

func TestMirrorsThatWaitForEachOtherAskTheOriginAfterOneWait(t *testing.T) {
	scenario(t, 3*batchLength, 8, func(f *fixture) {
		t := f.tree(topRelays, 2)
		for i, m := range t.mirrors {
			m.lanes = 1 // as the levels of a manifest come
			t.advise(m, t.mirrors[(i+1)%topRelays], t.mirrors[(i+2)%topRelays])
		}
		t.expect(arrivalWait+2*time.Second, topRelays)
	})
}

func TestAPardonDoesNotStartTheWaitAgain(t *testing.T) {
	scenario(t, 2, 8, func(f *fixture) {
		t := f.tree(2*topRelays, 1) // in which nobody else fetches
		pool, start := t.mirrors[topRelays].pool, time.Now()
		for level := range slices.Chunk(t.ids, 1) {
			pool.Pardon()
			if err := pool.FetchArriving(t.Context(), level, arrivalWait, func(object.Object) error { return nil }); err != nil {
				t.Error(err)
			}
		}
		if took := time.Since(start); took > arrivalWait+time.Second {
			t.Errorf("took %v", took)
		}
	})
}

func TestARescueThatARelayHelpsToFinishDoesNotStartTheWaitAgain(t *testing.T) {
	for late := time.Duration(0); late < 300*time.Millisecond; late += 10 * time.Millisecond {
		scenario(t, 6, 8, func(f *fixture) {
			t := f.tree(2*topRelays, 1) // in which nobody else fetches
			// Relays that were cut off together are rescued together.
			time.AfterFunc(arrivalWait+late, func() {
				for _, relay := range t.mirrors[:topRelays] {
					for _, id := range t.ids[:2] {
						relay.update(func() { relay.held[id] = t.records[id] })
					}
				}
			})
			start := time.Now()
			for level := range slices.Chunk(t.ids, 5) {
				if err := t.mirrors[topRelays].pool.FetchArriving(t.Context(), level, arrivalWait, func(object.Object) error { return nil }); err != nil {
					t.Error(err)
				}
			}
			if took := time.Since(start); took > arrivalWait+time.Second {
				t.Errorf("with relays %v late, it took %v", late, took)
			}
		})
	}
}

func TestScrapsOfEachNewTargetDoNotPutTheOriginOff(t *testing.T) {
	scenario(t, 3, 8, func(f *fixture) {
		t := f.tree(2*topRelays, 1) // in which nobody else fetches
		lacked, parent := t.ids[2], t.mirrors[0]
		for try, scrap := range t.ids[:2] {
			parent.update(func() { parent.held[scrap] = t.records[scrap] })
			ctx, cancel := context.WithTimeout(t.Context(), 2200*time.Millisecond)
			err := t.mirrors[topRelays].pool.FetchArriving(ctx, []object.ID{scrap, lacked}, arrivalWait, func(object.Object) error { return nil })
			if cancel(); (err == nil) != (try == 1) {
				t.Errorf("try %d: %v", try, err)
			}
		}
	})
}

func TestChangingTargetsDoesNotPutTheOriginOff(t *testing.T) {
	scenario(t, 1, 8, func(f *fixture) {
		t := f.tree(2*topRelays, 1) // in which nobody else fetches
		for try := range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			err := t.mirrors[topRelays].pool.FetchArriving(ctx, t.ids, arrivalWait, func(object.Object) error { return nil })
			if cancel(); (err == nil) != (try == 1) {
				t.Errorf("try %d: %v", try, err)
			}
		}
	})
}
