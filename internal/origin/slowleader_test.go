package origin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A follower may show a version before a slow leader has applied it, so no refusal may rest on the one before.
func TestALargePublishIsJudgedAfterTheVersionsThatAreUnderWay(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"index": "", "zlib.deb": "bad"})
		client := c.Client(c.AdminKey)
		records, changes, err := change{Files: files{"zlib.deb": noise(1, 400_000)}}.Build()
		check(t, err)
		building, deleting := testrepo.Must(client.Begin(t.Context())).ID, testrepo.Must(client.Begin(t.Context())).ID
		check(t, client.Upload(t.Context(), building, records))
		for _, node := range c.Nodes {
			node.Distance(100 * time.Millisecond)
		}
		var deletion sync.WaitGroup
		defer deletion.Wait()
		deletion.Go(func() {
			if _, err := client.Publish(t.Context(), request{ID: deleting, Base: 1}, testcluster.Sequence([]manifest.Change{{Path: "zlib.deb"}})); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(50 * time.Millisecond)
		if _, err := client.Publish(t.Context(), request{ID: building}, testcluster.Sequence(changes)); err != nil {
			t.Error(err)
		}
	})
}
