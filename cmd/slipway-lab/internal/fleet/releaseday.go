package fleet

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/release"
	"github.com/harborline/slipway/internal/base/delay"
)

// intoPublish is how long after a publish is due the strike falls, which is during a routine fix's upload.
const intoPublish = 100 * time.Millisecond

// ReleaseDay says how to play a release day on a site.
type ReleaseDay struct {
	Slipway
	Day release.Options
	// Outage is how long the leader, a redirector and a tenth of the relays are dead, from a third of the way through. With 0, none dies.
	Outage time.Duration
}

// Run starts the servers, seeds the mirrors, and plays the day.
func (o ReleaseDay) Run(ctx context.Context, site *Site, report *Report) error {
	return o.deploy(ctx, site, report, func(d deployment) error {
		var origins []string
		for _, origin := range d.cluster.Origins {
			origins = append(origins, origin.URL)
		}
		leader, err := d.cluster.Leader(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(site.Progress, leader.Name, "leads")
		day := release.NewDay(o.Day, d.publisher, site.Tree, site.Roster, origins, site.Progress)
		var cost Cost
		sideshows := []lag.Sideshow{d.clients, site.meter(&cost, d.roles)}
		if o.Outage > 0 {
			sideshows = append(sideshows, func(ctx context.Context, r *lag.Record) error {
				select {
				case <-day.ThirdDone():
				case <-ctx.Done():
					return nil
				}
				if !day.AwaitPublish(ctx) || !delay.For(ctx, intoPublish) {
					return nil
				}
				return d.striker.strike(ctx, r, r.Origin.Count(), o.Outage)
			})
		}
		err = day.Run(ctx, d.system, sideshows...)
		if cost.Seconds > 0 {
			report.Lag = new(day.Record.Report())
			report.Release = day.Report(*report.Lag)
			report.Cost = &cost
		}
		return err
	})
}
