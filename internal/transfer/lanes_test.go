package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
)

func TestLanesOpenInBunchesAndCloseOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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

func TestManyLanesStartAtEvenGapsAndFewAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLanes(func() time.Duration { return 300 * time.Millisecond })
		l.crowded = func() bool { return false }
		full := step{blobs: make([]object.ID, 1), full: true}
		starting := func(batches int) time.Duration {
			start := time.Now()
			for range batches {
				check(t, l.enter(t.Context(), full))
			}
			for range batches {
				l.leave(full, time.Second)
				l.sealed(full)
			}
			return time.Since(start)
		}
		if took := starting(minLanes); took != 0 {
			t.Errorf("the first batches took %v to start", took)
		}
		for range 100 {
			starting(minLanes)
		}
		if took := starting(maxLanes); took < time.Second*9/10 || took > time.Second*5/4 {
			t.Errorf("batches that each last a second took %v to start", took)
		}
	})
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
