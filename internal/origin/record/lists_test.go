package record

import (
	"math/rand/v2"
	"path"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnAmendedListIsThatOfTheTwoTrees(t *testing.T) {
	t.Parallel()
	s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 0))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	edit := func(tree object.ID) object.ID {
		for range random.IntN(5) {
			change := manifest.Change{Path: path.Join(pick("", "a", "a b", "a/a"), pick("a", "a b", "b"))}
			if target := pick("", "1", "2"); target != "" {
				change.New = manifest.Entry{Kind: manifest.Symlink, Target: target}
			}
			tree = testrepo.Must(extend(t.Context(), manifest.Tree{Nodes: s.Nodes(), Root: tree}, []manifest.Change{change}, s.Put))
		}
		return tree
	}
	var from object.ID
	for round := range 100 {
		like := edit(from)
		to := edit(like)
		list := testrepo.Must(WriteList(t.Context(), s.Nodes(), from, like, s.Put))
		if got, err := AmendList(t.Context(), s, list, from, like, to, s.Put); err != nil || got != testrepo.Must(WriteList(t.Context(), s.Nodes(), from, to, s.Put)) {
			t.Fatalf("round %d gave another list: %v", round, err)
		}
		from = to
	}
}
