package manifest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestConflicts(t *testing.T) {
	store := newMemory()
	first := model{"d": dir, "d/a": file("a"), "e": dir, "e/a": file("a"), "f": file("1"), "g": file("1"), "undone": file("1")}
	second := maps.Clone(first)
	second["d/b"], second["f"], second["undone"] = file("b"), file("2"), file("2")
	base := store.apply(t, object.ID{}, 1, model{}.changesTo(first)...)
	head := store.apply(t, base, 2, first.changesTo(second)...)
	head = store.apply(t, head, 3, Change{"undone", file("2"), file("1")})

	for _, test := range []struct {
		name      string
		options   ApplyOptions
		changes   []Change
		conflicts []string
		want      Result // counts only
	}{
		{name: "other paths land", changes: []Change{{"g", file("1"), file("3")}, {Path: "n/e/w", New: file("n")}}, want: Result{Added: 3, Changed: 1}},
		{name: "a stale edit", changes: []Change{{"f", file("1"), file("3")}}, conflicts: []string{"f"}},
		{name: "the same edit", changes: []Change{{"f", file("1"), file("2")}}},
		{name: "an add over a file", changes: []Change{{Path: "g", New: file("3")}}, conflicts: []string{"g"}},
		{name: "a file over a directory", changes: []Change{{Path: "e", New: file("3")}}, conflicts: []string{"e"}},
		{name: "a path through a file", changes: []Change{{Path: "g/x", New: file("3")}}, conflicts: []string{"g"}},
		{name: "a delete through a file", changes: []Change{{Path: "g/x", Old: file("3")}}},
		{name: "a directory that gained a file", changes: []Change{{Path: "d", Old: dir}, {Path: "d/a", Old: file("a")}}, conflicts: []string{"d"}},
		{name: "overwriting", options: ApplyOptions{Overwrite: true}, changes: []Change{{Path: "d"}, {Path: "g/x", New: file("3")}}, want: Result{Added: 1, Changed: 1, Deleted: 3}},
		{name: "unchanged since the base", options: ApplyOptions{Base: &base}, changes: []Change{{Path: "e"}, {Path: "g", New: file("3")}}, want: Result{Changed: 1, Deleted: 2}},
		{name: "changed since the base", options: ApplyOptions{Base: &base}, changes: []Change{{Path: "d"}, {Path: "f"}, {Path: "undone"}}, conflicts: []string{"d", "f", "undone"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.options.Stamp = 4
			got, err := store.try(head, test.options, test.changes...)
			var conflict *ConflictError
			if errors.As(err, &conflict) && slices.Equal(conflict.Paths, test.conflicts) {
				return
			}
			unchanged := got.Root.Tree == head
			if got.Root = (Entry{}); err != nil || test.conflicts != nil || got != test.want || unchanged != (got == Result{}) {
				t.Fatalf("got %+v, %v; want %+v with conflicts %q", got, err, test.want, test.conflicts)
			}
		})
	}
}

func TestBadChangesAreRefused(t *testing.T) {
	add := func(path string) Change { return Change{Path: path, New: file("x")} }
	for message, changes := range map[string][]Change{
		"leaves the tree": {add("a/../../b")},
		"is absolute":     {add("/etc/passwd")},
		"component":       {add("a//b")},
		"limit is 255":    {add(strings.Repeat("n", 256))},
		"limit is 4096":   {add(strings.Repeat("n/", 2048) + "n")},
		"out of order":    {add("a.b"), add("a/b")},
		"repeated":        {add("a"), add("a")},
		"both as a file":  {add("a"), add("a/b")},
		"1 TiB":           {{Path: "a", New: Entry{Kind: File, Size: MaxFileSize + 1}}},
		"target":          {{Path: "a", New: link("")}},
	} {
		if _, err := newMemory().try(object.ID{}, ApplyOptions{Stamp: 1}, changes...); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("got %v, want %q", err, message)
		}
	}
}

func TestOnlyChangedEntriesAreStamped(t *testing.T) {
	store := newMemory()
	root := store.apply(t, object.ID{}, 1, Change{Path: "a/new", New: file("1")}, Change{Path: "a/old", New: file("1")}, Change{Path: "b/old", New: file("1")})
	root = store.apply(t, root, 2, Change{"a/new", file("1"), file("2")}, Change{"b/old", file("1"), file("1")})
	for path, want := range map[string]int64{"a": 2, "a/new": 2, "a/old": 1, "b": 1, "b/old": 1} {
		if e, err := store.tree(root).Lookup(t.Context(), path); err != nil || e.Stamp != want {
			t.Errorf("%s has stamp %d, %v; want %d", path, e.Stamp, err, want)
		}
	}
}

func TestOneChangeAmongManySiblingsTouchesAFewNodes(t *testing.T) {
	store := newMemory()
	var siblings []Change
	for i := range 50_000 {
		siblings = append(siblings, Change{Path: fmt.Sprintf("%06d", i), New: file("x")})
	}
	before := store.apply(t, object.ID{}, 1, siblings...)
	store.gets, store.puts = 0, 0
	after := store.apply(t, before, 2, Change{Path: "025000+", New: file("y")})
	changes := collect(t, Diff(t.Context(), store.tree(after).Nodes, before, after))
	if len(changes) != 1 || store.puts > 6 || store.gets > 18 {
		t.Fatalf("%d changes took %d writes and %d reads", len(changes), store.puts, store.gets)
	}
}

// Replacing a folder must give the very tree, stamps included, and the very
// counts that sending just the differences gives.
func TestReplacingAFolderIsTheSameAsEditingIt(t *testing.T) {
	under := func(m model) model {
		moved := model{"top": dir}
		for p, e := range m {
			moved["top/"+p] = e
		}
		return moved
	}
	for seed := range uint64(20) {
		random, store := rand.New(rand.NewPCG(seed, 1)), newMemory()
		first := model{}.edit(random, 300)
		before, after := under(first), under(first.edit(random, []int{0, 3, 200}[seed%3]))
		base := store.apply(t, object.ID{}, 1, model{}.changesTo(before)...)
		want, err := store.try(base, ApplyOptions{Stamp: 2}, before.changesTo(after)...)
		if err != nil {
			t.Fatal(err)
		}

		whole := model{}.changesTo(after)
		got, err := store.try(base, ApplyOptions{Stamp: 2, Base: &base, Replace: new("top")}, whole...)
		if err != nil || got != want {
			t.Errorf("seed %d: with Replace got %+v, %v; want %+v", seed, got, err, want)
		}
		whole[0].New = Entry{}
		got, err = store.try(base, ApplyOptions{Stamp: 2, Base: &base}, whole...)
		if err != nil || got != want {
			t.Errorf("seed %d: deleting and refilling got %+v, %v; want %+v", seed, got, err, want)
		}
	}
}

func TestReplacingDropsNobodyElsesChange(t *testing.T) {
	store := newMemory()
	first := model{"d": dir, "d/a": file("a"), "edited": file("1"), "f": file("1"), "old": file("1")}
	second := maps.Clone(first)
	maps.Copy(second, model{"added": file("1"), "d/b": file("b"), "edited": file("2")})
	base := store.apply(t, object.ID{}, 1, model{}.changesTo(first)...)
	head := store.apply(t, base, 2, first.changesTo(second)...)

	_, err := store.try(head, ApplyOptions{Stamp: 3, Base: &base, Replace: new("")}, Change{Path: "f/x", New: file("x")})
	conflict, ok := errors.AsType[*ConflictError](err)
	if !ok || !slices.Equal(conflict.Paths, []string{"added", "d", "edited"}) {
		t.Errorf("got %v", err)
	}
}

func TestDeletingInsideADeletedFolderLeavesNothing(t *testing.T) {
	store := newMemory()
	base := store.apply(t, object.ID{}, 1, Change{Path: "d/e/a", New: file("a")}, Change{Path: "d/f", New: file("f")})
	got, err := store.try(base, ApplyOptions{Stamp: 2, Base: &base}, Change{Path: "d"}, Change{Path: "d/e/a"}, Change{Path: "d/f/x"})
	if err != nil || !got.Root.Tree.IsZero() || got.Deleted != 4 {
		t.Errorf("got %+v, %v", got, err)
	}
}
