package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

const originPort = 7000

// Slipway says how to run the product on a site.
type Slipway struct {
	Binary    string
	Origins   int
	Retention time.Duration
	MirrorEnv []string // NAME=VALUE
	// MirrorNice lowers the mirrors' priority, so that on a full machine they starve
	// each other, and not the clients and the origin.
	MirrorNice int
	Seeding    Seeding
	Poll       time.Duration
	Clients    load.Options // the rate and the choice of mirrors; the rest is filled in
	Strikes    Strikes
	Packages   lag.Packages
	Tricklers  int // gigabit relays that trickle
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
	proxies, err := o.startTricklers(site, mirrors)
	for _, proxy := range proxies {
		defer proxy.Kill()
	}
	if err != nil {
		return err
	}
	first, seeding, err := o.Seeding.run(ctx, site, c, mirrors)
	if err != nil {
		return err
	}
	report.Seeding = seeding
	fmt.Fprint(site.Progress, seeding)

	slipway := &lag.Slipway{Publisher: c.CLI, Dir: site.Scratch, Head: first, Packages: o.Packages, Poll: o.Poll}
	var system lag.System = slipway
	if site.Internet != nil {
		system = site.Beside(slipway)
	}
	clients := func(running context.Context, _ *lag.Record) (err error) {
		report.Loads, err = o.runClients(running, ctx, site, c.Repo)
		return err
	}
	if err := site.Measure(ctx, report, system, roles(site, c, mirrors), clients, o.Strikes.sideshow(site, c, mirrors)); err != nil {
		return err
	}
	status, err := c.Run(ctx, "status", "--json", "--timeout", "3s")
	if err != nil { // the measurement stands without it
		fmt.Fprintln(site.Progress, err)
	}
	return os.WriteFile(filepath.Join(site.Out, "status.json"), []byte(status), 0o644)
}

// runClients runs the sessions as [load.Run] does: in the hub, or else in each region.
func (o Slipway) runClients(ctx, abort context.Context, site *Site, repo string) ([]load.Report, error) {
	regions := []roster.Region{""}
	if site.Internet != nil {
		regions = roster.Regions
	}
	reports := make([]load.Report, len(regions))
	var group errgroup.Group
	for i, region := range regions {
		clients := o.Clients
		clients.Repo = repo
		clients.Mirrors = site.Roster
		clients.Seed = site.Tree.Seed + uint64(i)
		clients.Region = region
		clients.Dir = filepath.Join(site.Scratch, "clients", region.String())
		clients.Out = site.Out
		if host := site.Clients[region]; host != nil {
			clients.Dial = host.Dial
		}
		group.Go(func() (err error) {
			reports[i], err = load.Run(ctx, abort, clients)
			return err
		})
	}
	return reports, group.Wait()
}

// startTricklers moves some gigabit relays to another port, behind the lab's trickle command.
func (o Slipway) startTricklers(site *Site, mirrors []*cluster.Server) (proxies []*process.Process, err error) {
	lab, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for i, m := range site.Roster {
		if m.Mbit < 1000 || !m.Relay || len(proxies) == o.Tricklers {
			continue
		}
		hidden := fmt.Sprintf("%s:%d", site.Hosts[i].Addr, MirrorPort+1)
		mirrors[i].Args[slices.Index(mirrors[i].Args, "--listen")+1] = hidden
		proxy := &process.Process{Log: filepath.Join(site.Logs, m.Name+"-trickle.log"), Command: process.Command{
			Path: lab, Args: []string{"trickle", "--listen", site.Addr(i), "--mirror", "http://" + hidden}, Place: site.Hosts[i].Do}}
		proxies = append(proxies, proxy)
		if err := proxy.Start(); err != nil {
			return proxies, err
		}
	}
	if len(proxies) != o.Tricklers {
		return proxies, fmt.Errorf("the fleet has %d gigabit relays, not %d", len(proxies), o.Tricklers)
	}
	return proxies, nil
}

// addMirrors tells each mirror its address and whether to relay, and no more.
func (o Slipway) addMirrors(ctx context.Context, site *Site, c *cluster.Cluster) ([]*cluster.Server, error) {
	mirrors := make([]*cluster.Server, len(site.Roster))
	return mirrors, site.Each(ctx, func(ctx context.Context, i int) (err error) {
		var flags []string
		if !site.Roster[i].Relay {
			flags = []string{"--no-relay"}
		}
		mirrors[i], err = c.AddMirror(ctx, site.Roster[i].Name, site.Addr(i), site.Hosts[i].Do, flags...)
		if err != nil {
			return err
		}
		m := mirrors[i]
		m.Env = append(m.Env, o.MirrorEnv...)
		if o.MirrorNice != 0 {
			m.Args = append([]string{"-n", strconv.Itoa(o.MirrorNice), m.Path}, m.Args...)
			m.Path = "nice"
		}
		return nil
	})
}

func roles(site *Site, c *cluster.Cluster, mirrors []*cluster.Server) []Role {
	origins := Role{Name: "origin nodes"}
	relays := Role{Name: "relays"}
	leaves := Role{Name: "other mirrors"}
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
