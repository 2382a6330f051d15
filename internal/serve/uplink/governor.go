package uplink

import (
	"maps"
	"net/netip"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// tick is how often a server that is sending looks at its link.
	tick = 100 * time.Millisecond
	// standingTicks is how long a queue must stand before readers are slowed. A
	// routine change or an install is over sooner.
	standingTicks = 15
	// clearTicks is how long the link must have no queue before they are let go.
	clearTicks = 30
	// minCrowd is the fewest readers' responses that are slowed. Fewer leave
	// other traffic its share anyway.
	minCrowd = 12
	// manyHosts is how many must meet the queue to show that it is the server's own.
	manyHosts = 8
	// trickle is the part of the link, as a divisor, below which traffic needs no room made.
	trickle = 64
)

// governor finds out that the server's link is full, and how fast readers may
// then go so that no queue stands. It has no I/O and no clock.
// journal/readers-last.md has the measurements.
type governor struct {
	// dedicated says that any other traffic on the link is the server's own.
	dedicated bool

	standing int // ticks with a queue, less those without since
	clear    int // ticks in a row without one
	// link is the rate that the link was seen to carry, or 0 unless it is full.
	link units.Rate
	// rate rises while there is no queue, and falls while there is one.
	rate units.Rate
	// hosts have met the queue. While they are few it may be at their own end, and
	// they alone are slowed. The map is replaced, never changed.
	hosts map[netip.Addr]bool
}

// observation is what happened on the link in one tick.
type observation struct {
	responses int          // under way, of the class that is governed
	sampled   bool         // some connection's wait was measured
	queued    []netip.Addr // see [queueSamples.queuedHosts]
	// delivered is the public port's recent rate, as acknowledged, or 0 if unknown.
	delivered units.Rate
	// relayed is what was sent to mirrors, and replicated what went to or came
	// from other origin nodes.
	relayed, replicated units.Rate
}

// watching reports whether the governor needs [observation.delivered].
func (g *governor) watching() bool { return g.standing > 0 || g.link > 0 }

// observe returns the rate for readers, or 0 for no limit.
func (g *governor) observe(o observation) units.Rate {
	if g.link > 0 && o.replicated > g.link/trickle && o.responses >= minCrowd {
		// Replication has few connections and slows at the least queue, so it gets
		// the link outright. The readers' rate is kept for afterwards.
		return g.link / leastShare
	}
	queued := len(o.queued) > 0
	switch {
	case queued:
		g.standing = min(g.standing+1, standingTicks)
		g.clear = 0
	case o.sampled:
		g.standing = max(g.standing-1, 0)
		g.clear++
	}
	if o.responses < minCrowd || g.clear >= clearTicks {
		*g = governor{dedicated: g.dedicated}
		return 0
	}
	if g.standing == standingTicks {
		g.addHosts(o.queued)
	} else if g.link == 0 {
		return 0
	}

	g.link = max(g.link, o.delivered)
	if queued && o.delivered > 0 && o.delivered < g.floor(o)*3/4 {
		g.link = o.delivered // the link has become slower
	}
	if queued {
		g.rate = min(g.rate, g.link) * 85 / 100
	} else if o.sampled {
		// Return quickly to just under the link's rate, and then probe ever faster.
		gap := max(g.link*9/10, g.rate) - g.rate
		g.rate += max(gap/4, g.rate*units.Rate(g.clear)/300)
	}
	g.rate = max(g.rate, g.floor(o))
	return min(g.rate, leftOver(g.link*5/4, o.relayed))
}

// floor is the least that readers get. A queue that the server's own work doesn't
// explain is another program's, to which they give up only half.
func (g *governor) floor(o observation) units.Rate {
	if g.dedicated || o.relayed > g.link/trickle {
		return g.link / leastShare
	}
	return g.link / 2
}

func (g *governor) addHosts(queued []netip.Addr) {
	if len(g.hosts) >= manyHosts {
		return
	}
	hosts := map[netip.Addr]bool{}
	maps.Copy(hosts, g.hosts)
	for _, host := range queued {
		hosts[host] = true
	}
	g.hosts = hosts
}

// leastShare is the part of a full link, as a divisor, that a class keeps however
// busy those ahead of it are.
const leastShare = 8

// leftOver returns what a class may send when those ahead of it use some of a
// link. It leaves them twice what they used, so that they can speed up.
func leftOver(link, ahead units.Rate) units.Rate {
	return max(link-min(2*ahead, link), link/leastShare)
}
