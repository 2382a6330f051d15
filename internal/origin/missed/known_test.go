package missed

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
)

// A mirror skips versions, so the record may not put a step down to its last publisher alone.
func TestAStepSaysWhetherItHasSkippedVersions(t *testing.T) {
	known := Known{
		Keys:  trust.KeyList{Keys: []trust.OnlineKey{{First: 1, Last: 2}, {First: FirstOf(1), Last: FirstOf(2) - 1}}},
		Roots: []trust.SignedRoot{{Root: trust.Root{Version: FirstOf(1)}}},
	}
	for _, test := range []struct {
		gap  Gap
		want []bool
	}{
		{Gap{Base: Version{Number: 2}, Versions: []Version{{Number: 3}, {Number: 9}, {Number: 10}}}, []bool{false, true, false}},
		{Gap{Base: Version{Number: 2}, Versions: []Version{{Number: 4}}}, []bool{true}},
		{Gap{Versions: []Version{{Number: 3}}}, []bool{false}},
		{Gap{Versions: []Version{{Number: 5}}}, []bool{true}},
	} {
		var got []bool
		for _, step := range known.Steps(test.gap) {
			got = append(got, step.Skips)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%+v: got %v, want %v", test.gap, got, test.want)
		}
	}
}
