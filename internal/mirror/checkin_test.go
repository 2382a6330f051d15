package mirror

import (
	"testing"
	"time"
)

func TestCheckInsGetMoreTimeOnlyWhileTheMirrorFillsItsLink(t *testing.T) {
	stretch := 1
	for i, call := range []struct {
		took        time.Duration
		downloading bool
		want        int
	}{
		{100 * time.Millisecond, true, 1},
		{checkInTimeout, false, 1}, // the origin is down, which must be noticed as soon as ever
		{time.Second, true, 3},
		{checkInTimeout, true, mostStretch},
		{mostStretch * checkInTimeout, true, mostStretch},
		{100 * time.Millisecond, true, mostStretch / 2},
		{checkInTimeout, false, mostStretch / 4},
		{100 * time.Millisecond, false, 1},
	} {
		if stretch = nextStretch(stretch, call.took, call.downloading); stretch != call.want {
			t.Fatalf("after call %d the stretch is %d, want %d", i, stretch, call.want)
		}
	}
}
