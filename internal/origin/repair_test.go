package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// listCopy lists a mirror that gives objects from a copy of the first node's store.
func listCopy(t *testing.T, c *cluster, version uint64) {
	node, dir := c.Nodes[0], filepath.Join(t.TempDir(), store.DirName)
	for _, n := range c.Nodes {
		n.AwaitVersion(version)
	}
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(node.Dir, store.DirName))))
	objects := testrepo.Must(store.Open(dir, store.Options{}))
	t.Cleanup(func() { check(t, objects.Close()) })
	board := testrepo.Must(bulletin.Open(objects, testrepo.Must(c.Repo.Chain())))
	server := serve.New(serve.Config{Store: objects, Board: board})
	mirror := newStandIn(t, c, "copy", node, func(next http.Handler) http.Handler {
		return answering(wire.PathObjects, server.ServeHTTP)(answering(wire.PathParts, server.ServeHTTP)(next))
	})
	for range 60 { // until every node has saved the list
		mirror.checkIn(version)
		time.Sleep(time.Second)
	}
	if list := testrepo.Must(signedList(t.Context(), c, node)); len(list.Mirrors) == 0 {
		t.Fatal("the mirror is not listed")
	}
}

func awaitContent(t *testing.T, url, content string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if status, body := get(url); status != http.StatusOK || body != content {
			return fmt.Errorf("%s gives %d: %.300q", url, status, body)
		}
		return nil
	})
}

func onOneNodeAndThree(t *testing.T, test func(*testing.T, *cluster)) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { simulate(t, nodes, test) })
	}
}

func TestAFileThatRotsOnEveryNodeIsRepairedFromAMirror(t *testing.T) {
	onOneNodeAndThree(t, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		listCopy(t, c, c.Publish(files{"f": content}))
		for _, n := range c.Nodes {
			n.Stop() // which empties its cache
			rot(t, n, content)
			n.Start()
			n.AwaitVersion(1)
		}
		for _, n := range c.Nodes {
			awaitContent(t, n.URL+"/v/1/f", content)
		}
	})
}

// No store lists the version, so no repair in the background would ask for its objects.
func TestNodesThatHaveAllLostTheirStoresAreProvenFromAMirror(t *testing.T) {
	onOneNodeAndThree(t, func(t *testing.T, c *cluster) {
		content := noise(1, 300_000)
		listCopy(t, c, c.Publish(files{"pool/f": content}))
		listed := testrepo.Must(signedList(t.Context(), c, c.Nodes[0])).Mirrors[0].URL
		for _, n := range c.Nodes {
			n.Stop()
			check(t, os.RemoveAll(filepath.Join(n.Dir, store.DirName)))
			settings := testrepo.Must(origin.LoadConfig(n.ConfigFile))
			settings.Repo.Mirrors = []string{listed} // the signed list went with the store
			check(t, settings.Save(n.ConfigFile))
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		for _, n := range c.Nodes {
			awaitContent(t, n.URL+"/v/1/pool/f", content)
		}
	})
}

func TestStatusTellsWhenEachNodeLastScrubbed(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		began := time.Now()
		c.Publish(files{"f": "one"})
		time.Sleep(11 * time.Minute)
		status := testrepo.Must(c.Leader().Reader().Status(t.Context()))
		unscrubbed := func(m wire.Member) bool { return m.ScrubbedAt.Before(began.Truncate(time.Second)) }
		if status.ScrubbedAt.IsZero() || len(status.Members) != 3 || slices.ContainsFunc(status.Members, unscrubbed) {
			t.Errorf("the leader scrubbed at %v, and its members are %+v", status.ScrubbedAt, status.Members)
		}
	})
}
