package origin_test

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// No entry has failed on the full disk, so the log knows nothing of it.
func TestARemovalDoesNotCountAnIdleFollowerWithAFullDisk(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
		}
		leader := c.Leader()
		followers := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == leader })
		full, sound := followers[0], followers[1]
		diskOf(full).room.Store(0)

		awaitProblem(t, full, "too full")
		wantError(t, c.Admin.RemoveMember(t.Context(), sound.Address), fail.ErrUsage)
		wantError(t, c.Admin.RemoveMember(t.Context(), leader.Address), fail.ErrUsage)
		check(t, c.Admin.RemoveMember(t.Context(), full.Address))
		c.Publish(files{"f": "two"})
	})
}
