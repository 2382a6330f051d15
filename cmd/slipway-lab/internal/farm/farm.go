// Package farm times a build farm's publishes to an origin whose three nodes are 80 to 150 ms apart.
// Each row gets a new origin, and counts only if every acknowledgement proves true.
package farm

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/internal/base/units"
)

// Options sizes the rows.
type Options struct {
	Binary   string
	Seed     uint64
	Steady   int           // publishers without pause
	For      time.Duration // and for how long
	Burst    int           // publishers at one moment
	Count    int           // lone publishes, or strikes
	Paths    int           // in the large publish
	Promoted int           // files in the promotion
	Behind   int           // publishes that a follower misses
	Packages string        // a folder of real packages, or ""
	Disk     string        // a folder for all data
	Out      string        // a folder for logs, or ""

	SideBySide  bool       // no row has any delay between the nodes
	Afar        bool       // the publishers are at the site farthest from the leader
	LossPercent float64    // of the packets between sites, each way
	Uplink      units.Rate // of the publishers, or 0 for no limit
	Link        units.Rate // of each node, each way, or 0 for no limit
	Congestion  string     // every host's congestion control, or "" for the machine's
}

// The sites, as the publishers see them.
const (
	home = iota
	near
	far
)

// A node is an origin node on its host.
type node struct {
	*cluster.Server
	host *network.Host
}

// A farm is one row's origin and publishers.
type farm struct {
	Options
	sites      *network.Sites
	publishers *network.Host
	nodes      [network.SiteCount]node // by site; the one at home leads at first
	cluster    *cluster.Cluster
	dir        string
	serial     atomic.Uint64 // numbers the files

	mu    sync.Mutex
	acked []ack
}

// Run measures the named rows, or all, and prints a line for each.
func Run(ctx context.Context, hub *network.Hub, o Options, names []string, out io.Writer) error {
	var hosts []*network.Host
	for i := range network.SiteCount + 1 {
		host, err := hub.AddHost(ctx, i)
		if err != nil {
			return err
		}
		if o.Congestion != "" {
			if err := host.SetCongestionControl(o.Congestion); err != nil {
				return fmt.Errorf("choose %s: %w", o.Congestion, err)
			}
		}
		hosts = append(hosts, host)
	}
	sites, err := network.NewSites(ctx, hosts...)
	if err != nil {
		return err
	}
	if o.Uplink > 0 {
		if err := hosts[network.SiteCount].LimitUplink(ctx, o.Uplink); err != nil {
			return err
		}
	}
	if o.Link > 0 {
		for _, host := range hosts[:network.SiteCount] {
			if err := host.Shape(ctx, o.Link, o.Link); err != nil {
				return err
			}
		}
	}
	sites.SetLoss(o.LossPercent / 100)
	for _, r := range rows {
		byDefault := len(names) == 0 && (r.name != "import" || o.Packages != "")
		if !byDefault && !slices.Contains(names, r.name) {
			continue
		}
		f := &farm{Options: o, sites: sites, publishers: hosts[network.SiteCount]}
		for i := range f.nodes {
			f.nodes[i].host = hosts[i]
		}
		result, err := f.measure(ctx, r)
		if err != nil {
			return fmt.Errorf("%s, with seed %d: %w", r.name, o.Seed, err)
		}
		fmt.Fprintf(out, "%-15s %s; %d publishes checked, %d run again\n", r.name, result, len(f.acked), f.reruns())
	}
	return nil
}

func (f *farm) measure(ctx context.Context, r row) (result string, err error) {
	if f.dir, err = os.MkdirTemp(f.Disk, r.name); err != nil {
		return "", err
	}
	defer os.RemoveAll(f.dir)
	o := cluster.Options{Binary: f.Binary, Dir: f.dir, Logs: filepath.Join(cmp.Or(f.Out, f.dir), r.name), Retention: time.Hour, Place: f.publishers.Do}
	for _, n := range f.nodes {
		o.Origins = append(o.Origins, n.address())
	}
	if f.cluster, err = cluster.Init(ctx, o); err != nil {
		return "", err
	}
	defer f.cluster.Close()
	if err := f.start(ctx, r.sideBySide || f.SideBySide); err != nil {
		return "", err
	}
	if f.Afar {
		f.sites.Move(f.publishers, far)
	}
	if result, err = r.measure(f, ctx); err != nil {
		return "", err
	}
	if f.LossPercent > 0 || f.Afar {
		f.place(true) // or reading every file back would take minutes
	}
	return result, f.check(ctx)
}

func (n node) address() string { return n.host.Addr.String() + ":7000" }

// start brings up the origin, with its leader at home.
func (f *farm) start(ctx context.Context, sideBySide bool) error {
	for i, server := range f.cluster.Origins {
		f.nodes[i].Server = server
		server.Place = f.nodes[i].host.Do
	}
	f.place(sideBySide)
	if err := f.cluster.StartOrigins(); err != nil {
		return err
	}
	if err := f.settle(ctx); err != nil {
		return err
	}
	return f.bringLeaderHome(ctx, sideBySide)
}

// bringLeaderHome has the leader change places with the first node, both among the sites and in repo.toml, so that all runs are alike.
func (f *farm) bringLeaderHome(ctx context.Context, sideBySide bool) error {
	leader, err := f.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	elected := slices.IndexFunc(f.nodes[:], func(n node) bool { return n.Server == leader })
	f.nodes[home], f.nodes[elected] = f.nodes[elected], f.nodes[home]
	f.place(sideBySide)
	repo, err := os.ReadFile(f.cluster.Repo)
	if err != nil {
		return err
	}
	swap := strings.NewReplacer(f.nodes[home].address(), f.nodes[elected].address(), f.nodes[elected].address(), f.nodes[home].address())
	if err := os.WriteFile(f.cluster.Repo, []byte(swap.Replace(string(repo))), 0o644); err != nil {
		return err
	}
	return f.settle(ctx)
}

func (f *farm) place(sideBySide bool) {
	f.sites.Move(f.publishers, home)
	for site, n := range f.nodes {
		if sideBySide {
			site = home
		}
		f.sites.Move(n.host, site)
	}
}

// settle publishes a file, and waits until every node offers it.
func (f *farm) settle(ctx context.Context) error {
	if _, err := f.publish(ctx, "founder", smallFile); err != nil {
		return err
	}
	return f.awaitAll(ctx, f.acked[len(f.acked)-1].version)
}

func (f *farm) awaitAll(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, n := range f.nodes {
		if err := n.Await(ctx, version); err != nil {
			return err
		}
	}
	return nil
}
