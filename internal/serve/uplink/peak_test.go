package uplink

import "testing"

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
