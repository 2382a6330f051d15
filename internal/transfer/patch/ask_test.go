package patch

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/trust"
)

func TestAMirrorDoesNotWaitForAnOriginThatIsSlowerThanItsLink(t *testing.T) {
	for _, c := range []struct {
		bitsASecond float64
		making      time.Duration
		waits       bool
	}{{1e9, 2 * time.Second, false}, {1e9, 300 * time.Millisecond, true}, {100e6, 2 * time.Second, true}} {
		wait := patience(delta.Receiver{Rate: c.bitsASecond / 8}, trust.Patch{Pending: true, Replaces: 100e6, Work: uint64(c.making)})
		if (wait > 0) != c.waits {
			t.Errorf("%+v: it waits %v", c, wait)
		}
	}
}
