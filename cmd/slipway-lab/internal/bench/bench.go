// Package bench times one origin and one mirror, and other tools doing the same
// work on the same tree, links and medium.
//
// A figure is printed only for work whose result was right. The origin and the
// publisher share a host, so that its link counts what the mirror is sent.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

// Options says what to time.
type Options struct {
	Binary  string
	Rows    []string
	Tools   []string
	Tree    standin.State
	Repeat  int
	Stream  bool // publish tar streams instead of a folder
	FarRate units.Rate
	Scratch string // a tmpfs, for the source tree
	Data    string // for what the tools store
	OnDisk  bool   // Data is not in Scratch
	Out     io.Writer
}

// A row is one kind of work. Those that several tools can do have no function
// here: see [bench.compare]. The others go on with the repository that this left,
// or start with an empty one.
type row struct {
	name, about string
	onStandIn   func(*slipway, context.Context) error
	onEmpty     func(*slipway, context.Context) error
	retention   time.Duration // of the empty one, if not ten seconds
}

var rows = []row{
	{name: "floor", about: "write and sync as many bytes as the tree holds"},
	{name: "import", about: "the first publish, to one origin node"},
	{name: "copy", about: "a mirror's cold copy"},
	{name: "free", about: "free the version that a small change superseded"},
	{name: "disk", about: "space taken, over the content"},
	{name: "publish", about: "a small publish with its paths given, to one node"},
	{name: "update", about: "the mirror's update for it"},
	{name: "scan", about: "a small publish by scanning the tree"},
	{name: "restart", about: "from a killed server's start to its first file", onStandIn: (*slipway).restart},
	{name: "cold-cache", about: "a restart and reads with nothing in the page cache (needs --disk)", onStandIn: (*slipway).coldCache},
	{name: "http", about: "small files over HTTP on two cores, by wrk", onStandIn: (*slipway).http},
	{name: "far-get", about: "a new client fetching 25 files at 100 ms, beside curl", onStandIn: (*slipway).farGet},
	{name: "commands", about: "checkout, diff, ls -R and verify", onStandIn: (*slipway).commands},
	{name: "history", about: "space taken with 576 versions", onStandIn: (*slipway).history},
	{name: "far-copy", about: "a cold copy at 300 ms", onStandIn: (*slipway).farCopy},
	{name: "replicate", about: "two empty origin nodes catching up, then a small publish to three", onStandIn: (*slipway).replicate},
	{name: "sessions", about: "client sessions on a mirror with two cores that syncs and cleans up", onEmpty: (*slipway).sessions},
	{name: "wide", about: "a folder of 500,000 files: listed, all changed, renamed", onEmpty: (*slipway).wide},
	{name: "huge", about: "a file of 5 GB, and ranges of it", onEmpty: (*slipway).huge},
	{name: "duplicates", about: "200,000 copies of 100 files", onEmpty: (*slipway).duplicates},
	{name: "slow-read", about: "cold packages on a spinning disk, beside a plain tree", onEmpty: onSlowDisk((*slowMirror).packages)},
	{name: "slow-update", about: "cold updates, starts and a takedown on a spinning disk", onEmpty: onSlowDisk((*slowMirror).updates), retention: time.Hour},
}

// Rows returns the names of the rows, in the order that they run.
func Rows() (names []string) {
	for _, r := range rows {
		names = append(names, r.name)
	}
	return names
}

// Describe returns a line about each row.
func Describe() string {
	var lines []string
	for _, r := range rows {
		lines = append(lines, fmt.Sprintf("  %-11s %s", r.name, r.about))
	}
	return strings.Join(lines, "\n")
}

var tools = map[string]func(*bench, context.Context) error{
	"slipway":      (*bench).runSlipway,
	"rsync":        (*bench).runRsync,
	"rsync-shards": (*bench).runShardedRsync,
	"ostree":       (*bench).runOSTree,
	"casync":       (*bench).runCasync,
	"nginx":        (*bench).runNginx,
}

// Check reports options that can't be run.
func (o Options) Check() error {
	for _, name := range o.Tools {
		if tools[name] == nil {
			return fmt.Errorf("%q is not a tool that bench knows", name)
		}
		if o.Stream && (name != "slipway" || o.wants("scan")) {
			return errors.New("--stream leaves no files for a scan or another tool")
		}
	}
	if o.Repeat < 1 {
		return errors.New("--repeat must be at least 1")
	}
	return nil
}

func (o Options) wants(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(o.Rows, name) })
}

type bench struct {
	Options
	hub    *network.Hub
	origin *network.Host
	source *source
	dir    string // under Data, for the tool whose turn it is
}

// Run gives each tool its turn, from the same tree and with the same changes.
func Run(ctx context.Context, hub *network.Hub, o Options) error {
	origin, err := hub.AddHost(ctx, 0)
	if err != nil {
		return err
	}
	b := &bench{Options: o, hub: hub, origin: origin, source: newSource(o)}
	fmt.Fprint(o.Out, o.Tree)
	if o.wants("floor") {
		if err := b.floor(ctx); err != nil {
			return fmt.Errorf("floor: %w", err)
		}
	}
	for _, name := range o.Tools {
		if err := b.turn(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (b *bench) turn(ctx context.Context, tool string) error {
	b.dir = filepath.Join(b.Data, tool)
	fmt.Fprintf(b.Out, "== %s\n", tool)
	if err := errors.Join(b.source.rewind(ctx), os.Mkdir(b.dir, 0o755)); err != nil {
		return err
	}
	return errors.Join(tools[tool](b, ctx), removeTree(b.dir))
}

// floor writes one file, which no way of storing the tree can beat.
func (b *bench) floor(ctx context.Context) error {
	path := filepath.Join(b.Data, "floor")
	defer os.Remove(path)
	used, err := measure(ctx, command("dd", "if=/dev/zero", "of="+path, "bs=4M", "iflag=count_bytes",
		fmt.Sprint("count=", b.Tree.Bytes), "conv=fsync"), io.Discard)
	if err == nil {
		b.report("floor", []cost{{took: used.took}}, fmt.Sprintf("%.0f MB/s", float64(b.Tree.Bytes)/1e6/used.took.Seconds()))
	}
	return err
}
