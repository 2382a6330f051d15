package stage

import (
	"io"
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
		return control.WriteChanges(w, listed([]manifest.Change{link("a/b/c/d", "staged"), link("kept", "first")}))
	}, put))
	var stage state.Stage
	stage.StageTrees = testrepo.Must(o.Extend(ctx, stage, []Revision{{changes: changes}}, put))
	stage.Last, stage.Revisions = 1, []state.Revision{{Number: 1}}

	var head commit.Head
	var preview Preview
	publish := func(c manifest.Change) {
		head.Stamp++
		next, err := manifest.Tree{Nodes: o.nodes(), Root: head.Tree}.Apply(ctx, listed([]manifest.Change{c}), manifest.ApplyOptions{Stamp: head.Stamp, Overwrite: true, Put: put})
		head.Tree, puts = testrepo.Must(next, err).Root.Tree, 0
		preview = testrepo.Must(o.Preview(ctx, stage, head, preview, put))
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
	publish(link("kept", "first"))
	publish(link("fix", "fix"))
	if puts != 1 {
		t.Errorf("a version elsewhere made %d nodes again", puts)
	}
	want("fix", "fix")
	publish(link("kept", "second"))
	want("kept", "first")
	want("a/b/c/d", "staged")
}
