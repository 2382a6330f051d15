package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/internal/delay"
)

// Strikes says when to kill the origin's leader and a tenth of the relays.
// They stay dead for half of the time until the next strike.
type Strikes struct {
	Every int // publishes from one strike to the next, starting with the first counted; 0 for none
	// Within is the span after a publish is due in which its strike falls, at
	// random, so that strikes meet the upload, the commit and the spread alike.
	Within      time.Duration
	Stall       bool // pause the relays instead, so that their connections stay open
	StallLeader bool // and the leader too
}

func (s Strikes) sideshow(site *Site, c *cluster.Cluster, mirrors []*cluster.Server) lag.Sideshow {
	var relays []int
	for i, m := range site.Roster {
		if m.Relay {
			relays = append(relays, i)
		}
	}
	random := rand.New(rand.NewPCG(site.Tree.Seed, 'k'))
	outage := time.Duration(s.Every) * site.Schedule.Interval / 2

	return func(ctx context.Context, r *lag.Record) error {
		for n := site.Schedule.Warmup; s.Every > 0 && n < len(r.Publishes); n += s.Every {
			after := time.Duration(random.Float64() * float64(s.Within))
			if !delay.For(ctx, time.Until(r.Publishes[n].Due.Add(after))) {
				return nil
			}
			leader, err := c.Leader(ctx)
			if err != nil {
				return err
			}
			random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
			chosen := relays[:(len(relays)+9)/10]
			victims := []*cluster.Server{leader}
			for _, i := range chosen {
				victims = append(victims, mirrors[i])
			}
			r.Strike(n, chosen, time.Now().Add(outage))
			var killing sync.WaitGroup
			for _, victim := range victims {
				if (s.Stall && victim != leader) || (s.StallLeader && victim == leader) {
					victim.Pause()
				} else {
					killing.Go(victim.Kill)
				}
			}
			fmt.Fprintf(site.Progress, "struck %s and %d relays, %.2f s into a publish\n", leader.Name, len(chosen), time.Since(r.Publishes[n].Due).Seconds())
			delay.For(ctx, outage)
			killing.Wait()
			for _, victim := range victims {
				victim.Resume()
				err = errors.Join(err, victim.Start())
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
