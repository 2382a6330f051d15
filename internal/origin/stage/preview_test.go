package stage

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func link(path, target string) manifest.Change {
	return manifest.Change{Path: path, New: manifest.Entry{Kind: manifest.Symlink, Target: target}}
}

func TestAPreviewIsCarriedToANewHeadUnlessTheStageNamesWhatChanged(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	defer o.Store.Close()
	ctx, puts := t.Context(), 0
	put := func(stored object.Object) error {
		puts++
		return o.Store.Put(stored)
	}
	changes := testrepo.Must(buildFile(func(w io.Writer) error {
		return control.WriteChanges(w, listed([]manifest.Change{link("a/b/c/d", "staged"), link("kept", "first"), link("replaced", "staged")}))
	}, put))
	var stage state.Stage
	stage.StageTrees = testrepo.Must(o.Extend(ctx, stage, []Revision{{changes: changes}}, put))
	stage.Last, stage.Revisions = 1, []state.Revision{{Number: 1}}

	var head commit.Head
	var preview Preview
	publish := func(changes ...manifest.Change) {
		head.Stamp++
		next, err := manifest.Tree{Nodes: o.nodes(), Root: head.Tree}.Apply(ctx, listed(changes), manifest.ApplyOptions{Stamp: head.Stamp, Overwrite: true, Put: put})
		head.Tree, puts = testrepo.Must(next, err).Root.Tree, 0
		var held []object.Object // as the origin's writer holds them
		preview = testrepo.Must(o.Preview(ctx, stage, head, preview, func(node object.Object) error {
			held = append(held, node)
			return nil
		}))
		for _, node := range held {
			if err := put(node); err != nil {
				t.Fatal(err)
			}
		}
		if err := o.Store.Seal(ctx, preview.Root.Tree); err != nil {
			t.Fatal(err)
		}
	}
	want := func(path, target string) {
		t.Helper()
		if got := testrepo.Must(manifest.Tree{Nodes: o.nodes(), Root: preview.Root.Tree}.Find(ctx, path)); got.Target != target {
			t.Errorf("the preview has %q at %s", got.Target, path)
		}
	}
	publish(link("kept", "first"), link("replaced", "first"))
	publish(link("fix", "fix"))
	if puts != 1 {
		t.Errorf("a version elsewhere made %d nodes again", puts)
	}
	want("fix", "fix")
	publish(link("kept", "second"))
	want("kept", "first")
	want("a/b/c/d", "staged")

	stage.Tree = object.ID{} // so the preview can't be made again
	publish(link("a/b/fix", "beside"))
	publish(link("a/b/next", "beside"))
	publish(link("index", "fixed"), link("replaced", "fixed"))
	want("replaced", "staged")
	want("index", "fixed")
	want("a/b/fix", "beside")
	want("a/b/c/d", "staged")
}

func TestACarriedPreviewIsAsOneMadeAfresh(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	defer o.Store.Close()
	ctx, put, overruled, madeByBoth := t.Context(), o.Store.Put, 0, 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var head commit.Head
		// edit applies a few changes, and returns what they come to. Some paths may be files or folders.
		edit := func(tree object.ID, count int) (object.ID, []manifest.Change) {
			next := tree
			for range count {
				c := link([]string{"a/1", "a/2", "a/3", "a/4", "b/1", "b/1/x", "b/2", "c", "d", "a"}[random.IntN(10)], fmt.Sprint(random.IntN(2)))
				if random.IntN(3) == 0 {
					c.New = manifest.Entry{}
				}
				if seed >= 300 && random.IntN(2) == 0 { // new folders, of which some stay empty
					if c.Path = "e/" + c.Path; random.IntN(4) == 0 {
						c.New = manifest.Entry{Kind: manifest.Dir}
					}
				}
				options := manifest.ApplyOptions{Stamp: head.Stamp, Overwrite: true, Put: put}
				if result, err := (manifest.Tree{Nodes: o.nodes(), Root: next}).Apply(ctx, listed([]manifest.Change{c}), options); err == nil {
					next = result.Root.Tree
				}
			}
			var changes []manifest.Change
			for c, err := range stamped(manifest.Diff(ctx, o.nodes(), tree, next), head) {
				changes = append(changes, testrepo.Must(c, err))
			}
			return next, changes
		}
		head.Stamp = 1
		head.Tree, _ = edit(head.Tree, 8-int(seed/300)*2)
		_, staged := edit(head.Tree, 5)
		if len(staged) == 0 {
			continue
		}
		changes := testrepo.Must(buildFile(func(w io.Writer) error { return control.WriteChanges(w, listed(staged)) }, put))
		var stage state.Stage
		stage.StageTrees = testrepo.Must(o.Extend(ctx, stage, []Revision{{changes: changes}}, put))
		stage.Last, stage.Revisions = 1, []state.Revision{{Number: 1}}
		for range 4 {
			carried, err := o.Preview(ctx, stage, head, Preview{}, put)
			if err != nil || o.Store.Seal(ctx, carried.Root.Tree) != nil {
				t.Fatal(seed, err)
			}
			var published []manifest.Change
			head.Stamp++
			if head.Tree, published = edit(head.Tree, 1); !o.carry(ctx, &carried, head, put) {
				continue
			}
			if len(published) > 0 && slices.ContainsFunc(staged, func(c manifest.Change) bool { return c.Path == published[0].Path }) {
				if published[0].New.Kind == manifest.Dir {
					madeByBoth++
				} else {
					overruled++
				}
			}
			fresh := testrepo.Must(o.Preview(ctx, stage, head, Preview{}, put))
			for c, err := range manifest.Diff(ctx, o.nodes(), carried.Root.Tree, fresh.Root.Tree) {
				t.Errorf("seed %d: they differ at %s", seed, testrepo.Must(c, err).Path)
			}
			for _, c := range staged {
				if carried.quiet.has(c.Path) != fresh.quiet.has(c.Path) {
					t.Errorf("seed %d: only one has %s as quiet", seed, c.Path)
				}
				find := func(tree object.ID) manifest.Entry {
					return testrepo.Must(manifest.Tree{Nodes: o.nodes(), Root: tree}.Find(ctx, c.Path))
				}
				if own, published := find(carried.Root.Tree), find(head.Tree); own.Same(published) && own.Tree == published.Tree && (isLeaf(own) || carried.quiet.has(c.Path)) && own.Stamp != published.Stamp {
					t.Errorf("seed %d: %s is as in the head, but has stamp %d, not %d", seed, c.Path, own.Stamp, published.Stamp)
				}
			}
			if carried.Root.Count != fresh.Root.Count || carried.hidesHead != fresh.hidesHead {
				t.Errorf("seed %d: got %+v, want %+v", seed, carried, fresh)
			}
		}
	}
	if overruled < 20 || madeByBoth < 20 {
		t.Errorf("only %d previews were carried over a change to a staged path, and %d over a staged folder's making", overruled, madeByBoth)
	}
}

func TestAPreviewAfterATakeOutIsAsOneMadeAfresh(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	defer o.Store.Close()
	ctx, put, uncovered := t.Context(), o.Store.Put, 0
	paths := []string{"a/1", "a/2", "a/b/1", "a/b/2", "a/b/c/1", "d/1", "e", "a/b", "e/1"}
	for seed := range uint64(600) {
		random, head := rand.New(rand.NewPCG(seed, 0)), commit.Head{}
		edit := func(root manifest.Entry, count int, deletes bool) manifest.Entry {
			for range count {
				c := link(paths[random.IntN(len(paths)-2*int(seed%3%2))], fmt.Sprint(random.IntN(5)))
				if deletes {
					c.New = manifest.Entry{}
				}
				options := manifest.ApplyOptions{Stamp: head.Stamp, Overwrite: true, Put: put}
				if result, err := (manifest.Tree{Nodes: o.nodes(), Root: root.Tree}).Apply(ctx, listed([]manifest.Change{c}), options); err == nil {
					root = result.Root
				}
			}
			return root
		}
		for range 12 {
			head.Stamp++
			next := edit(manifest.Entry{Tree: head.Tree}, 1, false)
			head.Tree, head.Count = next.Tree, next.Count
		}
		var stage state.Stage
		preview := testrepo.Must(o.Preview(ctx, stage, head, Preview{}, put))
		for range 8 {
			takesOut := random.IntN(2) == 0
			after := edit(preview.Root, 2, takesOut || random.IntN(6) == 0)
			r := testrepo.Must(o.Write(ctx, Effect{Head: head, Before: preview.Root.Tree, After: after.Tree, TakesOut: takesOut, Base: new(object.ID), Preview: &preview}, put))
			if r.IsEmpty() {
				continue
			}
			stage.StageTrees = testrepo.Must(o.Extend(ctx, stage, []Revision{r}, put))
			stage.Last++
			stage.Revisions, preview.Root = append(stage.Revisions, state.Revision{Number: stage.Last}), after
			o.Uncover(ctx, &preview, r, head)
			fresh := testrepo.Must(o.Preview(ctx, stage, head, Preview{}, put))
			if !preview.Outdated && len(r.uncovered) > 0 {
				uncovered++
				for c, err := range manifest.DiffStamps(ctx, o.nodes(), preview.Root.Tree, fresh.Root.Tree) {
					t.Errorf("seed %d: they differ in %+v", seed, testrepo.Must(c, err))
				}
				for _, c := range r.uncovered {
					if !preview.quiet.has(c.Path) || preview.Root.Count != fresh.Root.Count {
						t.Errorf("seed %d: got %+v, want %+v", seed, preview, fresh)
					}
				}
			}
			preview = fresh
		}
	}
	if uncovered < 200 {
		t.Errorf("only %d take-outs kept their previews", uncovered)
	}
}
