package record

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestLongActsComeInPagesThatFitAReply(t *testing.T) {
	t.Parallel()
	const acts = 60
	paths := slices.Repeat([]control.Path{control.Path(strings.Repeat("&", 4000))}, shownPaths)
	var entries []state.Entry
	var want []uint64
	for version := uint64(1); version <= acts; version++ {
		entries = append(entries, state.Entry{Act: control.Act{Version: version, Paths: paths}})
		want = slices.Insert(want, 0, version)
	}
	// Those that are pending at the first page are archived before the second, in segments of these sizes.
	for name, segments := range map[string][]int{"pending": nil, "archived": {acts}, "split": {5, 20, 30}} {
		t.Run(name, func(t *testing.T) {
			s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
			defer s.Close()
			record := state.Record{Pending: entries}
			var got []uint64
			for q := (control.RecordQuery{}); ; {
				page := testrepo.Must(Search(t.Context(), s, record, q))
				if size := len(testrepo.Must(json.Marshal(page))); size > 16<<20 {
					t.Fatalf("a page has %d bytes", size)
				}
				for _, act := range page.Acts {
					got = append(got, act.Version)
				}
				if q.Next = page.Next; q.Next == 0 {
					break
				}
				for _, size := range segments[record.Segments:] {
					record.Tree = testrepo.Must(Append(t.Context(), s, record, record.Pending[:size], nil))
					record.Segments++
					record.Pending = record.Pending[size:]
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("got the versions %v", got)
			}
		})
	}
}

func TestAVersionIsFoundWithAllOfItsOwnPaths(t *testing.T) {
	t.Parallel()
	s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer s.Close()
	paths := map[uint64][]control.Path{1: {"a"}, 2: slices.Repeat([]control.Path{"b\n"}, 2*shownPaths), 3: nil, 5: {"c", "d"}, 6: {"e"}, 7: {"f"}}
	var record state.Record
	for _, versions := range [][]uint64{{1, 0, 2}, {3, 5, 6}, {7}} {
		if record.Pending != nil {
			record = state.Record{Tree: testrepo.Must(Append(t.Context(), s, record, record.Pending, nil)), Segments: record.Segments + 1}
		}
		for _, version := range versions {
			record.Pending = append(record.Pending, state.Entry{Act: control.Act{Version: version, Paths: paths[version]}})
		}
	}
	for version := uint64(1); version <= 8; version++ {
		found := testrepo.Must(FindVersion(t.Context(), s, record, version))
		want, recorded := paths[version]
		if (found != nil) != recorded {
			t.Fatalf("for version %d it found %+v", version, found)
		}
		if found == nil {
			continue
		}
		var got []control.Path
		for path, err := range found.AllPaths {
			got = append(got, testrepo.Must(path, err))
		}
		if !slices.Equal(got, want) {
			t.Errorf("version %d has %q", version, got)
		}
	}
}
