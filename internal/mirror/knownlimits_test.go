package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/wire"
)

func TestKnownAMirrorThatSharesItsKeyServesThoughItStartsBehind(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		twin := &volunteer{settings: f.leaves[0].settings}
		twin.settings.Data = t.TempDir()
		twin.settings.DiskLimit = 1e6 + 4*payload
		twin.start(t).await(1)
		twin.stop()
		f.leaves[0].await(f.Publish(map[string]string{"large": string(noise(9, 5*payload))}))
		time.Sleep(time.Minute)
		var fault error
		if status, _ := twin.start(t).get("/latest"); status != http.StatusOK {
			fault = fmt.Errorf("/latest gives %d", status)
		}
		testbug.Known(t, "new-shared-key-blanks-slower-mirror", fault)
	})
}

// The list is ahead of the leader's clock, as the last leader's is when the new one's clock is slow.
func TestKnownARevocationOutranksAListThatOnlyAKeylessMirrorHolds(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		keyless := (&volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}).start(t)
		eventually(t, "the list", func() bool { return keyless.lists("relay-0") })
		list := keyless.board.State().Mirrors
		list.Time = time.Now().Add(time.Minute)
		check(t, keyless.board.PostMirrors(must(onlineKey(f.Cluster).SignMirrors(list))))
		check(t, f.Admin.Revoke(t.Context(), "relay-0"))
		time.Sleep(50 * time.Second)
		_, current := (&running{t: t, url: f.Nodes[0].URL}).get(wire.PathMirrors)
		check(t, keyless.board.PostOriginsMirrors(current))
		var fault error
		if keyless.lists("relay-0") {
			fault = errors.New("the revoked mirror is still listed")
		}
		testbug.Known(t, "new-slow-leader-clock-freezes-mirror-list", fault)
	})
}

func TestKnownAMirrorTakesASmallerStepWhenTheNewestCannotFit(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 10 * time.Minute
		first := u.publish(files{"a": noise(2, 2<<20)})
		startSmall := func(c Config) *running {
			c.DiskLimit = smallDisk
			return start(t, c)
		}
		c := u.config()
		away, present := startSmall(c), startSmall(u.config())
		away.await(first)
		present.await(first)
		away.stop()
		present.await(u.publish(files{"a": nil, "b": noise(3, 5<<19)}))
		newest := u.publish(files{"c": noise(4, 3<<20)}) // which fits beside 2, but never beside 1
		away = startSmall(c)
		away.awaitFull()

		time.Sleep(3 * u.retention)
		present.await(newest) // so the disk is large enough for a mirror that takes the step
		var fault error
		if served, _ := away.store.Newest(); served.Version != newest {
			fault = fmt.Errorf("it serves version %d of %d", served.Version, newest)
		}
		testbug.Known(t, "new-full-mirror-chases-newest", fault)
	})
}
