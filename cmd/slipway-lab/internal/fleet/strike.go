package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/internal/base/delay"
)

// Strikes says when to kill the origin's leader and a tenth of the relays.
// They stay dead for half of the time until the next strike.
type Strikes struct {
	Every int // publishes from one strike to the next, starting with the first counted; 0 for none
	// Within is the span after a publish is due in which its strike falls, at
	// random, so that strikes meet the upload, the commit and the spread alike.
	Within      time.Duration
	InUpload    bool // the span is instead the time in which the last publish was acknowledged
	Follower    bool // strike a follower in the leader's place
	Stall       bool // pause the relays instead, so that their connections stay open
	StallLeader bool // and the leader too
	SpareLeader bool // strike only the relays
}

// A striker kills servers, and brings them back.
type striker struct {
	Strikes
	site    *Site
	cluster *cluster.Cluster
	mirrors []*cluster.Server
	relays  []int // indexes of mirrors
	random  *rand.Rand
	// One of any redirectors shares the relays' fate.
	redirectors []*cluster.Server
}

func newStriker(o Strikes, site *Site, c *cluster.Cluster, mirrors []*cluster.Server) *striker {
	s := &striker{Strikes: o, site: site, cluster: c, mirrors: mirrors, random: rand.New(rand.NewPCG(site.Tree.Seed, 'k'))}
	for i, m := range site.Roster {
		if m.Relay {
			s.relays = append(s.relays, i)
		}
	}
	return s
}

// onSchedule is a sideshow.
func (s *striker) onSchedule(ctx context.Context, r *lag.Record) error {
	outage := time.Duration(s.Every) * r.Schedule.Interval / 2
	for n := r.Schedule.Warmup; s.Every > 0 && n < len(r.Publishes); n += s.Every {
		span := s.Within
		if s.InUpload && n > 0 {
			span = r.AcknowledgedAfter(ctx, n-1)
		}
		after := time.Duration(s.random.Float64() * float64(span))
		if !delay.For(ctx, time.Until(r.Publishes[n].Due.Add(after))) {
			return nil
		}
		fmt.Fprintf(s.site.Progress, "%.2f s into a publish: ", after.Seconds())
		if err := s.strike(ctx, r, n, outage); err != nil {
			return err
		}
	}
	return nil
}

// strike takes an origin node and a tenth of the relays away, during a publish, until the outage or ctx ends.
func (s *striker) strike(ctx context.Context, r *lag.Record, publish int, outage time.Duration) error {
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	node := leader
	if followers := slices.DeleteFunc(slices.Clone(s.cluster.Origins), func(n *cluster.Server) bool { return n == leader }); s.Follower {
		node = followers[s.random.IntN(len(followers))]
	}
	s.random.Shuffle(len(s.relays), func(i, j int) { s.relays[i], s.relays[j] = s.relays[j], s.relays[i] })
	chosen := s.relays[:(len(s.relays)+9)/10]
	var victims []*cluster.Server
	if !s.SpareLeader {
		victims = append(victims, node)
	}
	for _, i := range chosen {
		victims = append(victims, s.mirrors[i])
	}
	if len(s.redirectors) > 0 {
		victims = append(victims, s.redirectors[s.random.IntN(len(s.redirectors))])
	}
	r.Strike(publish, chosen, time.Now().Add(outage))
	var killing sync.WaitGroup
	var names []string
	for _, victim := range victims {
		names = append(names, victim.Name)
		if (s.Stall && victim != node) || (s.StallLeader && victim == node) {
			victim.Pause()
		} else {
			killing.Go(victim.Kill)
		}
	}
	fmt.Fprintln(s.site.Progress, "struck", strings.Join(names, ", "))
	delay.For(ctx, outage)
	killing.Wait()
	for _, victim := range victims {
		victim.Resume()
		err = errors.Join(err, victim.Start())
	}
	return err
}
