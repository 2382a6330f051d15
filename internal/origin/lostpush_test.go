package origin_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// Any takedown erases the patches that publishers have uploaded. This one is too small to have been pushed by then.
func TestFarFollowersDoNotWaitForAPatchThatATakedownHasErased(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "malware"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second) // for the leader to notice
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		var patch []object.Record
		tree := testrepo.Must(delta.WriteTree(t.Context(), bytes.NewReader([]byte(noise(1, 2000))), func(o object.Object) error {
			patch = append(patch, o.Clone().Record)
			return nil
		}))
		check(t, client.Upload(t.Context(), id, patch))
		takeDownBad(t, c)
		testcluster.Eventually(t, func() error {
			if len(testrepo.Must(client.Missing(t.Context(), id, []object.ID{tree}))) == 0 {
				return fmt.Errorf("the leader still has patch %v", tree)
			}
			return nil
		})

		var others sync.WaitGroup // whose pushes give a follower hope
		defer others.Wait()
		others.Go(func() {
			for i := 0; i < 10 && delay.For(t.Context(), 300*time.Millisecond); i++ {
				c.Publish(files{"small": fmt.Sprint(i)})
			}
		})
		began := time.Now()
		image := files{"image": noise(2, 900_000)}
		outcome := testrepo.Must(change{Request: request{ID: id}, Files: image}.Send(t.Context(), client))
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("it took %v", took)
		}
		wantFiles(t, follower(c), outcome.Version, image)
	})
}
