package fleet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

// A new leader keeps the last one's list until it knows better, and for good if it hears from nobody.
func TestAMirrorOfAnOldReleaseIsRefusedAndLeavesTheList(t *testing.T) {
	now := time.Now()
	previous := []trust.Mirror{{Name: "m", URL: "http://m"}}
	for _, c := range []struct {
		report Report
		want   error
	}{
		{Report{}, fail.ErrUsage},
		{Report{Release: "0.6.0"}, fail.ErrUsage},
		{Report{Release: "0.7.0"}, nil},
		{Report{Release: "0.10.0", Protocol: Protocol}, nil},
	} {
		r := NewRegister(nil, trust.Root{}, nil, Memory{}, now)
		err := r.Admit("m", c.report)
		if listed := r.Mirrors(previous, now); !errors.Is(err, c.want) || slices.Equal(listed, previous) != (c.want == nil) {
			t.Errorf("release %q: %v, and the list is %v", c.report.Release, err, listed)
		}
		if err := r.Admit("m", Report{Protocol: Protocol}); err != nil || len(r.Mirrors(previous, now)) != 1 {
			t.Errorf("release %q is still refused after its upgrade: %v", c.report.Release, err)
		}
	}
}
