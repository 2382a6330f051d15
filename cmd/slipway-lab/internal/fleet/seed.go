package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

const seedTimeout = 10 * time.Minute

// Seeding says how the mirrors get their first version. By default it is
// published first, and they all start at once on their shaped links.
type Seeding struct {
	Unshaped bool          // shape the links only afterwards
	After    time.Duration // publish it this long after the last mirror has started
	Stagger  time.Duration // spread the mirrors' starts over this time
}

// Seeded is what the first version took, from its publication or the first
// mirror's start, whichever came later, until the fast mirrors had it.
type Seeded struct {
	sample.Spread
	// Copy is the least that any of those mirrors received, and Mean their mean.
	Copy units.Bytes `json:"copy_bytes"`
	Mean units.Bytes `json:"mean_bytes"`
	// Origin is all that left the origin's link.
	Origin units.Bytes `json:"origin_bytes"`
}

func (s *Seeded) String() string {
	return fmt.Sprintf("seeding %d mirrors with %v: %v\nthe origin sent %.2f copies, and a mirror received %.2f on average\n",
		s.Count, s.Copy, s.Spread, float64(s.Origin)/float64(s.Copy), float64(s.Mean)/float64(s.Copy))
}

// run publishes the tree, starts the mirrors and shapes the links.
func (o Seeding) run(ctx context.Context, site *Site, c *cluster.Cluster, mirrors []*cluster.Server) (version uint64, seeded *Seeded, err error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	if !o.Unshaped {
		if err := site.Shape(ctx); err != nil {
			return 0, nil, err
		}
	}
	if o.After > 0 {
		if err := o.start(ctx, mirrors, func(context.Context, int) error { return nil }); err != nil {
			return 0, nil, err
		}
		delay.For(ctx, o.After)
	}
	if version, err = c.Import(ctx, site.Tree.Tree().All()); err != nil {
		return 0, nil, err
	}
	seeded, err = o.measure(ctx, site, mirrors, version)
	if err != nil {
		return version, seeded, err
	}
	if o.Unshaped {
		return version, seeded, site.Shape(ctx)
	}
	return version, seeded, nil
}

// start starts each mirror in its turn, unless it is running, and then calls next for it.
func (o Seeding) start(ctx context.Context, mirrors []*cluster.Server, next func(ctx context.Context, mirror int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, mirror := range mirrors {
		if !mirror.Running() {
			delay.For(ctx, o.Stagger/time.Duration(len(mirrors)))
			if err := mirror.Start(); err != nil {
				group.Go(func() error { return err })
				break
			}
		}
		group.Go(func() error { return next(ctx, i) })
	}
	return group.Wait()
}

// measure times the mirrors until they offer the version.
func (o Seeding) measure(ctx context.Context, site *Site, mirrors []*cluster.Server, version uint64) (*Seeded, error) {
	sentBefore, err := site.originSent()
	if err != nil {
		return nil, err
	}
	before := make([]uint64, len(mirrors))
	for i := range before { // now, since a busy machine may not get round to it before a mirror has finished
		if before[i], err = site.Hosts[i].Received(); err != nil {
			return nil, err
		}
	}
	var mu sync.Mutex
	var times []sample.Seconds
	var received []units.Bytes
	start := time.Now()
	err = o.start(ctx, mirrors, func(ctx context.Context, i int) error {
		if !site.Roster[i].Fast() && !o.Unshaped && !site.Schedule.AwaitSlow {
			return nil
		}
		err := mirrors[i].Await(ctx, version)
		after, countErr := site.Hosts[i].Received()
		mu.Lock()
		defer mu.Unlock()
		times = append(times, sample.Of(time.Since(start)))
		received = append(received, units.Bytes(after-before[i]))
		return errors.Join(err, countErr)
	})
	if err != nil {
		return nil, err
	}
	sent, err := site.originSent()
	seeded := &Seeded{Spread: sample.Summarize(times), Copy: slices.Min(received), Origin: units.Bytes(sent - sentBefore)}
	for _, bytes := range received {
		seeded.Mean += bytes / units.Bytes(len(received))
	}
	return seeded, err
}
