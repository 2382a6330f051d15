package overlap

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

type objects map[object.ID]object.Object

func (all objects) Get(_ context.Context, id object.ID) (object.Object, error) { return all[id], nil }

// build returns a tree of one folder, whose files have the given editions.
func (all objects) build(t *rapid.T, editions map[int]int) object.ID {
	changes := func(yield func(manifest.Change, error) bool) {
		for _, n := range slices.Sorted(maps.Keys(editions)) {
			name := fmt.Sprintf("%05d", n)
			entry := manifest.Entry{Name: name, Kind: manifest.File, Size: uint64(n + 1), Sum: object.Sum(fmt.Append(nil, n, editions[n]))}
			if !yield(manifest.Change{Path: "pool/" + name, New: entry}, nil) {
				return
			}
		}
	}
	put := func(o object.Object) error { all[o.ID] = o.Clone(); return nil }
	result, err := manifest.Tree{Nodes: manifest.NewCache(all, 1<<20)}.Apply(t.Context(), changes, manifest.ApplyOptions{Stamp: 1, Put: put})
	if err != nil {
		t.Fatal(err)
	}
	return result.Root.Tree
}

// The folder may gain or lose a level.
func TestFindsNearlyAllThatIsSharedAndNothingElse(t *testing.T) {
	withdrawn := func(ref manifest.Ref) bool { return !ref.Node && ref.Size%7 == 0 }
	rapid.Check(t, func(t *rapid.T) {
		all := objects{}
		nodes := manifest.NewCache(all, 1<<20)
		var trees [2]object.ID
		for i := range trees {
			editions := rapid.MapOfN(rapid.IntRange(0, 3000), rapid.Just(i+1), 1, 10).Draw(t, "edits")
			for n := range rapid.SampledFrom([]int{10, 100, 1500}).Draw(t, "files") {
				editions[2*n] += 0
			}
			trees[i] = all.build(t, editions)
		}
		f := NewFinder(nodes, withdrawn, 8<<20)
		var walk func(id object.ID, each func(manifest.Ref) bool)
		walk = func(id object.ID, each func(manifest.Ref) bool) {
			node, err := nodes.Load(t.Context(), id)
			if err != nil {
				t.Fatal(err)
			}
			f.Visit(t.Context(), id, node)
			for ref := range node.Refs() {
				if each(ref) && ref.Node {
					walk(ref.ID, each)
				}
			}
		}
		inBase, missed := map[object.ID]bool{}, 0
		walk(trees[0], func(ref manifest.Ref) bool { inBase[ref.ID] = !withdrawn(ref); return true })
		f.Compare(trees[1], trees[0])
		walk(trees[1], func(ref manifest.Ref) bool {
			matched := f.BaseOf(ref) != nil
			if matched && !inBase[ref.ID] {
				t.Fatalf("the base doesn't need %+v", ref)
			}
			if !matched && inBase[ref.ID] {
				missed++
			}
			return !inBase[ref.ID]
		})
		if missed > 2 {
			t.Fatalf("%d shared objects were missed", missed)
		}
	})
}
