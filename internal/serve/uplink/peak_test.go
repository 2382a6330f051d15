package uplink

import (
	"testing"
	"time"
)

func TestThePeakCountsOnlyWhatWasDeliveredMeanwhile(t *testing.T) {
	l := New(Options{})
	meter := &l.reviewer.peak
	f := new(Flow)
	f.written.Store(9e6)
	meter.watch(f, 5e6) // the bytes before that went at some other time
	for i, delivered := range []uint64{5.1e6, 5.7e6, 6.3e6, 6.4e6, 9e6} {
		meter.review(tick, i == 3, func(*Flow) (uint64, bool) { return delivered, true })
	}
	if got, want := float64(l.TakePeak()), 0.6e6/tick.Seconds(); got != want || l.TakePeak() != 0 {
		t.Errorf("the peak is %v, want %v and then none", got, want)
	}
}

func TestStagesMakeWayForAVersionOnALinkWithNoLimit(t *testing.T) {
	for class, paced := range map[Class]bool{Relaying: true, Reading: false, Staging: false} {
		l := New(Options{})
		l.Stop()
		l.reviewer.peak.best = 40e6
		l.reviewer.at = time.Now().Add(-time.Hour)
		l.sent[class].Add(3600 * 30e6)
		l.review()
		if got := l.stageShare.step.Load() > 0; got != paced || (paced && l.stageShare.limiter.Limit() != 40e6/leastShare) {
			t.Errorf("beside class %d, stages are held to %v", class, l.stageShare.limiter.Limit())
		}
	}
}

func TestIdlePushStreamsAreNotSlowedForOthersQueue(t *testing.T) {
	for class, paced := range map[Class]bool{Relaying: true, Reading: false, Staging: false} {
		l := New(Options{Received: func() uint64 { return 0 }})
		l.Stop()
		l.flows.busy[Relaying].Store(300)
		l.reviewer.relayGovernor = governor{dedicated: true, standing: standingTicks, link: 40e6}
		l.reviewer.at = time.Now().Add(-time.Hour)
		l.sent[class].Add(3600 * 40e6)
		l.review()
		if got := l.relayPace.step.Load() > 0; got != paced {
			t.Errorf("with a link full of class %d, relaying is paced: %t", class, got)
		}
	}
}
