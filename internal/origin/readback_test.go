package origin_test

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// replaceAndRot returns a version that replaced a file, whose old bytes have since rotted on some nodes.
func replaceAndRot(t *testing.T, c *cluster, old string, rotten []*testcluster.Node) uint64 {
	c.Publish(files{"f": old})
	version := c.Publish(files{"f": "new"})
	for _, n := range rotten {
		n.AwaitVersion(version)
		rot(t, n, old[:64])
	}
	return version
}

func TestARevertIsNotAcknowledgedOverRot(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		version := replaceAndRot(t, c, noise(1, 900_000), c.Nodes)
		if outcome, err := (change{Request: request{Revert: version}}).Send(t.Context(), c.Client(c.AdminKey)); err == nil {
			t.Errorf("it made version %d", outcome.Version)
		}
	})
}

func TestARevertOutlastsTheOnlyNodeThatHadItsFileSound(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		old, leader := noise(1, 900_000), c.Leader()
		followers := otherNodes(c, leader)
		version := replaceAndRot(t, c, old, followers)
		outcome := testrepo.Must(change{Request: request{Revert: version}}.Send(t.Context(), c.Client(c.AdminKey)))
		leader.Stop()
		c.Publish(files{"g": "later"})
		wantFiles(t, c.Leader(), outcome.Version, files{"f": old})
	})
}
