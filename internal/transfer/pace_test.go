package transfer

import (
	"testing"
	"time"
)

// The link is a fluid with a 50 ms queue. What is asked for in one round trip
// meets the queue in the next. Its rate halves, and later comes back.
func TestThePaceFillsALinkWithoutOverrunningItsQueue(t *testing.T) {
	const deepest, settling, settled = 50 * time.Millisecond, 150, 100
	for _, roundTrip := range []time.Duration{pacedFrom, 150 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		var p pace
		var queue time.Duration
		asked := 1e6
		for _, capacity := range []float64{120e6, 60e6, 120e6} {
			var carried float64
			for round := range settling + settled {
				before := queue
				queue += time.Duration((asked/capacity - 1) * float64(roundTrip))
				if round >= settling && queue > deepest {
					t.Fatalf("at %v and %v B/s, round %d overran the queue", roundTrip, capacity, round)
				}
				queue = min(max(queue, 0), deepest)
				arriving := min(asked+capacity*before.Seconds()/roundTrip.Seconds(), capacity)
				if round >= settling {
					carried += arriving
				}
				if asked = p.rate; asked == 0 {
					asked = 2 * arriving // slow start
				}
				p.observe(arriving, min(before, queue), roundTrip)
			}
			if share := carried / settled / capacity; share < 0.98 {
				t.Errorf("at %v, it used %.2f of %v B/s", roundTrip, share, capacity)
			}
		}
	}
}
