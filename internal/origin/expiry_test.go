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

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testcluster"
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

func TestVersionsExpireThoughNoLeaderLastsATick(t *testing.T) {
	t.Parallel()
	const period = 8 * time.Minute // with a tick every ten seconds
	testcluster.Simulate(t, testcluster.Options{Retention: period}, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		for end := time.Now().Add(period * 3 / 2); time.Now().Before(end); time.Sleep(8 * time.Second) {
			node.Stop()
			node.Start()
		}
		if status, _ := get(node.URL + "/v/1/f"); status != http.StatusGone {
			t.Errorf("version 1 gives %d", status)
		}
	})
}

// With so short a retention, the record is archived before its last prefetch has idled out.
func TestAFollowerFreesVersionsWhileTheRecordIsArchived(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: 4 * time.Second}, func(t *testing.T, c *cluster) {
		content := func(i int) string { return noise(byte(i), 100) }
		for i := range 30 {
			c.Publish(files{"f": content(i)})
			time.Sleep(2 * time.Second)
		}
		expired := object.Sum([]byte(content(10)))
		for _, n := range c.Nodes {
			if status := askStore(t, c, n, expired); status != http.StatusNotFound {
				t.Errorf("%s gives %d for a file that expired long ago", n.Address, status)
			}
		}
	})
}
