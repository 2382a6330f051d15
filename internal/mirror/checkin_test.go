package mirror

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/operate/admin"
)

func TestCheckInsGetMoreTimeOnlyWhileTheMirrorFillsItsLink(t *testing.T) {
	timeoutFactor := 1
	for i, call := range []struct {
		took        time.Duration
		downloading bool
		want        int
	}{
		{100 * time.Millisecond, true, 1},
		{checkInTimeout, false, 1}, // the origin is down, which must be noticed as soon as ever
		{time.Second, true, 3},
		{checkInTimeout, true, maxTimeoutFactor},
		{maxTimeoutFactor * checkInTimeout, true, maxTimeoutFactor},
		{100 * time.Millisecond, true, maxTimeoutFactor / 2},
		{checkInTimeout, false, maxTimeoutFactor / 4},
		{100 * time.Millisecond, false, 1},
	} {
		if timeoutFactor = nextTimeoutFactor(timeoutFactor, call.took, call.downloading); timeoutFactor != call.want {
			t.Fatalf("after call %d the stretch is %d, want %d", i, timeoutFactor, call.want)
		}
	}
}

func TestTheOriginLearnsTheRateOfAMirrorFedThroughProxies(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		version := f.Publish(map[string]string{"large": string(noise(9, 16<<20))})
		for _, relay := range f.relays {
			relay.await(version)
		}
		m := f.keyed("new")
		m.settings.DownloadLimit = 12.5e6
		m.start(t).await(version)
		time.Sleep(15 * time.Second)
		status := must(admin.ReadStatus(t.Context(), f.Repo, time.Second))
		if got := status.Mirrors[0]; got.Name != "new" || got.Link.Down < 8e6 || got.Link.Down > 16e6 || got.Release != release.Version {
			t.Errorf("the origin has %+v", got)
		}
	})
}
