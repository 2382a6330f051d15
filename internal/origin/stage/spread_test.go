package stage

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAStageThatWithholdsFilesSpreadsOnlyAfterTheUpgrade(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	defer o.Store.Close()
	ctx, put := t.Context(), o.Store.Put
	file := testrepo.Must(manifest.BuildFile(strings.NewReader("secret"), put))
	file.Stamp = 1
	revision := func(c manifest.Change) Revision {
		return Revision{
			changes: testrepo.Must(buildFile(func(w io.Writer) error { return control.WriteChanges(w, listed([]manifest.Change{c})) }, put)),
			content: testrepo.Must(manifest.Tree{Nodes: o.nodes()}.Place(ctx, listed([]manifest.Change{c}), 1, put)),
		}
	}
	var stage state.Stage
	stage.StageTrees = testrepo.Must(o.Extend(ctx, stage, []Revision{revision(manifest.Change{Path: "f", New: file}), revision(manifest.Change{Path: "f", Old: file})}, put))
	stage.Last, stage.Revisions = 2, []state.Revision{{Number: 1}, {Number: 2}}
	stage.StageTrees = testrepo.Must(o.Prune(ctx, stage, put))
	for version, want := range map[state.ClusterVersion]error{state.Version6: fail.ErrUnavailable, state.Version7: nil} {
		if err := o.CheckSpreadable(ctx, stage, version); !errors.Is(err, want) {
			t.Errorf("at cluster version %d: %v", version, err)
		}
	}
}
