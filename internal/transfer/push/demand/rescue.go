package demand

import (
	"cmp"
	"slices"
	"time"
)

// spareRescued is how many more shreds of a group are asked for than it lacks, since some lose a packet.
const spareRescued = 2

// rescue has the origin send a holder all that it lacks, if its fellows have stopped, or are few and would take much longer.
// That happens when too many fail for parity, and too few to be disinherited, or while their plans differ.
func (d *Demand) rescue(now time.Time) {
	var nodes, relays []int
	var owed, share int // of the origin
	for i := range d.feeders {
		if f := &d.feeders[i]; f.Origin {
			owed, share = owed+f.owed, share+f.share
		}
		switch f := &d.feeders[i]; {
		case !f.Origin:
			relays = append(relays, i)
		case f.Heard && !f.unanswered && len(f.unasked) == 0 && f.owed <= f.Lanes:
			nodes = append(nodes, i)
		}
	}
	nodes = d.nearest(nodes)
	if owed > share/lagFactor { // while its own share is late, so are theirs
		d.rescuedAt = now.Add(-originPatience / 2)
	}
	if len(nodes) == 0 || now.Sub(d.rescuedAt) < originPatience {
		return
	}
	// Many fellows that are all slow would each be rescued too, and their followers would have it no sooner.
	if !d.stuck(now) && (d.group().fellows >= manyFellows || d.timeLeft(now) < (d.feeders[nodes[0]].Distance+2*originPatience).Seconds()) {
		return
	}
	wanted := make([]int, len(d.lacking))
	for group, lacking := range d.lacking {
		wanted[group] = lacking + spareRescued
	}
	if d.lacks() > d.allowance { // the fleet is starved, and the sync knows how to spare the origin
		return
	}
	d.rescuedAt = now
	slices.SortStableFunc(relays, func(a, b int) int { return cmp.Compare(d.feeders[b].needs(now), d.feeders[a].needs(now)) })
	turn := 0
	for _, relay := range relays {
		for _, index := range slices.Backward(d.feeders[relay].queue) {
			if group := index % d.layout.Groups; d.debtors[index] == relay && wanted[group] > 0 {
				wanted[group]--
				d.allowance--
				d.give(nodes[turn%len(nodes)], now, index)
				turn++
			}
		}
	}
}

// give makes a feeder owe more shreds. [Demand.Rebalance] returns them.
func (d *Demand) give(feeder int, now time.Time, shreds ...int) {
	f := &d.feeders[feeder]
	f.resume(now)
	for _, index := range shreds {
		d.assign(index, feeder)
	}
	f.unasked, d.estimatedAt = append(f.unasked, shreds...), time.Time{}
}
