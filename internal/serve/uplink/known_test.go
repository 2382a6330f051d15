package uplink

import (
	"errors"
	"fmt"
	"net"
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

func TestKnownSmallRequestsQueueForTheCPUAsDownloadsDo(t *testing.T) {
	near, _ := net.Pipe()
	l := inCrowd(t, bottomless{near}, Reading).link
	const requests = gateBatch / 2
	for range requests {
		f := l.Open(bottomless{near})
		f.Begin(hostNumber(1), Reading, false)
		must(f.Write(make([]byte, shortResponse)))
	}
	var fault error
	if len(l.cpu) == gateBatch {
		fault = fmt.Errorf("%d small responses took no turn", requests)
	}
	testbug.Known(t, "small-requests-starve-downloads", fault)
}
