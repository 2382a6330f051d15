package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestALiftedFileThatIsPublishedAnewStaysAtItsOldPath(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1, Retention: time.Minute}, func(t *testing.T, c *cluster) {
		content := noise(1, 1<<20)
		c.Publish(files{"a": content})
		order := testrepo.Must(control.TakeDown.Do(t.Context(), c.Client(c.AdminKey), control.Takedown{Path: "a", Reason: "mistake"}))
		wantComplied(t, c)
		check(t, c.Admin.Lift(t.Context(), order.ID))
		c.Publish(files{"temporary": content})
		head := c.Publish(nil, "temporary")
		time.Sleep(5 * time.Minute)
		joined := c.AddMember()
		joined.AwaitVersion(head)
		time.Sleep(time.Minute)
		wantFiles(t, joined, head, files{"a": content})
	})
}
