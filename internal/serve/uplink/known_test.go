package uplink

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAFewStagesThatKeepAQueueMakeWayForAReader(t *testing.T) {
	var stages governor
	seen := observation{responses: minCrowd - 1, sampled: true, queued: []netip.Addr{hostNumber(1)}, delivered: 5e6, relayed: 2e5}
	fault := errors.New("they are never slowed")
	for range 10 * standingTicks {
		if stages.observe(seen) > 0 {
			fault = nil
		}
	}
	testbug.Known(t, "few-stages-starve-a-reader", fault)
}
