package origin_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// forgetOldVersion has version 1 outlast version 2, and then takes it out of a node's catalog, as a lost line would.
func forgetOldVersion(t *testing.T, c *cluster, n *testcluster.Node) {
	c.Publish(files{"f": "one"})
	for _, each := range c.Nodes {
		each.Stop()
		settings := testrepo.Must(origin.LoadConfig(each.ConfigFile))
		settings.Retention = units.Duration(5 * time.Second)
		check(t, settings.Save(each.ConfigFile))
		each.Start()
	}
	c.Publish(files{"f": "two"})
	c.Publish(files{"f": "three"})
	time.Sleep(time.Minute)
	awaitStatus(t, n.URL+"/v/2/f", http.StatusGone)
	wantFiles(t, n, 1, files{"f": "one"})
	n.Stop()
	objects := testrepo.Must(store.Open(filepath.Join(n.Dir, store.DirName), store.Options{}))
	check(t, objects.Drop(1))
	check(t, objects.Collect(t.Context()))
	check(t, objects.Close())
	n.Start()
}

func TestARetainedVersionThatTheCatalogHasLostIsNotTakenForExpired(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		forgetOldVersion(t, c, node)
		node.AwaitVersion(3)
		if status, body := get(node.URL + "/v/1/f"); body != "one" {
			t.Errorf("version 1 gives %d %q", status, body)
		}
	})
}

func TestASoleNodeGoesOnWithoutALostVersionThatIsBeyondRepair(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		forgetOldVersion(t, c, c.Nodes[0])
		c.Publish(files{"f": "four"})
	})
}

func TestANodeThatFreedVersionsAheadOfItsLogIsProvenWithItsPeersDown(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		stuck := stuckFollower(c)
		c.Publish(files{"f": "three"})
		time.Sleep(time.Minute)
		awaitStatus(t, stuck.URL+"/v/1/f", http.StatusGone)
		for _, n := range c.Nodes {
			n.Stop()
		}
		diskOf(stuck).noNewPacks.Store(false)
		stuck.Start()
		awaitProblem(t, stuck, "has yet to hear") // which only a proven node says
		witness := otherNodes(c, stuck)[0]
		witness.Cut(stuck) // so that it answers for takedowns, and sends no entries
		witness.Start()
		awaitStatus(t, stuck.URL+"/v/2/f", http.StatusOK)
	})
}
