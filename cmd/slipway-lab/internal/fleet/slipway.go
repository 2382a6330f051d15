package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
)

const originPort = 7000

// Slipway says how to run the product on a site.
type Slipway struct {
	Binary    string
	Origins   int
	Retention time.Duration
	MirrorEnv []string // NAME=VALUE
	Seeding   Seeding
	Poll      time.Duration
	Clients   load.Options // the rate and the choice of mirrors; the rest is filled in
	Strikes   Strikes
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
	mirrors, err := o.addMirrors(ctx, site, c)
	if err != nil {
		return err
	}
	first, seeding, err := o.Seeding.run(ctx, site, c, mirrors)
	if err != nil {
		return err
	}
	report.Seeding = seeding
	fmt.Fprint(site.Progress, seeding)

	clients := func(running context.Context, _ *lag.Record) error {
		o.Clients.Repo, o.Clients.Mirrors, o.Clients.Seed = c.Repo, site.Roster, site.Tree.Seed
		o.Clients.Dir, o.Clients.Out = filepath.Join(site.Scratch, "clients"), site.Out
		sessions, err := load.Run(running, ctx, o.Clients)
		report.Loads = []load.Report{sessions}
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
