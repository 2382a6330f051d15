package origin_test

import (
	"os"
	"testing"
)

func TestARecoveryOnANodeThatWasLeftBehindReusesNoNumber(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, leftBehind := c.Nodes[0], c.Nodes[1]
		stopAll(c, c.Publish(files{"f": "one"}))
		leftBehind.Start()
		restoreRepo := keepFiles(t, c.RepoFile)
		first, err := recoveryOf(c, recovered).Run(t.Context())
		check(t, err)

		leftBehind.Stop()
		restoreRepo()
		check(t, os.Remove(c.RootKey+".lists"))
		second, err := recoveryOf(c, leftBehind).Run(t.Context())
		if err != nil || second.Version <= first.Version {
			t.Errorf("version %d after %d: %v", second.Version, first.Version, err)
		}
	})
}
