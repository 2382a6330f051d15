package store

import (
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

func TestAStoreKnowsWhatItHoldsDuringARecount(t *testing.T) {
	t.Parallel()
	s := open(t, roomy(plainFS()))
	defer kill(s)
	publish(t, s, 1, build(t, files{"large": noise(1, 600<<10)}))
	root, _ := s.Newest()
	check(t, s.clearCounts(ctx))
	if !s.HoldsAll(manifest.Ref{ID: root.Tree, Node: true}) {
		t.Error("it denies what it has")
	}
	if s.HoldsAll(manifest.Ref{ID: object.Sum([]byte("absent")), Node: true}) {
		t.Error("it claims what it lacks")
	}
}
