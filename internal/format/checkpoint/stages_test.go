package checkpoint

import (
	"errors"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func FuzzStages(f *testing.F) {
	encode := func(spreading []Stage) string {
		draft := (*Checkpoint)(nil).Next()
		draft.SetStages(spreading)
		return draft.get(stages.key())
	}
	decode := func(value string) ([]Stage, error) {
		return (&Checkpoint{records: (*node)(nil).with([]record{newRecord(stages.key(), 1, value)})}).Stages()
	}
	sample := []Stage{{"a", 1, object.Sum(nil), 2, true, 1_800_000_000}, {"b", 300, object.ID{}, 1 << 40, false, 0}}
	if got, err := decode(encode(sample)); err != nil || !slices.Equal(got, sample) {
		f.Fatalf("got %v: %v", got, err)
	}
	f.Add(encode(sample))
	f.Add(encode(sample)[:20])
	f.Fuzz(func(t *testing.T, value string) {
		first, err := decode(value)
		if errors.Is(err, fail.ErrCorrupt) {
			return
		}
		if again, err := decode(encode(first)); err != nil || !slices.Equal(first, again) || len(first) > MaxStages {
			t.Errorf("%v became %v: %v", first, again, err)
		}
	})
}
