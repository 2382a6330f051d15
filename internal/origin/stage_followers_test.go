package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// It costs 2 s once, to notice. After that the next in the chain waits 0.2 s for it, as in any large publish.
func TestALostFollowerDoesNotHoldUpAStagesBuilders(t *testing.T) {
	faults := map[string]func(*cluster, *testcluster.Node){
		"dead":     func(_ *cluster, n *testcluster.Node) { n.Stop() },
		"cut off":  func(c *cluster, n *testcluster.Node) { c.Isolate(n) },
		"deaf":     func(c *cluster, n *testcluster.Node) { c.Leader().Cut(n) },
		"crawling": func(_ *cluster, n *testcluster.Node) { n.Throttle(1000) },
		"full": func(_ *cluster, n *testcluster.Node) {
			diskOf(n).noNewPacks.Store(true)
			diskOf(n).room.Store(0)
		},
	}
	for name, strike := range faults {
		for place := range 2 { // in the chain
			t.Run(fmt.Sprint(name, " ", place), func(t *testing.T) {
				onDisks(t, 3, func(t *testing.T, c *cluster) {
					c.Publish(files{"f": "first"})
					client := c.Client(c.AdminKey)
					add := func(seed byte) time.Duration {
						began := time.Now()
						id := testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).ID
						testrepo.Must(change{Request: request{ID: id, Stage: "next"}, Files: files{fmt.Sprint("g", seed): noise(seed, 80_000)}}.Send(t.Context(), client))
						return time.Since(began)
					}
					add(0)
					strike(c, otherNodes(c, c.Leader())[place])
					if took := add(1); took > 3*time.Second {
						t.Errorf("the first addition took %v", took)
					}
					for seed := range byte(2) {
						if took := add(2 + seed); took > time.Second {
							t.Errorf("a later one took %v", took)
						}
						time.Sleep(5 * time.Second) // until its batch is given up
					}
				})
			})
		}
	}
}
