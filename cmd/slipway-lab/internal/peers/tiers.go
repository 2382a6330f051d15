// Package peers runs other replication tools on the standard fleet, at their
// best: in tiers placed with knowledge of every link's rate, each mirror updated
// the moment that its parent has the change, and with no clients to serve.
//
// A mirror's time is when the tool exits. What it wrote is checked afterwards.
package peers

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// origin stands for the origin among the indexes of mirrors.
const origin = -1

// maxUnchecked is how many updates a busy mirror makes between checks and clean-ups.
const maxUnchecked = 8

// A Node is the origin or a mirror.
type Node struct {
	*network.Host
	Name   string
	Dir    string // its copy of the tree
	Parent *Node  // nil for the origin
	Feeds  bool   // it is some node's parent
}

// A Tool replicates a tree from node to node.
type Tool interface {
	// Start readies an empty node, with whatever server it needs until ctx ends.
	Start(ctx context.Context, n *Node) error
	// Commit moves the files from a staging folder into the origin's tree.
	Commit(ctx context.Context, n *Node, staged string, paths []string) error
	// Update brings the paths from the node's parent.
	Update(ctx context.Context, n *Node, paths []string) error
	// Read returns the start of a file in the node's tree.
	Read(ctx context.Context, n *Node, path string, length int64) ([]byte, error)
	// Tidy frees what older versions used. It is timed only if it delays an update.
	Tidy(ctx context.Context, n *Node) error
}

// place returns each mirror's parent. Tiers fill breadth first with the fastest
// mirrors on top, so that the slow ones come last and hang from spare relays.
// With a fan-out of 0, or too few relays, the origin takes the rest.
func place(mirrors []roster.Mirror, fanOut int) []int {
	order := make([]int, len(mirrors))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(mirrors[b].Rank(), mirrors[a].Rank()) })
	parents := make([]int, len(mirrors))
	feeders := []int{origin}
	for placed, i := range order {
		parents[i] = origin
		if fanOut > 0 && placed/fanOut < len(feeders) {
			parents[i] = feeders[placed/fanOut]
		}
		if mirrors[i].Relay {
			feeders = append(feeders, i)
		}
	}
	return parents
}

// tiers is a tool as a [lag.System].
type tiers struct {
	tool    Tool
	scratch string
	parents []int
	nodes   map[int]*Node
}

// Run seeds the site's mirrors with the tool, shapes the links and measures the schedule.
func Run(ctx context.Context, site *fleet.Site, report *fleet.Report, tool Tool, fanOut int) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	t := &tiers{tool: tool, scratch: site.Scratch, parents: place(site.Roster, fanOut), nodes: map[int]*Node{}}
	add := func(i int, name string, host *network.Host) {
		t.nodes[i] = &Node{Host: host, Name: name, Dir: filepath.Join(site.Scratch, name)}
	}
	add(origin, "origin", site.Origin)
	for i, m := range site.Roster {
		add(i, m.Name, site.Hosts[i])
	}
	for i, parent := range t.parents {
		t.nodes[i].Parent, t.nodes[parent].Feeds = t.nodes[parent], true
	}

	files := slices.Collect(site.Tree.Tree().All())
	staged := t.staged(-1)
	if err := standin.WriteDir(ctx, staged, slices.Values(files)); err != nil {
		return err
	}
	if err := tool.Start(ctx, t.nodes[origin]); err != nil {
		return err
	}
	if err := tool.Commit(ctx, t.nodes[origin], staged, pathsOf(files)); err != nil {
		return err
	}
	err := site.Each(ctx, func(_ context.Context, i int) error {
		seeded := *t.nodes[i]
		seeded.Parent = t.nodes[origin]
		if err := tool.Start(ctx, &seeded); err != nil {
			return err
		}
		return tool.Update(ctx, &seeded, pathsOf(files))
	})
	if err = cmp.Or(err, site.Shape(ctx)); err != nil {
		return err
	}
	return site.Measure(ctx, report, t, nil)
}

func (t *tiers) staged(publish int) string {
	return filepath.Join(t.scratch, fmt.Sprint("change", publish))
}

func (t *tiers) Prepare(ctx context.Context, p lag.Publish) error {
	return standin.WriteDir(ctx, t.staged(p.Number), slices.Values(p.Files()))
}

func (t *tiers) Publish(ctx context.Context, p lag.Publish) (uint64, error) {
	staged := t.staged(p.Number)
	defer os.RemoveAll(staged)
	return uint64(p.Number), t.tool.Commit(ctx, t.nodes[origin], staged, changedPaths(p))
}

// Follow updates a mirror whenever its parent is ahead, by all that it lacks at once.
func (t *tiers) Follow(ctx context.Context, r *lag.Record, mirror int) error {
	node := t.nodes[mirror]
	own := r.Served[mirror]
	parent := r.Origin
	if t.parents[mirror] != origin {
		parent = r.Served[t.parents[mirror]]
	}
	for unchecked := 0; parent.Await(ctx, own.Count()+1); {
		target := parent.Count()
		err := t.tool.Update(ctx, node, changedPaths(r.Publishes[own.Count():target]...))
		if ctx.Err() != nil {
			return nil //nolint:nilerr // the run is over, and the tool was killed
		} else if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		own.Reach(target, time.Now())

		// The lab's chores wait for the rush to pass, and give way to the next update.
		calm, cancel := context.WithTimeout(ctx, r.Schedule.Interval*3/4-time.Since(r.Publishes[target-1].Due))
		parent.Await(calm, target+1)
		cancel()
		unchecked++
		if parent.Count() > target && unchecked < maxUnchecked && ctx.Err() == nil {
			continue
		}
		unchecked = 0
		lasting := context.WithoutCancel(ctx) // the last update ends the run
		if err := cmp.Or(t.check(lasting, r, node, target-1), t.tool.Tidy(lasting, node)); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return nil
}

// check reads some of a publish's payload from a node. A later publish's bytes
// are right too: these tools copy whatever the parent holds by then.
func (t *tiers) check(ctx context.Context, r *lag.Record, n *Node, publish int) error {
	payload := r.Publishes[publish].Payload
	f := payload[rand.N(len(payload))]
	length := min(f.Size, 16)
	got, err := t.tool.Read(ctx, n, f.Path, length)
	if err != nil {
		return err
	}
	for i := publish; i < len(r.Publishes); i++ {
		if slices.ContainsFunc(r.Publishes[i].Payload, func(later standin.File) bool {
			return later.Path == f.Path && bytes.Equal(got, later.Range(0, length))
		}) {
			return nil
		}
	}
	r.Wrong(fmt.Sprintf("%s holds wrong bytes in %s", n.Name, f.Path))
	return nil
}

func pathsOf(files []standin.File) (paths []string) {
	for _, f := range files {
		paths = append(paths, f.Path)
	}
	return paths
}

func changedPaths(publishes ...lag.Publish) []string {
	paths := []string{standin.IndexPath, standin.SerialPath}
	for _, p := range publishes {
		paths = append(paths, pathsOf(p.Payload)...)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
