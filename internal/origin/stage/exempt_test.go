package stage

import (
	"bytes"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestPruningExemptsTheListsThatRelease060Stored(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true})), Scratch: t.TempDir()}
	defer o.Store.Close()
	put := func(stored object.Object) error { return o.Store.Put(stored) }
	list := testrepo.Must(manifest.BuildFile(bytes.NewReader(encodedDeletion(t)), put))
	list.Stamp = 1
	var old state.Stage
	old.StageTrees = testrepo.Must(o.Extend(t.Context(), old, []Revision{{changes: list, content: manifest.Entry{Kind: manifest.Dir, Stamp: 1}}}, put))
	old.Last, old.Revisions = 1, []state.Revision{{Number: 1}}
	if !o.WouldLoseChanges(t.Context(), old, list.Sum) {
		t.Fatal("the old list counts as exempt")
	}
	old.StageTrees = testrepo.Must(o.Prune(t.Context(), old, put))
	if o.WouldLoseChanges(t.Context(), old, list.Sum) {
		t.Error("the list is still not exempt")
	}
}

func encodedDeletion(t *testing.T) []byte {
	var encoded bytes.Buffer
	if err := control.WriteChanges(&encoded, listed([]manifest.Change{{Path: "gone"}})); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}
