package replica

import (
	"testing"
	"time"
)

// A paused node stands for a resumed snapshot, from which it can't be told.
func TestANodeThatMissedOverAMinuteMakesNoMajorityForALaggard(t *testing.T) {
	for name, clockStood := range map[string]bool{"its clock went on": false, "its clock stood still": true} {
		for role, pick := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(name+"/"+role, func(t *testing.T) {
				run(t, 3, false, func(w *world) {
					n := w.found()
					resumed, holder, laggard := n[pick], n[1-pick], n[2]
					resumed.paused = true
					w.wait(80 * second)
					w.commit(second)
					holder.crash()
					laggard.crash()
					laggard.start()
					resumed.backlog = nil
					if clockStood {
						resumed.uptimeAhead -= 80 * second
					}
					resumed.resume()
					for range 2 { // a restart changes nothing
						w.wait(10 * second)
						w.expectWaiting(laggard, "proven since they restarted")
						resumed.crash()
						resumed.start()
					}
					w.heal(5 * second)
				})
			})
		}
	}
}

func TestLongPausesNeedNoCommand(t *testing.T) {
	forSizes(t, func(w *world) {
		nodes := w.found()
		busy := true
		w.load(100*time.Millisecond, &busy)
		for range 6 {
			for _, n := range nodes {
				if w.chance(0.5) {
					n.uptimeAhead += time.Hour // which its peers may take for their own pause
				}
			}
			w.wait(w.upTo(3 * second))
		}
		busy = false
		w.heal(10 * second)
	})
}
