package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
)

func TestAContainedFileIsErasedWhenItsContainerExpires(t *testing.T) {
	const retention = 40 * time.Second
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: retention}, func(t *testing.T, c *cluster) {
		outer := noise(7, 900_000)
		records, _, err := change{Files: files{"outer": outer}}.Build()
		check(t, err)
		c.Publish(files{"bad": outer[:records[0].Size], "outer": outer})
		takeDownBad(t, c)
		time.Sleep(2 * retention)
		if status, body := get(c.Nodes[0].URL + "/v/1/outer"); status != http.StatusOK || body != outer {
			t.Fatalf("the container gives %d", status)
		}

		c.Publish(nil, "outer")
		time.Sleep(retention * 7 / 4)
		if status, _ := get(c.Nodes[0].URL + "/v/1/outer"); status != http.StatusGone {
			t.Fatalf("the container gives %d", status)
		}
		if orders := testrepo.Must(c.Admin.Compliance(t.Context(), 0)).Orders; len(orders) != 1 {
			t.Fatalf("mirrors may still retain the container, and the orders are %+v", orders)
		}

		time.Sleep(retention)
		for _, node := range c.Nodes {
			if status, _ := get(node.URL + "/v/2/bad"); status != http.StatusUnavailableForLegalReasons || packsHave(node, outer[:64]) {
				t.Errorf("the file gives %d, and is in a pack: %t", status, packsHave(node, outer[:64]))
			}
		}
	})
}

func packsHave(n *testcluster.Node, content string) bool {
	return slices.ContainsFunc(testrepo.Must(filepath.Glob(filepath.Join(n.Dir, store.DirName, "packs", "*"))), func(pack string) bool {
		data, _ := os.ReadFile(pack) // it may have just been deleted
		return strings.Contains(string(data), content)
	})
}
