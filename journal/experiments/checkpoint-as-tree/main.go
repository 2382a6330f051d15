//go:build ignore

// This measures a checkpoint kept as a manifest tree, with a symlink for each record:
// what a publish with an id would cost to make and to announce. Run it with go run.
package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

type memory map[object.ID]object.Object

func (m memory) Load(_ context.Context, id object.ID) (*manifest.Node, error) {
	return manifest.Decode(m[id].Plain)
}

func (m memory) apply(root object.ID, stamp int64, records map[string]string) object.ID {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(records), manifest.ComparePaths) {
			change := manifest.Change{Path: path}
			if records[path] != "" {
				change.New = manifest.Entry{Kind: manifest.Symlink, Target: records[path]}
			}
			if !yield(change, nil) {
				return
			}
		}
	}
	put := func(o object.Object) error {
		o.Plain, o.Data = slices.Clone(o.Plain), slices.Clone(o.Data)
		m[o.ID] = o
		return nil
	}
	result, err := manifest.Tree{Nodes: m, Root: root}.Apply(context.Background(), changes, manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: put})
	if err != nil {
		panic(err)
	}
	return result.Root.Tree
}

func (m memory) newNodes(from, to object.ID) (nodes []object.Record) {
	for id := range manifest.NewNodes(context.Background(), m, from, to) {
		nodes = append(nodes, m[id].Record)
	}
	return nodes
}

func digest(kind string, n int) string { return object.Sum(fmt.Append(nil, kind, n)).String() }

func publish(records map[string]string, n int) {
	records[fmt.Sprintf("ids/%010d", n)] = digest("id", n)[:30]
	records[fmt.Sprintf("versions/%010d", n)] = digest("root", n)
}

func main() {
	const recent, publishes = 10_000, 500
	m, records := memory{}, map[string]string{}
	for n := range 2000 {
		records["grants/"+digest("key", n)] = fmt.Sprintf("mirror mirror-%d.example.org", n)
	}
	for n := range recent {
		publish(records, n)
	}
	root := m.apply(object.ID{}, 1, records)
	var nodes, whole, patched int
	var spent time.Duration
	for n := recent; n < recent+publishes; n++ {
		records = map[string]string{fmt.Sprintf("ids/%010d", n-recent): "", fmt.Sprintf("versions/%010d", n-recent): ""}
		publish(records, n)
		began := time.Now()
		next := m.apply(root, int64(n), records)
		added := m.newNodes(root, next)
		patched += len(object.NewPatch(added, m.newNodes(next, root)))
		spent += time.Since(began)
		for _, node := range added {
			nodes++
			whole += len(node.Append(nil))
		}
		root = next
	}
	fmt.Printf("a publish: %d nodes, %d bytes, or %d as a patch; %v\n", nodes/publishes, whole/publishes, patched/publishes, spent/publishes)
}
