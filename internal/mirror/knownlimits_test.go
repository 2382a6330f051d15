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
