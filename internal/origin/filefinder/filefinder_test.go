package filefinder

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// orderFrom searches a ref whose entries all claim one hash, each with a chunk list of its own.
func orderFrom(t *testing.T, kind refs.Kind, entries int) trust.Order {
	s := testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true}))
	defer s.Close()
	claimed := object.Sum([]byte("bad"))
	tree := testrepo.Must(manifest.Tree{Nodes: s.Nodes()}.Apply(t.Context(), func(yield func(manifest.Change, error) bool) {
		for i := range entries {
			file, err := manifest.BuildFile(strings.NewReader(testrepo.Binary(byte(i), 300_000)), s.Put)
			file.Sum = claimed
			if !yield(manifest.Change{Path: fmt.Sprintf("%03d", i), New: file}, err) {
				return
			}
		}
	}, manifest.ApplyOptions{Stamp: 1, Put: s.Put})).Root.Tree
	testrepo.Must(0, s.AddRefs(refs.Hashed(kind, tree)))
	finder := New(s, claimed, []object.ID{claimed})
	return finder.Order("bad", testrepo.Must(finder.Search(t.Context(), nil)))
}

func TestAnOrderNamesFewChunkLists(t *testing.T) {
	if named := len(orderFrom(t, refs.Stage, 20).Objects); named != 16 {
		t.Errorf("it names %d", named)
	}
}

func TestAnOrderBelievesNoPublishThatIsUnderWay(t *testing.T) {
	if named := orderFrom(t, refs.Entry, 1).Objects; len(named) != 1 {
		t.Errorf("it names %v", named)
	}
}
