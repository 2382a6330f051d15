package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

const (
	originPort  = 7000
	seedTimeout = 10 * time.Minute
)

// Slipway says how to run the product on a site.
type Slipway struct {
	Binary    string
	Origins   int
	Retention time.Duration
	MirrorEnv []string // NAME=VALUE
	// SeedUnshaped gives every mirror its first version before the links are
	// shaped. Otherwise mirrors only ever see their real links.
	SeedUnshaped bool
	Poll         time.Duration
	Clients      load.Options // the rate and the choice of mirrors; the rest is filled in
	Strikes      Strikes
}

// Run starts the servers, seeds the mirrors, and measures the schedule.
func (o Slipway) Run(ctx context.Context, site *Site, report *Report) error {
	options := cluster.Options{Binary: o.Binary, Dir: site.Scratch, Logs: site.Logs, Retention: o.Retention, Place: site.Origin.Do}
	for i := range o.Origins {
		options.Origins = append(options.Origins, fmt.Sprintf("%s:%d", site.Origin.Addr, originPort+2*i))
	}
	c, err := cluster.Init(ctx, options)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.StartOrigins(); err != nil {
		return err
	}
	first, err := c.Import(ctx, site.Tree.Tree().All())
	if err != nil {
		return err
	}
	mirrors, err := o.addMirrors(ctx, site, c)
	if err != nil {
		return err
	}

	if !o.SeedUnshaped {
		err = site.Shape(ctx)
	}
	if err == nil {
		report.Seeding, err = o.seed(ctx, site, mirrors, first)
	}
	if err == nil && o.SeedUnshaped {
		err = site.Shape(ctx)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(site.Progress, "%d mirrors seeded: %v\n", report.Seeding.Count, report.Seeding)

	clients := func(running context.Context, _ *lag.Record) error {
		o.Clients.Repo, o.Clients.Mirrors, o.Clients.Seed = c.Repo, site.Roster, site.Tree.Seed
		o.Clients.Dir = filepath.Join(site.Scratch, "clients")
		sessions, err := load.Run(running, ctx, o.Clients)
		report.Load = &sessions
		return err
	}
	system := &lag.Slipway{Publisher: c.CLI, Dir: site.Scratch, Head: first, Poll: o.Poll}
	if err := site.Measure(ctx, report, system, roles(site, c, mirrors), clients, o.Strikes.sideshow(site, c, mirrors)); err != nil {
		return err
	}
	status, err := c.Run(ctx, "status", "--json", "--timeout", "3s")
	if err != nil { // the measurement stands without it
		fmt.Fprintln(site.Progress, err)
	}
	return os.WriteFile(filepath.Join(site.Out, "status.json"), []byte(status), 0o644)
}

// addMirrors tells each mirror its address and whether to relay, and no more.
func (o Slipway) addMirrors(ctx context.Context, site *Site, c *cluster.Cluster) ([]*cluster.Server, error) {
	mirrors := make([]*cluster.Server, len(site.Roster))
	return mirrors, site.Each(ctx, func(ctx context.Context, i int) (err error) {
		var flags []string
		if !site.Roster[i].Relay {
			flags = []string{"--no-relay"}
		}
		if mirrors[i], err = c.AddMirror(ctx, site.Roster[i].Name, site.Addr(i), site.Hosts[i].Do, flags...); err == nil {
			mirrors[i].Env = append(mirrors[i].Env, o.MirrorEnv...)
		}
		return err
	})
}

// seed starts every mirror at once, and times them until they offer the version.
func (o Slipway) seed(ctx context.Context, site *Site, mirrors []*cluster.Server, version uint64) (*sample.Spread, error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var times []sample.Seconds
	start := time.Now()
	err := site.Each(ctx, func(_ context.Context, i int) error {
		awaited := site.Roster[i].Fast() || o.SeedUnshaped || site.Schedule.AwaitSlow
		if err := mirrors[i].Start(); err != nil || !awaited {
			return err
		}
		group.Go(func() error {
			err := mirrors[i].Await(ctx, version)
			mu.Lock()
			defer mu.Unlock()
			times = append(times, sample.Of(time.Since(start)))
			return err
		})
		return nil
	})
	if err = errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	return new(sample.Summarize(times)), nil
}

func roles(site *Site, c *cluster.Cluster, mirrors []*cluster.Server) []Role {
	origins, relays, leaves := Role{Name: "origin nodes"}, Role{Name: "relays"}, Role{Name: "other mirrors"}
	for _, origin := range c.Origins {
		origins.Processes = append(origins.Processes, &origin.Process)
	}
	for i, mirror := range mirrors {
		role := &leaves
		if site.Roster[i].Relay {
			role = &relays
		}
		role.Processes = append(role.Processes, &mirror.Process)
	}
	return []Role{origins, relays, leaves}
}
