package fleet

import (
	"slices"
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

// Level reports whether the rate over the last window is little above that over
// the one before, and returns the rate over both.
func (t *Trace) Level(window time.Duration) (rate units.Rate, level bool) {
	before := func(i int) int {
		j, _ := slices.BinarySearchFunc(t.times, t.times[i].Add(-window), time.Time.Compare)
		return max(0, j-1)
	}
	end := len(t.times) - 1
	middle := before(end)
	start := before(middle)
	earlier := t.rate(start, middle)
	return t.rate(start, end), start > 0 && earlier > 0 && t.rate(middle, end) <= earlier+earlier/8
}

func (t *Trace) rate(from, to int) units.Rate {
	return units.Rate(float64(t.counts[to]-t.counts[from]) / max(t.times[to].Sub(t.times[from]), 1).Seconds())
}

// Pace returns the rate over the fastest stretch that holds half of the bytes.
// That leaves out slow start, stalls and a straggling end.
func (t *Trace) Pace() (pace units.Rate) {
	total, _ := t.Moved()
	half, from := total/2+1, 0
	for to := range t.counts {
		if t.counts[to]-t.counts[from] < half {
			continue
		}
		for t.counts[to]-t.counts[from+1] >= half {
			from++
		}
		pace = max(pace, t.rate(from, to))
	}
	return pace
}
