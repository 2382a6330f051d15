package origin

import (
	"slices"
	"testing"
)

func TestThreeMirrorsInFourMustAnswerAndNoneHaveMore(t *testing.T) {
	for _, test := range []struct {
		silent, level, ahead int
		want                 diskVerdict
	}{
		{want: inconclusive},
		{silent: 1, want: inconclusive},
		{level: 1, want: nothingMore},
		{silent: 1, level: 2, want: inconclusive},
		{silent: 4, level: 12, want: nothingMore},
		{silent: 5, level: 11, want: inconclusive},
		{level: 15, ahead: 1, want: hasMore},
		{silent: 15, ahead: 1, want: hasMore},
	} {
		times := func(count int, answer diskVerdict) []diskVerdict { return slices.Repeat([]diskVerdict{answer}, count) }
		answers := slices.Concat(times(test.silent, inconclusive), times(test.level, nothingMore), times(test.ahead, hasMore))
		if got := weigh(answers); got != test.want {
			t.Errorf("%+v gave %d", test, got)
		}
	}
}
