package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testnet"
)

func TestLanesOpenInBunchesAndCloseOneAtATime(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l := newLanes(func() time.Duration { return 300 * time.Millisecond })
		l.crowded = func() bool { return false }
		for _, phase := range []struct {
			batch, gap time.Duration
			want       int
		}{{time.Second, 0, maxLanes}, {time.Minute, 0, maxLanes - 1}, {time.Minute, time.Minute, minLanes}} {
			for range maxLanes {
				time.Sleep(phase.gap)
				pass(l, step{blobs: make([]object.ID, 1)}, phase.batch)
			}
			if l.count != phase.want {
				t.Errorf("%+v left %d lanes", phase, l.count)
			}
		}
	})
}

func pass(l *lanes, s step, took time.Duration) {
	l.book(s)
	l.leave(s, took)
	l.sealed(s)
}

func TestLanesOpenOnlyForIdleCoresAndAFastOrLongLink(t *testing.T) {
	full, short := step{blobs: make([]object.ID, fetch.MaxBatch), full: true}, step{blobs: make([]object.ID, 1)}
	for name, test := range map[string]struct {
		batch           step
		took, roundTrip time.Duration
		crowded         bool
		want            int
	}{
		"fast":          {full, briefBatch / 2, time.Millisecond, false, coreLanes},
		"fast but busy": {full, briefBatch / 2, time.Millisecond, true, minLanes},
		"long but busy": {full, time.Second, time.Second, true, minLanes},
		"slow":          {full, briefBatch, time.Millisecond, false, minLanes},
		"short batches": {short, briefBatch / 2, time.Millisecond, false, minLanes},
	} {
		l := newLanes(func() time.Duration { return test.roundTrip })
		l.crowded = func() bool { return test.crowded }
		for range maxLanes {
			pass(l, test.batch, test.took)
		}
		if l.count != test.want {
			t.Errorf("%s: %d lanes, want %d", name, l.count, test.want)
		}
	}
}

func TestAThirdOfTheLanesStartAtOnceAndTheRestAtThePace(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l := newLanes(func() time.Duration { return 300 * time.Millisecond })
		l.count, l.pace.rate = maxLanes, 100*smallBatch
		start := time.Now()
		for lane := range maxLanes {
			check(t, l.enter(t.Context(), step{bytes: smallBatch}))
			if got, want := time.Since(start), time.Duration(max(lane+1-maxLanes/3, 0))*10*time.Millisecond; got != want {
				t.Fatalf("lane %d started after %v, want %v", lane, got, want)
			}
		}
	})
}

func TestACopyStartsWithTheLanesThatTheLinkIsSeenToCarry(t *testing.T) {
	for name, test := range map[string]struct {
		rate      float64
		roundTrip time.Duration
		crowded   bool
		want      int
	}{
		"long and fast": {20e6, 300 * time.Millisecond, false, maxLanes},
		"long and slow": {125e3, 300 * time.Millisecond, false, minLanes},
		"long but busy": {20e6, 300 * time.Millisecond, true, minLanes},
		"middling":      {1e9, launchFrom / 2, false, minLanes},
		"short":         {1e9, 10 * time.Millisecond, false, minLanes},
	} {
		testnet.Bubble(t, func(t *testing.T) {
			l, start := newLanes(func() time.Duration { return test.roundTrip }), time.Now()
			l.crowded = func() bool { return test.crowded }
			ctx, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			moved := func() uint64 { return uint64(time.Since(start).Seconds() * test.rate) }
			if l.steer(ctx, moved, moved); l.count != test.want {
				t.Errorf("%s: %d lanes, want %d", name, l.count, test.want)
			}
		})
	}
}

func TestWalkerWaitsForTheSealer(t *testing.T) {
	l, s := newLanes(func() time.Duration { return 0 }), step{seals: make([]object.ID, leadPerLane)}
	for range minLanes {
		l.book(s)
		l.leave(s, 0)
	}
	if _, ok := l.book(s); ok {
		t.Fatal("a step began beyond the lead")
	}
	l.sealed(s)
	if _, ok := l.book(s); !ok {
		t.Fatal("sealing made no room")
	}
}

func TestAStragglerIsRetriedOnlyOnceHalfOfTheLeadWaitsForIt(t *testing.T) {
	l, retried := newLanes(func() time.Duration { return time.Hour }), false
	l.count, l.crowded = maxLanes, func() bool { return false }
	straggler, later := step{retry: func() { retried = true }}, step{blobs: make([]object.ID, fetch.MaxBatch)}
	l.book(straggler)
	l.await(straggler)
	for waiting := 0; waiting < maxLead/2; waiting += lead(later) {
		if _, ok := l.book(later); !ok || retried {
			t.Fatalf("with %d objects waiting, booked is %v and retried %v", waiting, ok, retried)
		}
		l.leave(later, time.Second)
	}
	if !retried {
		t.Error("the straggler was left to stop the walker")
	}
}
