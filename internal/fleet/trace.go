package fleet

import (
	"time"

	"github.com/harborline/slipway/internal/units"
)

// Trace is a byte counter's readings during one transfer.
type Trace struct {
	times  []time.Time
	counts []uint64
}

// Add records a reading. Neither the time nor the count may go back.
func (t *Trace) Add(now time.Time, count uint64) {
	t.times, t.counts = append(t.times, now), append(t.counts, count)
}

// Moved returns the bytes and the time between the first reading and the last.
func (t *Trace) Moved() (bytes uint64, took time.Duration) {
	last := len(t.times) - 1
	if last < 0 {
		return 0, 0
	}
	return t.counts[last] - t.counts[0], t.times[last].Sub(t.times[0])
}

// Pace returns the rate and length of the shortest stretch that holds half of
// the bytes. That leaves out slow start, stalls and a straggling end, and is too
// much for a shaper's burst or a repaired loss to flatter.
func (t *Trace) Pace() (rate units.Rate, length time.Duration) {
	total, _ := t.Moved()
	half, from := total/2+1, 0
	for to := range t.counts {
		if t.counts[to]-t.counts[from] < half {
			continue
		}
		for t.counts[to]-t.counts[from+1] >= half {
			from++
		}
		if took := t.times[to].Sub(t.times[from]); took > 0 && (length == 0 || took < length) {
			rate, length = units.Rate(float64(t.counts[to]-t.counts[from])/took.Seconds()), took
		}
	}
	return rate, length
}
