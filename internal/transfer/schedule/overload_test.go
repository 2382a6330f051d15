package schedule

import (
	"testing"
	"time"
)

// starve has relays that give nothing, and whose replies take so long to begin, while the origin rations
// or is silent. It returns how many hedges were made in the last half of the time.
func (c *cell) starve(replyAfter time.Duration, rationing bool) (hedges int) {
	const span = 16 * time.Second
	c.await(64, chunk)
	for began := c.now; c.now.Sub(began) < span; {
		plan := c.pass(tick)
		c.end(Cancelled, plan.Cancel...)
		for _, r := range plan.Start {
			switch {
			case r.Source != c.originNode:
				c.Replied(r, replyAfter, c.now)
			case rationing:
				c.end(Rationed, r)
			}
			if r.state == hedging {
				c.lack(r)
				hedges += int(c.now.Sub(began) / (span / 2))
			}
		}
	}
	return hedges
}

func TestAMirrorKeepsQuietOnlyInAnOverloadedFleet(t *testing.T) {
	for _, test := range []struct {
		replyAfter            time.Duration
		rationing, overloaded bool
	}{{time.Second, true, true}, {time.Second, false, false}, {3 * near, true, false}} {
		c := newCell(t, 0, 0, 0, 0)
		hedges := c.starve(test.replyAfter, test.rationing)
		sleep := c.Next(c.now).Wake.Sub(c.now)
		c.expect(c.Overloaded(c.now) == test.overloaded, "%+v: it says otherwise", test)
		c.expect((sleep > laneTick) == test.overloaded, "%+v: it sleeps for %v", test, sleep)
		c.expect(hedges <= 3 || !test.overloaded, "%+v: it made %d hedges", test, hedges)
	}
}
