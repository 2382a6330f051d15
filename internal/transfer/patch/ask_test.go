package patch

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/trust"
)

func TestAMirrorDoesNotWaitForAnOriginThatIsSlowerThanItsLink(t *testing.T) {
	for _, c := range []struct {
		bitsASecond      float64
		making, applying time.Duration
		waits            bool
	}{
		{1e9, 2 * time.Second, 0, false},
		{1e9, 300 * time.Millisecond, 2 * time.Second, true},
		{1e9, 700 * time.Millisecond, 4 * time.Second, false},
		{100e6, 2 * time.Second, 4 * time.Second, true},
	} {
		wait := patience(delta.Receiver{Rate: c.bitsASecond / 8, Workers: 8}, trust.PendingPatch(100e6, c.making, c.applying))
		if (wait > 0) != c.waits {
			t.Errorf("%+v: it waits %v", c, wait)
		}
	}
}

func TestASlowLinkOutwaitsABusyOrigin(t *testing.T) {
	if wait := patience(delta.Receiver{Rate: 1e6 / 8, Workers: 1}, trust.PendingPatch(100e6, time.Second, time.Second)); wait < 2*time.Minute {
		t.Errorf("it waits %v, and then fetches for 800 s", wait)
	}
}
