// Package chaos runs a repository's servers, each on its own host and disk, and
// breaks them while a workload runs. The seed fixes the cluster's shape and each
// party's choices; how they interleave is up to the machine.
//
// Random faults stay within Slipway's one assumption: at most a minority of origin
// nodes is on an old or empty disk at once, and only one ever has damaged packs.
// A drill goes beyond it, and does what the manual tells the operator to.
package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/rig"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/workload"
)

const (
	// HistoryFile is the record's name in [Options.Out].
	HistoryFile = "history.jsonl"

	folder      = "lab"
	port, ports = 7000, "7000-7001"
	mirrors     = 5
	tagKeepers  = 2 // of the mirrors, with [Options.Stages]
	retention   = 3 * time.Second
	settle      = time.Minute
)

// limits make transfers long enough for a fault to meet them.
var limits = []string{"--download-limit", "200Mbit", "--upload-limit", "200Mbit"}

// Options describes one run.
type Options struct {
	Binary string
	Seed   uint64 // odd seeds get three origin nodes, and even ones five
	Length time.Duration
	Drill  string // one of [Drills], in place of random faults
	Far    bool   // the origin nodes are in three [network.Sites]
	Afar   bool   // with Far, the commands run in the last of those, and not beside all
	Farm   int    // builders that publish at the same moments, beside the usual publishers
	Stages bool   // others use stages, tags, cp and mv
	// Archive adds an apt repository with its guards, and three redirectors.
	Archive bool
	// Uploads has most of the origin's faults fall inside a large publish.
	Uploads bool
	// UpgradeFrom, if set, is the release that everyone starts on. The faults begin once they have been upgraded.
	UpgradeFrom string
	Scratch     string // a private tmpfs
	Out         string // for the history and the servers' logs
}

type run struct {
	Options
	cluster  *cluster.Cluster
	recorder *history.Recorder
	load     *workload.Workload
	clocks   bool // the binary lets its wall clock be set
	unpinned bool // every mirror has that option

	nodes   []*node // every honest server, the spare too
	mirrors []*node
	liar    *node
	// Only the origin's lane of faults uses these.
	members     []*node
	spare       *node
	spareConfig string
	fragile     *node // the origin node whose packs may be damaged

	usersHost *network.Host // nil unless Afar
}

// Run builds a cluster, breaks it for a time, heals it, and leaves the record.
func Run(ctx context.Context, hub *network.Hub, o Options) (err error) {
	r := &run{Options: o, clocks: rig.HasClock(o.Binary)}
	r.unpinned = helpMentions(ctx, r.firstBinary(), "mirror", "--unpinned")
	origins := 5 - 2*int(o.Seed%2)
	kept := retention
	var script func(*drill) error
	for _, d := range disasters {
		if d.name == o.Drill {
			origins = pick(r.lane(ctx, "size"), d.origins)
			kept = d.retention
			script = d.script
		}
	}
	err = r.build(ctx, hub, origins, kept)
	if r.cluster != nil {
		defer r.cluster.Close()
	}
	if err != nil {
		return err
	}
	header := history.Header{Seed: o.Seed, Folder: folder, Origins: urls(r.members), Spares: []string{r.spare.URL}, Mirrors: urls(r.mirrors),
		Drill: o.Drill, FaultsKnown: o.Drill == ""}
	if o.Stages {
		header.TagKeepers = urls(r.mirrors[:tagKeepers])
	}
	if r.recorder, err = history.Create(filepath.Join(o.Out, HistoryFile), header); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	users := r.cluster.CLI
	if r.usersHost != nil {
		users.Place = r.usersHost.Do
	}
	users.State = filepath.Join(o.Scratch, "users")
	load := workload.Options{CLI: users, Recorder: r.recorder, Settle: settle, OldBinary: o.UpgradeFrom, Unpinned: r.unpinned, Farm: o.Farm, Stages: o.Stages, Archive: o.Archive}
	if script != nil {
		return r.runDrill(ctx, load, script)
	}
	return r.runFaults(ctx, load)
}

// runFaults breaks every server at random.
func (r *run) runFaults(ctx context.Context, load workload.Options) (err error) {
	if err := r.installForUsers(r.firstBinary()); err != nil {
		return err
	}
	load.CLI.Binary = r.usersProgram()
	load.Takedowns = helpMentions(ctx, r.firstBinary(), "takedown", "--lift")
	// An earlier release's own faults in these would hide those of the upgrade.
	load.Lifts = load.Takedowns && r.UpgradeFrom == ""
	_, noFUSE := os.Stat("/dev/fuse")
	load.Mounts = noFUSE == nil && r.UpgradeFrom == ""
	load.ServerURLs = map[string]string{}
	for _, n := range r.nodes {
		load.ServerURLs[n.Name] = n.URL
		load.ServerURLs[address(n)] = n.URL
	}
	if r.load, err = workload.Start(ctx, load); err != nil {
		return err
	}
	viewing, stopViewing := context.WithCancel(ctx)
	defer stopViewing()
	go r.keepViews(viewing)
	if r.UpgradeFrom != "" {
		r.lane(ctx, "upgrade").upgrade()
		r.Length += r.recorder.Now()
	}

	finishCache := r.startCache(ctx)
	finishExport := r.startExport(ctx)
	finishRedirectors := r.startRedirectors(ctx)
	var lanes sync.WaitGroup
	lanes.Go(func() { r.lane(ctx, "origin").breakOrigin() })
	lanes.Go(func() { r.lane(ctx, "admin").rotateKeys() })
	if r.Stages {
		lanes.Go(func() { r.lane(ctx, "backup").keepBackingUp() })
	}
	if r.clocks {
		lanes.Go(func() { r.lane(ctx, "clocks").jumpClocks() })
	}
	for _, m := range r.mirrors {
		lanes.Go(func() { r.lane(ctx, m.Name).breakMirror(m) })
	}
	lanes.Wait()
	servers := slices.Concat(r.members, r.mirrors)
	r.load.Finish(ctx, urls(servers))
	finishCache()
	finishExport()
	finishRedirectors()
	if r.Stages {
		r.lane(ctx, "backup").checkBackup()
	}
	r.inspect(ctx, servers)
	return ctx.Err()
}

// helpMentions tells what a release can do, from a command's help.
func helpMentions(ctx context.Context, binary, command, text string) bool {
	help, _ := process.Command{Path: binary, Args: []string{command, "--help"}}.Output(ctx)
	return strings.Contains(help, text)
}

func urls(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.URL)
	}
	return all
}

// build starts the origin nodes and the mirrors.
func (r *run) build(ctx context.Context, hub *network.Hub, origins int, retention time.Duration) (err error) {
	var addrs []string
	for i := range origins + 1 + mirrors {
		host, err := hub.AddHost(ctx, i)
		if err != nil {
			return err
		}
		r.nodes = append(r.nodes, &node{host: host})
		addrs = append(addrs, fmt.Sprint(host.Addr, ":", port))
	}
	r.members = slices.Clone(r.nodes[:origins])
	r.spare = r.nodes[origins]
	r.mirrors = r.nodes[origins+1:]
	r.fragile = r.members[0]
	if r.Far {
		if err := r.spread(ctx, hub, r.nodes[:origins+1]); err != nil {
			return err
		}
	}
	o := cluster.Options{Binary: r.firstBinary(), Dir: r.Scratch, Logs: r.Out, Origins: addrs[:origins], Retention: retention}
	if r.cluster, err = cluster.Init(ctx, o); err != nil {
		return err
	}
	for i, n := range r.nodes {
		switch {
		case i < origins:
			n.Server = r.cluster.Origins[i]
		case n == r.spare:
			n.Server, r.spareConfig = r.cluster.PlanOrigin(addrs[i])
		default:
			flags := limits
			if n == r.mirrors[mirrors-1] { // a leaf, and slow enough to be caught midway
				flags = slices.Concat(limits, []string{"--no-relay", "--download-limit", "20Mbit"})
			}
			if r.Stages && slices.Contains(r.mirrors[:tagKeepers], n) {
				flags = slices.Concat(flags, []string{"--keep-tags"})
			}
			if r.unpinned {
				flags = slices.Concat(flags, []string{"--unpinned", workload.UnpinnedPath + "=" + folder})
			}
			if n.Server, err = r.cluster.AddMirror(ctx, fmt.Sprint("mirror-", i-origins-1), addrs[i], nil, flags...); err != nil {
				return err
			}
		}
		err = n.equip()
		if err == nil && n != r.spare {
			err = n.Start()
		}
		if err != nil {
			return err
		}
	}
	r.liar = &node{}
	if r.liar.host, err = hub.AddHost(ctx, len(r.nodes)); err != nil {
		return err
	}
	return r.startLiar(ctx)
}

// spread deals nodes out to the sites.
func (r *run) spread(ctx context.Context, hub *network.Hub, nodes []*node) (err error) {
	var hosts []*network.Host
	for _, n := range nodes {
		hosts = append(hosts, n.host)
	}
	if r.Afar {
		if r.usersHost, err = hub.AddHost(ctx, len(r.nodes)+1); err != nil { // after the liar's
			return err
		}
		hosts = append(hosts, r.usersHost)
	}
	sites, err := network.NewSites(ctx, hosts...)
	if err != nil {
		return err
	}
	for i, host := range hosts {
		sites.Move(host, i%network.SiteCount)
	}
	if r.Afar {
		sites.Move(r.usersHost, network.SiteCount-1)
	}
	return nil
}

// inspect stops the servers, and looks at what they leave.
func (r *run) inspect(ctx context.Context, servers []*node) {
	var inspecting sync.WaitGroup
	for _, n := range servers {
		inspecting.Go(func() {
			r.lane(ctx, "erasure").awaitErasure(n)
			r.stop(n)
			if _, err := r.cluster.Run(ctx, "verify", "--data", n.Data); err != nil && !n.damaged {
				r.recorder.Incident("%s: %v", n.Name, err)
			}
		})
	}
	inspecting.Wait()
	for _, n := range append(r.nodes, r.liar) {
		if log, _ := os.ReadFile(n.Log); n.Crashes() > n.fairCrashes || bytes.Contains(log, []byte("panic")) {
			r.recorder.Incident("%s ended by itself or panicked: see its log", n.Name)
		}
	}
}

func (r *run) stop(n *node) {
	if !n.Stop(settle) {
		r.recorder.Incident("%s didn't stop within %v of SIGTERM", n.Name, settle)
	}
}
