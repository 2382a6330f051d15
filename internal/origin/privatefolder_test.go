package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestANodeClosesItsStoreToOtherUsers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		n := c.Nodes[0]
		n.Stop()
		dir := filepath.Join(n.Dir, store.DirName)
		check(t, os.Chmod(dir, 0o755))
		n.Start()
		c.Publish(files{"f": "one"})
		if mode := testrepo.Must(os.Stat(dir)).Mode().Perm(); mode != 0o700 {
			t.Errorf("its mode is %v", mode)
		}
	})
}
