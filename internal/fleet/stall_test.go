package fleet

import (
	"testing"
	"time"
)

func TestAPauseInEveryCopyMovesFewMirrors(t *testing.T) {
	const speed = 60e6
	w := newWorld(t)
	for i := range 100 + 100 {
		if i < 100 {
			w.join(Link{1200 * mbit, 1200 * mbit}, w.random.IntN(100) < 57, 17e9)
		}
		w.copyAt(speed)
	}
	before := w.parents()
	w.run(15 * time.Second)
	moves := w.moved(before)
	for range 4 * 30 {
		moves += w.copyAt(speed)
	}
	if moves > 100/6 {
		t.Errorf("%d mirrors were moved", moves)
	}
}
