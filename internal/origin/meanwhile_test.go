package origin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/config"
)

func TestARecoveryDoesNotDropWhatWasAcknowledgedWhileItRan(t *testing.T) {
	for _, heldBy := range []string{"survivor", "survivor that stops"} {
		t.Run(heldBy, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, survivor, visitor := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				stopAll(c, c.Publish(files{"f": "one"}))
				survivor.Start()
				recovery := recoveryOf(c, recovered)
				visit := sync.OnceFunc(func() {
					visitor.Start()
					survivor.AwaitVersion(c.Publish(files{"g": "two"}))
					visitor.Stop()
					if heldBy == "survivor that stops" {
						survivor.Stop()
					}
					time.Sleep(time.Minute)
				})
				recovery.ReadState = func(config.Repo) (admin.Saved, error) { // called once the servers have been asked
					visit()
					return admin.Saved{}, nil
				}
				_, err := recovery.Run(t.Context())
				wantRefusal(t, err, "nothing has changed")

				if !survivor.Running() {
					survivor.Start()
				}
				done, err := recovery.Run(t.Context())
				check(t, err)
				recovered.Start()
				wantFiles(t, recovered, done.Version, files{"f": "one", "g": "two"})
			})
		})
	}
}
