package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/testcluster"
)

func TestVersionsThatExpireTogetherShareTheirSyncs(t *testing.T) {
	t.Parallel()
	var syncs atomic.Int64
	counting := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "catalog") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			syncs.Add(1)
		}
		return nil
	})
	options := testcluster.Options{Retention: 5 * time.Second, FS: func() vfs.FS { return errorfs.Wrap(vfs.Default, counting) }}
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		const versions = 60
		for i := range versions {
			c.Publish(files{"f": fmt.Sprint(i)})
		}
		before := syncs.Load()
		awaitStatus(t, fmt.Sprintf("%s/v/%d/", c.Nodes[0].URL, versions-1), http.StatusGone)
		if spent := syncs.Load() - before; spent == 0 || spent >= versions/2 {
			t.Errorf("%d versions took %d syncs to expire", versions-1, spent)
		}
	})
}
