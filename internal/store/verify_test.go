package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/fail"
)

func wantProblems(t *testing.T, s *Store, want ...Problem) {
	t.Helper()
	var got []Problem
	wantErr(t, s.Verify(ctx, func(p Problem) { got = append(got, p) }), fail.ErrCorrupt)
	if !slices.Equal(got, want) {
		t.Fatalf("the problems are %v, want %v", got, want)
	}
}

func TestVerifyChecksPinnedTrees(t *testing.T) {
	t.Parallel()
	s, record := open(t, roomy(vfs.NewMem())), build(t, files{"segment": noise(1, 100)})
	defer kill(s)
	publish(t, s, 1, release(t, 1))
	check(t, errors.Join(putAll(s, record), s.Pin("record", record.id)))
	corrupt(t, s, record.objects[0].ID)
	wantProblems(t, s, Problem{Pin: "record", Object: record.objects[0].ID, Fault: "damaged"})
}
