package stage

import (
	"fmt"
	"io"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// manyJobs returns a stage whose revisions each add two symlinks.
func manyJobs(t testing.TB, count int) (Objects, state.Stage) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	t.Cleanup(func() { o.Store.Close() })
	var compressor object.Compressor
	w := o.Store.NewWriter()
	put := func(made object.Object) error { return w.Put(compressor.Compress(made)) }
	facts := testrepo.Must(buildFile(func(w io.Writer) error {
		_, err := w.Write([]byte{byte(recorded), byte(recorded)})
		return err
	}, put))
	var revisions []Revision
	stage := state.Stage{Opened: 1}
	for i := range count {
		changes := []manifest.Change{link(fmt.Sprintf("pool/%d/job%d.deb", i%300, i), "a"), link(fmt.Sprintf("pool/%d/job%d.dsc", i%300, i), "b")}
		list := testrepo.Must(buildFile(func(w io.Writer) error { return control.WriteChanges(w, listed(changes)) }, put))
		revisions = append(revisions, Revision{changes: list, facts: facts})
	}
	stage.StageTrees = testrepo.Must(o.Extend(t.Context(), stage, revisions, put))
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	for range count {
		stage.Last++
		stage.Revisions = append(stage.Revisions, state.Revision{Number: stage.Last})
	}
	return o, stage
}

func BenchmarkAddingUp50000Revisions(b *testing.B) {
	o, stage := manyJobs(b, 50_000)
	b.ReportAllocs()
	for b.Loop() {
		for _, err := range o.Changes(b.Context(), stage) {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
}
