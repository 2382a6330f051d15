package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// To the nodes this is a power cut that all have come back from.
func TestAClusterOnOldDisksAsksItsMirrorsBeforeItSigns(t *testing.T) {
	wantHaltOnOldDisks(t, 0)
}

func TestAClusterOnOldDisksWaitsForADistantMirror(t *testing.T) {
	wantHaltOnOldDisks(t, 1500*time.Millisecond)
}

func wantHaltOnOldDisks(t *testing.T, mirrorTakes time.Duration) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"f": "one"}), mirrorTakes)
		time.Sleep(time.Minute) // for the list to be saved
		var restores []func()
		for _, n := range c.Nodes {
			restores = append(restores, backUp(t, n))
		}
		c.Nodes[0].AwaitVersion(c.Publish(files{"f": "two"}))
		freeze()
		for i, n := range c.Nodes {
			restores[i]()
			n.Reboot()
		}
		for _, n := range c.Nodes {
			time.Sleep(3 * time.Minute) // so that the leader may have been up for long
			n.Start()
		}
		wantNoPublish(t, c)
		awaitProblem(t, c.Nodes[0], "shown a signed version 2")
	})
}

func TestANodeWithAnotherHistoryGivesNothingByHash(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		forked, _ := forkWithAnOrder(t, c)
		if status, body := get(forked.URL + wire.PathObject + object.Sum([]byte("worm")).String()); status != http.StatusServiceUnavailable {
			t.Errorf("got %d %q", status, body)
		}
	})
}
