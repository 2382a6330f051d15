package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func restartWithoutLog(t *testing.T, n *testcluster.Node) {
	n.Stop()
	check(t, os.RemoveAll(filepath.Join(n.Dir, "log")))
	n.Start()
	testcluster.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(n.Dir, "log", "log"))
		return err
	})
}

func TestARecoveryTakesTheVersionsOfASurvivorThatHasLostItsLog(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		behind, survivor := c.Nodes[0], c.Nodes[1]
		behind.AwaitVersion(c.Publish(files{"f": "one"}))
		behind.Stop()
		c.Publish(files{"f": "two"})
		survivor.AwaitVersion(c.Publish(files{"f": "three"}))
		c.Nodes[2].Wipe()
		restartWithoutLog(t, survivor)

		done, err := recoveryOf(c, behind).Run(t.Context())
		check(t, err)
		behind.Start()
		wantFiles(t, behind, done.Version, files{"f": "three"})
		wantFiles(t, behind, 2, files{"f": "two"})
	})
}
