package demand

import "time"

// WaitTurn is [Demand.Review] for a bundle that the feeders send behind another. That time says nothing of its pace.
func (d *Demand) WaitTurn(now time.Time) {
	d.samples = append(d.samples[:0], sample{now, d.bytes})
	d.lastNew, d.rescuedAt = now, now
	for i := range d.feeders {
		d.feeders[i].busySince = now
	}
}
