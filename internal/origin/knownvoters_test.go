package origin_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAnOriginThatIsLeftBehindWholeAcknowledgesNothing(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node, version := c.Nodes[0], c.Publish(files{"f": "one"})
		var cut atomic.Bool
		checkInFor(newStandIn(t, c, "m", node, abortingWhile(&cut)), version, 20)
		cut.Store(true)
		node.Stop()

		elsewhere := recoveryOf(c, node)
		elsewhere.DataDir, elsewhere.Without = t.TempDir(), []string{"silent-mirrors"}
		check(t, os.CopyFS(elsewhere.DataDir, os.DirFS(node.Dir)))
		keys := t.TempDir() // since a recovery rewrites the node's own
		check(t, os.CopyFS(keys, os.DirFS(filepath.Dir(node.ConfigFile))))
		elsewhere.ConfigFile = filepath.Join(keys, filepath.Base(node.ConfigFile))
		testrepo.Must(elsewhere.Run(t.Context()))

		node.Start()
		time.Sleep(time.Minute)
		var fault error
		if overwrite(t, c.Client(c.AdminKey), files{"f": "lost"}) == nil {
			fault = errors.New("it acknowledged a publish")
		}
		testbug.Known(t, "022-left-behind-nodes", fault)
	})
}
