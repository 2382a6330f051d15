package mirror

import (
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestLoadLeavesTheDistanceToTheOriginAndAMoveChangesIt(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const near, far = 20 * time.Millisecond, 150 * time.Millisecond
		var trips roundTrips
		checkInFor := func(span time.Duration) {
			for range span / (10 * time.Second) {
				time.Sleep(10 * time.Second)
				trips.add(far)
			}
		}
		trips.add(near)
		checkInFor(6 * time.Hour)
		if got := trips.least(); got != near {
			t.Errorf("after a spell of load the distance is %v, want %v", got, near)
		}
		checkInFor(2 * distanceLife)
		if got := trips.least(); got != far {
			t.Errorf("long after a move the distance is %v, want %v", got, far)
		}
	})
}

func TestASecondRequestShortensNoRoundTrip(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var trips roundTrips
		trace := httptrace.ContextClientTrace(withRoundTrips(t.Context(), trips.add))
		trace.GotConn(httptrace.GotConnInfo{})
		time.Sleep(140 * time.Millisecond)
		trace.GotConn(httptrace.GotConnInfo{})
		time.Sleep(10 * time.Millisecond)
		trace.GotFirstResponseByte()
		if got := trips.least(); got != 150*time.Millisecond {
			t.Errorf("the distance is %v, want 150ms", got)
		}
	})
}
