package uplink

import "github.com/harborline/slipway/internal/units"

const (
	// fallbackTicks is the longest that readers are slowed in vain at a time.
	fallbackTicks = 100
	// fallbackRest is how many ticks of full speed earn one of those back.
	fallbackRest = 4
)

// fallbackLimit stands in for the [governor] where a proxy owns the sockets, so that
// nobody can tell whether the link is full. A lasting crowd of readers is slowed
// whenever a version is passed on. If that traffic takes up about what they gave
// up, the link is full. Otherwise they were slowed in vain, which may happen for at
// most a fifth of the time.
type fallbackLimit struct {
	crowded int        // ticks in a row with a crowd
	usual   units.Rate // what the crowd takes when it isn't slowed
	debt    int        // ticks of rest that are owed
	// exhausted lasts from when the debt is at its limit until the urgent traffic
	// ends or the debt is paid, so that readers aren't stopped and started.
	exhausted bool
}

// observe returns the rate for readers, or 0 for no limit.
func (c *fallbackLimit) observe(readers int, read, urgent units.Rate) units.Rate {
	c.crowded++
	if readers < minCrowd {
		c.crowded = 0
	}
	wanted := c.crowded > standingTicks && urgent > c.usual/trickle
	if c.debt >= fallbackTicks*fallbackRest {
		c.exhausted = true
	} else if c.debt == 0 || !wanted {
		c.exhausted = false
	}
	if wanted && !c.exhausted {
		if urgent < c.usual/2 || urgent > c.usual*3/2 {
			c.debt += fallbackRest
		}
		return c.usual / leastShare
	}
	c.debt = max(c.debt-1, 0)
	c.usual = (7*c.usual + read) / 8
	return 0
}
