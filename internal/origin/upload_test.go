package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// askStore returns the status that a backup gets for an object. The public gets 404 for a private one, stored or not.
func askStore(t *testing.T, c *cluster, n *testcluster.Node, id object.ID) int {
	transport := &http.Transport{DialContext: http.DefaultTransport.(*http.Transport).DialContext, TLSClientConfig: clientTLS(t, c, c.AdminKey)}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Head(fmt.Sprint("https://", config.ControlAddr(n.Address), control.BackupPrefix, "/objects/", id))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func awaitStored(t *testing.T, c *cluster, n *testcluster.Node, id object.ID, want int) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if status := askStore(t, c, n, id); status != want {
			return fmt.Errorf("%s gives %d for object %s", n.Address, status, id)
		}
		return nil
	})
}

// awaitObjects waits until a node's store has all of the records.
func awaitObjects(t *testing.T, c *cluster, n *testcluster.Node, records []object.Record) {
	t.Helper()
	for _, r := range records {
		awaitStored(t, c, n, r.ID, http.StatusOK)
	}
}

func TestAnUploadReachesTheFollowersAndOutlivesItsLeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		piped := change{Request: request{ID: begin(t, client)}, Files: files{"f": noise(1, 500_000)}}
		records, changes, err := piped.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), piped.ID, records)))
		for _, n := range c.Nodes {
			awaitObjects(t, c, n, records)
		}
		c.Leader().Stop()
		outcome, err := client.Publish(t.Context(), piped.Request, testcluster.Sequence(changes))
		check(t, err)
		wantFiles(t, c.Leader(), outcome.Version, piped.Files)
	})
}

func TestANewLeaderTakesAnUploadFromTheOldOne(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		piped := change{Request: request{ID: begin(t, client)}, Files: files{"chunked": noise(1, 900_000), "small": "s"}}
		records, changes, err := piped.Build()
		check(t, err)
		old := c.Leader()
		for _, n := range c.Nodes { // so that it forwards nothing, and loses the lead
			old.Cut(n)
		}
		check(t, client.Upload(t.Context(), piped.ID, records))
		testcluster.Eventually(t, func() error {
			if c.Leader() == old {
				return errors.New("the lead has not moved")
			}
			return nil
		})
		outcome, err := client.Publish(t.Context(), piped.Request, testcluster.Sequence(changes))
		check(t, err)
		wantFiles(t, c.Leader(), outcome.Version, piped.Files)
	})
}

func TestASilentPeerDoesNotHoldUpTheCallForAnotherUpload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, silent := c.Client(c.AdminKey), follower(c)
		c.Publish(files{"f": "one"})
		_, changes, err := change{Files: files{"g": "never uploaded"}}.Build()
		check(t, err)
		c.Leader().Cut(silent) // it is still heard, so it is asked
		began := time.Now()
		_, err = client.Publish(t.Context(), request{ID: begin(t, client)}, testcluster.Sequence(changes))
		if wantError(t, err, control.ErrIncomplete); time.Since(began) > 2*time.Second {
			t.Errorf("the answer took %v", time.Since(began))
		}
	})
}

func TestANewLeaderWaitsForNoUnreachableMemberButTheLastLeader(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		old := c.Leader()
		dark := follower(c)
		c.Isolate(dark)
		time.Sleep(5 * time.Second)
		c.Isolate(old)
		time.Sleep(10 * time.Second)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		_, changes, err := change{Files: files{"g": "never uploaded"}}.Build()
		check(t, err)
		began := time.Now()
		_, err = client.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes))
		if wantError(t, err, control.ErrIncomplete); time.Since(began) > 800*time.Millisecond {
			t.Errorf("the answer took %v", time.Since(began))
		}
	})
}

func TestFalseLeafHintsDoNoHarm(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		honest := change{Request: request{ID: begin(t, client)}, Files: files{"f": noise(1, 900_000)}}
		records, _, err := honest.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), honest.ID, records)))
		leaves := []control.Leaf{{}, {ID: object.ID{1}}}
		for _, r := range records {
			first := control.Leaf{ID: r.ID}
			leaves = append(leaves, first, control.Leaf{ID: r.ID, Before: first.Through()}, control.Leaf{ID: r.ID, Before: r.ID})
		}
		check(t, client.HintLeaves(t.Context(), honest.ID, leaves))
		outcome, err := honest.Send(t.Context(), client)
		check(t, err)
		wantFiles(t, c.Nodes[0], outcome.Version, honest.Files)
	})
}

// nodeClient calls the leader with the credential of an origin node.
func nodeClient(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) *control.Client {
	settings, err := origin.LoadConfig(n.ConfigFile)
	key := filepath.Join(t.TempDir(), "node.key")
	check(t, errors.Join(err, os.WriteFile(key, []byte(settings.Credential), 0o600)))
	return c.Client(key)
}

// uploadsKept returns the uploads that the leader tells its followers to keep.
func uploadsKept(t *testing.T, peer *control.Client) []string {
	t.Helper()
	news, err := control.Call[[]uint64, struct{ Uploads []string }]("/v1/peer/relay").Do(t.Context(), peer, nil)
	check(t, err)
	return news.Uploads
}

func TestFollowersAreToldToKeepAnUploadUntilItIsDecided(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, peer := c.Client(c.AdminKey), nodeClient(t, c, c.Nodes[0])
		paused := change{Request: request{ID: begin(t, client)}, Files: files{"f": "one"}}
		records, changes, err := paused.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), paused.ID, records)))
		if kept := uploadsKept(t, peer); len(kept) != 1 || !strings.HasSuffix(kept[0], paused.ID) {
			t.Errorf("during the upload, followers keep %q", kept)
		}
		_, err = client.Publish(t.Context(), paused.Request, testcluster.Sequence(changes))
		check(t, errors.Join(err, client.HintLeaves(t.Context(), paused.ID, []control.Leaf{{}})))
		if kept := uploadsKept(t, peer); len(kept) != 0 {
			t.Errorf("after the publish, followers keep %q", kept)
		}
	})
}

func TestFollowersKeepOnlyTheLargestOfManyAbandonedUploads(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		first := change{Request: request{ID: begin(t, client)}, Files: files{"f": "one"}}
		records, changes, err := first.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), first.ID, records)))
		for range 1100 { // which also cost the first its head start
			check(t, client.Upload(t.Context(), begin(t, client), []object.Record{object.New([]byte("x")).Record}))
		}
		if kept := uploadsKept(t, nodeClient(t, c, c.Nodes[0])); len(kept) != 256 || !strings.HasSuffix(kept[0], first.ID) {
			t.Errorf("the followers keep %d uploads: %.200q", len(kept), kept)
		}
		outcome, err := client.Publish(t.Context(), first.Request, testcluster.Sequence(changes))
		check(t, err)
		wantFiles(t, c.Nodes[0], outcome.Version, first.Files)
	})
}
