package record

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestEachChangeIsOfAVersionAndFollowsAnyGap(t *testing.T) {
	t.Parallel()
	s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer s.Close()
	many := slices.Repeat([]control.Path{"many"}, manyPaths+2)
	var record state.Record
	for _, act := range []control.Act{
		{Version: 1, Paths: many},
		{Action: control.TookDown, Paths: []control.Path{"taken down"}},
		{Version: 2, Action: control.Recovered, PathsUnknown: true},
		{Version: 3, Paths: []control.Path{"after the gap"}},
		{Version: 4, Paths: []control.Path{"too new"}},
	} {
		record.Pending = append(record.Pending, state.Entry{Act: act})
	}
	var got []control.Path
	testrepo.Must(0, EachChange(t.Context(), s, record, 3, func(path string) { got = append(got, control.Path(path)) }))
	if !slices.Equal(got, append(many, "after the gap")) {
		t.Errorf("it visits %d paths: %q", len(got), slices.Compact(got))
	}
}
