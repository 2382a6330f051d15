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
	Bad        BadRelays
	Nginx      bool // other mirrors reach each one through nginx, with TLS
	// OldShare of the mirrors run OldBinary, if that is set.
	OldBinary string
	OldShare  float64
}

// Run starts the servers, seeds the mirrors, and measures the schedule.
func (o Slipway) Run(ctx context.Context, site *Site, report *Report) error {
	return o.deploy(ctx, site, report, func(d deployment) error {
		return site.Measure(ctx, report, d.system, d.roles, d.clients, d.striker.onSchedule)
	})
}

// A deployment is a seeded fleet, and what a measurement needs of it.
type deployment struct {
	cluster   *cluster.Cluster
	publisher *lag.Slipway
	system    lag.System
	roles     []Role
	clients   lag.Sideshow
	striker   *striker
}

// deploy starts the servers and seeds the mirrors. They run until measure returns.
func (o Slipway) deploy(ctx context.Context, site *Site, report *Report, measure func(deployment) error) error {
	options := cluster.Options{Binary: o.Binary, Dir: site.Scratch, Logs: site.Logs, Retention: o.Retention, Place: site.Origin.Do}
	for i := range o.Origins {
		options.Origins = append(options.Origins, fmt.Sprintf("%s:%d", site.originHost(i).Addr, originPort+2*i))
	}
	var certificate string
	if o.Nginx {
		var err error
		if certificate, err = makeCertificate(ctx, site); err != nil {
			return err
		}
		options.Env = []string{"SSL_CERT_FILE=" + certificate}
	}
	c, err := cluster.Init(ctx, options)
	if err != nil {
		return err
	}
	defer c.Close()
	for i, origin := range c.Origins {
		origin.Place = site.originHost(i).Do
	}
	if err := c.StartOrigins(); err != nil {
		return err
	}
	mirrors, err := o.addMirrors(ctx, site, c)
	if err != nil {
		return err
	}
	proxies, err := o.Bad.start(site, mirrors)
	defer killAll(proxies)
	if err != nil {
		return err
	}
	var nginxes []*process.Process
	if o.Nginx {
		nginxes, err = startTLSProxies(ctx, site, mirrors, certificate)
		defer killAll(nginxes)
		if err != nil {
			return err
		}
	}
	first, seeding, err := o.Seeding.run(ctx, site, c, mirrors)
	if err != nil {
		return err
	}
	report.Seeding = seeding
	fmt.Fprint(site.Progress, seeding)

	redirectors, err := startRedirectors(ctx, site, c)
	if err != nil {
		return err
	}
	clients, err := newClients(site, c.Repo, o.Clients, redirectors)
	if err != nil {
		return err
	}
	defer killAll(clients)
	publisher := &lag.Slipway{Publisher: c.CLI, Dir: site.Scratch, Head: first, Packages: o.Packages, Poll: o.Poll}
	d := deployment{cluster: c, publisher: publisher, system: publisher, clients: clients.sideshow(report), striker: newStriker(o.Strikes, site, c, mirrors)}
	d.striker.redirectors = redirectors
	if site.Internet != nil {
		d.system = site.Beside(publisher)
	}
	doors := Role{Name: "redirectors", Hosts: site.redirectors}
	for _, redirector := range redirectors {
		doors.Processes = append(doors.Processes, &redirector.Process)
	}
	d.roles = append(o.roles(site, c, mirrors), doors, Role{Name: "nginx", Processes: nginxes}, Role{Name: "clients", Processes: clients})
	if err := measure(d); err != nil {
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
		mirrors[i], err = c.AddMirror(ctx, site.Roster[i].Name, site.Addr(i), site.Hosts[i].Do, flags...)
		if err != nil {
			return err
		}
		m := mirrors[i]
		m.Env = append(m.Env, o.MirrorEnv...)
		if o.runsOld(site, i) {
			m.Path = o.OldBinary
		}
		m.Nice = o.MirrorNice
		return nil
	})
}

// runsOld spreads the old release evenly over each kind of mirror.
func (o Slipway) runsOld(site *Site, mirror int) bool {
	var before float64
	for _, m := range site.Roster[:mirror] {
		if kindOf(m) == kindOf(site.Roster[mirror]) {
			before++
		}
	}
	return o.OldBinary != "" && int((before+1)*o.OldShare) > int(before*o.OldShare)
}

var kindNames = []string{"gigabit relays", "other relays", "other fast mirrors", "slow mirrors"}

// kindOf returns an index of kindNames.
func kindOf(m roster.Mirror) int {
	switch {
	case m.Relay && m.Mbit >= 1000:
		return 0
	case m.Relay:
		return 1
	case m.Fast():
		return 2
	}
	return 3
}

func (o Slipway) roles(site *Site, c *cluster.Cluster, mirrors []*cluster.Server) []Role {
	origins := Role{Name: "origin nodes"}
	for _, origin := range c.Origins {
		origins.Processes = append(origins.Processes, &origin.Process)
	}
	var current, old []Role
	for _, name := range kindNames {
		current, old = append(current, Role{Name: name}), append(old, Role{Name: name + " of the old release"})
	}
	for i, mirror := range mirrors {
		role := &current[kindOf(site.Roster[i])]
		if o.runsOld(site, i) {
			role = &old[kindOf(site.Roster[i])]
		}
		role.Processes = append(role.Processes, &mirror.Process)
		role.Hosts = append(role.Hosts, site.Hosts[i])
	}
	return append(append([]Role{origins}, current...), old...)
}
