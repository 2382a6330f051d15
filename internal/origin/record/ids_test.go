package record

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestTheIndexHasJustItsIDsInEveryVolume(t *testing.T) {
	t.Parallel()
	s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer s.Close()
	const perSegment, segments = 500, 4
	key := func(job int) string { return object.Sum(fmt.Append(nil, job)).String()[:24] }
	var record state.Record
	for number := range segments {
		var ids []state.OldID
		for job := number * perSegment; job < (number+1)*perSegment; job++ {
			ids = append(ids, state.OldID{Key: key(job), Outcome: "replaced"}, state.OldID{Key: key(job), Outcome: fmt.Sprint(job)})
		}
		archive, to := state.Archive{Segment: record.Segments + 1, NewVolume: number == 2}, record
		if archive.NewVolume {
			to.Tree = object.ID{}
		}
		archive.Tree = testrepo.Must(Append(t.Context(), s, to, nil, ids))
		if err := record.Archive(archive); err != nil {
			t.Fatal(err)
		}
	}
	for job := range (segments + 1) * perSegment {
		want := fmt.Sprint(job)
		if job >= segments*perSegment {
			want = ""
		}
		if got := testrepo.Must(FindID(t.Context(), s, record, key(job))); got != want {
			t.Fatalf("job %d has the outcome %q", job, got)
		}
	}
	record.Closed[0].Tree = object.Sum([]byte("lost"))
	if _, err := FindID(t.Context(), s, record, key(0)); !errors.Is(err, ErrVolumeLost) {
		t.Errorf("an id of a damaged volume gives %v", err)
	}
}
