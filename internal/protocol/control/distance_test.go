package control

import (
	"testing"
	"time"
)

func TestANodeIsMuchNearerByAQuarterAndByFar(t *testing.T) {
	for _, c := range []struct {
		leader, other int // in milliseconds
		want          string
	}{{150, 80, "other"}, {150, 120, ""}, {20, 5, ""}, {80, 150, ""}} {
		var d distances
		d.note("leader", time.Duration(c.leader)*time.Millisecond)
		d.note("other", time.Duration(c.other)*time.Millisecond)
		if got := d.muchNearerThan("leader"); got != c.want {
			t.Errorf("%d ms against %d gave %q", c.other, c.leader, got)
		}
	}
}
