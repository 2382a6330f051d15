package manifest

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// memory is an object store that counts its reads and writes.
type memory struct {
	objects    map[object.ID]object.Object
	gets, puts int
}

func newMemory() *memory { return &memory{objects: map[object.ID]object.Object{}} }

func (m *memory) Get(_ context.Context, id object.ID) (object.Object, error) {
	m.gets++
	if o, ok := m.objects[id]; ok {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}

func (m *memory) put(o object.Object) error {
	m.puts++
	m.objects[o.ID] = o
	return nil
}

func (m *memory) tree(root object.ID) Tree { return Tree{NewCache(m, 64<<20), root} }

func (m *memory) try(root object.ID, options ApplyOptions, changes ...Change) (Result, error) {
	options.Put = m.put
	return m.tree(root).Apply(context.Background(), func(yield func(Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}, options)
}

func (m *memory) apply(t *testing.T, root object.ID, stamp int64, changes ...Change) object.ID {
	t.Helper()
	result, err := m.try(root, ApplyOptions{Stamp: stamp}, changes...)
	if err != nil {
		t.Fatal(err)
	}
	return result.Root.Tree
}

// reach adds every node under id to nodes.
func (m *memory) reach(id object.ID, nodes map[object.ID]bool) map[object.ID]bool {
	if !id.IsZero() && !nodes[id] {
		nodes[id] = true
		n, _ := Decode(m.objects[id].Plain)
		for ref := range n.Refs() {
			if ref.Node {
				m.reach(ref.ID, nodes)
			}
		}
	}
	return nodes
}

func collect[T any](t *testing.T, values iter.Seq2[T, error]) (all []T) {
	t.Helper()
	for value, err := range values {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, value)
	}
	return all
}

func file(content string) Entry {
	return Entry{Kind: File, Size: uint64(len(content)), Sum: object.Sum([]byte(content))}
}

func link(target string) Entry { return Entry{Kind: Symlink, Target: target} }

var dir = Entry{Kind: Dir}

// model is a tree as a flat map, with no stamps or totals.
type model map[string]Entry

func bare(e Entry) Entry {
	if e.Kind == Dir {
		return dir
	}
	e.Name, e.Stamp = "", 0
	return e
}

func (m model) changesTo(next model) (changes []Change) {
	union := maps.Clone(m)
	maps.Copy(union, next)
	for _, p := range slices.SortedFunc(maps.Keys(union), ComparePaths) {
		if m[p] != next[p] {
			changes = append(changes, Change{p, m[p], next[p]})
		}
	}
	return changes
}

func (m model) edit(random *rand.Rand, edits int) model {
	next := maps.Clone(m)
	for range edits {
		p := []string{"", "", "", "a", "a.b", "a/b", "a/b/\xff c"}[random.IntN(7)]
		if random.IntN(300) > 0 || p == "" {
			p = Join(p, fmt.Sprint(random.IntN(1500)))
		}
		for parent := path.Dir(p); parent != "."; parent = path.Dir(parent) {
			next[parent] = dir
		}
		delete(next, p)
		if choice := random.IntN(6); choice < 4 {
			next[p] = []Entry{file(fmt.Sprint(random.IntN(9))), file(""), link("x"), dir}[choice]
		}
	}
	if random.IntN(4) == 0 { // a run of siblings goes, taking whole nodes with it
		low, high := fmt.Sprint(random.IntN(10)), fmt.Sprint(random.IntN(10), "~")
		maps.DeleteFunc(next, func(p string, _ Entry) bool { return low <= p && p <= high })
	}
	for _, p := range slices.Sorted(maps.Keys(next)) {
		if parent := path.Dir(p); parent != "." && next[parent].Kind != Dir {
			delete(next, p)
		}
	}
	return next
}

func TestRandomHistoriesMatchAFlatMap(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, store := rand.New(rand.NewPCG(seed, 0)), newMemory()
			state, root := model{}, object.ID{}
			for range 10 {
				next := state.edit(random, []int{1, 5, 100, 2500}[random.IntN(4)])
				root = checkStep(t, store, root, state, next)
				state = next
			}
		})
	}
}

func checkStep(t *testing.T, store *memory, oldRoot object.ID, before, after model) object.ID {
	ctx, changes := t.Context(), before.changesTo(after)
	root := store.apply(t, oldRoot, 1, changes...)
	tree := store.tree(root)

	whole, err := newMemory().try(object.ID{}, ApplyOptions{Stamp: 1}, model{}.changesTo(after)...)
	if err != nil || whole.Root.Tree != root || whole.Root.Count != uint64(len(after)) {
		t.Fatalf("editing gave %s, but building afresh %+v, %v", root, whole.Root, err)
	}

	var walked []Change
	for _, item := range collect(t, tree.Walk(ctx, "")) {
		walked = append(walked, Change{Path: item.Path, New: bare(item.Entry)})
	}
	if want := (model{}).changesTo(after); !slices.Equal(want, walked) {
		t.Fatalf("walk: %s", cmp.Diff(want, walked))
	}

	diff := collect(t, Diff(ctx, tree.Nodes, oldRoot, root))
	for i, c := range diff {
		diff[i].Old, diff[i].New = bare(c.Old), bare(c.New)
		if e, err := tree.Lookup(ctx, c.Path); bare(e) != after[c.Path] || (err == nil) != (e.Kind != Absent) {
			t.Fatalf("lookup of %q gave %+v, %v", c.Path, e, err)
		}
	}
	if !slices.Equal(changes, diff) {
		t.Fatalf("diff: %s", cmp.Diff(changes, diff))
	}

	known := store.reach(oldRoot, map[object.ID]bool{})
	for _, id := range collect(t, NewNodes(ctx, tree.Nodes, oldRoot, root)) {
		known[id] = true
	}
	for id := range store.reach(root, map[object.ID]bool{}) {
		if !known[id] {
			t.Fatalf("NewNodes left out %s", id)
		}
	}

	if undone := store.apply(t, root, 1, collect(t, Diff(ctx, tree.Nodes, root, oldRoot))...); undone != oldRoot {
		t.Fatalf("undoing gave %s, want %s", undone, oldRoot)
	}
	return root
}
