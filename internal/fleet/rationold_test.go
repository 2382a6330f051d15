package fleet

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
)

// Newer mirrors are starved all the while, of another object, so the ration never lifts.
func TestMirrorsOf040AreRationedButNotStarvedForGood(t *testing.T) {
	for _, c := range []struct {
		mirrors, nodes int
		length         time.Duration
		want           int
	}{
		{600, 3, 5 * time.Minute, 2}, // a third of five, rounded up
		{8, 1, 5 * time.Minute, 7},
		{8, 1, 7 * time.Minute, 8},
	} {
		var r Ration
		given := 0
		start := time.Unix(1e9, 0)
		for now := start; now.Sub(start) < c.length; now = now.Add(time.Second) {
			for n := range uint64(fewStarved + 1) {
				r.Admit(Claim{Mirror: n + 1}, []object.ID{{2}}, 1, c.nodes, now)
			}
			for range c.mirrors - given {
				if r.Admit(Claim{}, []object.ID{{1}}, 1, c.nodes, now) {
					given++
				}
			}
		}
		if given != c.want {
			t.Errorf("%+v: %d copies", c, given)
		}
	}
}
