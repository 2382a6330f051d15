package demand

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// In an origin that is spread over regions, the leader has each bundle up to half a second before the other nodes, and any
// node may be frozen. So a holder keeps lanes at all of them. Whichever leads sends it its share unasked. The others only say that they
// have the bundle, and take work as any feeder does. journal/lanes-at-every-node.md has what that gains.

// The leader of such an origin sends to every region, and to its followers at the same time. So it has these paces for one group
// of holders, near it and in another region. They are still enough to keep mirrors on 100 Mbit/s busy.
const nearRate, remoteRate = 24e6, 16e6

// isRemote reports whether a node is much further away than another.
func (p Position) isRemote(node string) bool {
	return slices.ContainsFunc(p.Members, func(other string) bool {
		return p.Distances[other] > 0 && schedule.MuchFurther(p.Distances[node], p.Distances[other])
	})
}

// spreadFeeders returns a holder's feeders at such an origin.
func (p Position) spreadFeeders(own shred.Slots) (feeders []Feeder) {
	for _, url := range p.Nodes {
		feeder := p.originFeeder(url, own, nearRate) // the lanes to spare stand in for those that have lost a packet
		if p.isRemote(url) {
			feeder.Rate = p.originFeeder(url, own, remoteRate).Rate
		}
		feeder.IfLeading = true
		feeders = append(feeders, feeder)
	}
	return feeders
}

// giveShare makes a node owe what has yet to come of the holder's share, unless one already does. It returns those shreds.
// Until then they are put down to any one of the nodes, since the holder doesn't know which leads.
func (d *Demand) giveShare(node int, now time.Time) (shreds []int) {
	if d.shareGiven {
		return nil
	}
	d.shareGiven = true
	share := 0
	for i := range d.feeders {
		if f := &d.feeders[i]; f.IfLeading {
			share, f.share, f.queue = share+f.share, 0, nil
		}
	}
	for index, debtor := range d.debtors {
		if debtor != nobody && d.feeders[debtor].IfLeading {
			d.assign(index, node)
			shreds = append(shreds, index)
		}
	}
	d.feeders[node].share, d.feeders[node].busySince = share, now
	return shreds
}

// askForShare turns to the nearest node that has the bundle, if no leader has begun to send it.
func (d *Demand) askForShare(now time.Time) {
	var heard []int
	for i := range d.feeders {
		if f := &d.feeders[i]; f.IfLeading && f.Heard {
			heard = append(heard, i)
		}
	}
	if heard = d.nearest(heard); len(heard) > 0 {
		f := &d.feeders[heard[0]]
		f.unasked = append(f.unasked, d.giveShare(heard[0], now)...)
	}
}

// nearest leaves out those of some nodes that are much further away than another.
func (d *Demand) nearest(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool {
		return slices.ContainsFunc(nodes, func(other int) bool {
			return schedule.MuchFurther(d.feeders[node].Distance, d.feeders[other].Distance)
		})
	})
}
