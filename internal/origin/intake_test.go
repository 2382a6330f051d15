package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testcluster"
)

// awaitObjects waits until a node's store has all of the records.
func awaitObjects(t *testing.T, n *testcluster.Node, records []object.Record) {
	t.Helper()
	for _, r := range records {
		awaitStatus(t, fmt.Sprint(n.URL, "/objects/", r.ID), http.StatusOK)
	}
}

func TestAnUploadReachesTheFollowersAndOutlivesItsLeader(t *testing.T) {
	c := start(t, 3)
	client := c.Client(c.AdminKey)
	piped := change{Request: request{ID: begin(t, client)}, Files: files{"f": noise(1, 500_000)}}
	records, changes, err := piped.Build()
	check(t, errors.Join(err, client.Upload(t.Context(), piped.ID, records)))
	for _, n := range c.Nodes {
		awaitObjects(t, n, records)
	}
	c.Leader().Stop()
	outcome, err := client.Publish(t.Context(), piped.Request, testcluster.Sequence(changes))
	check(t, err)
	wantFiles(t, c.Leader(), outcome.Version, piped.Files)
}

func TestANewLeaderTakesAnUploadFromTheOldOne(t *testing.T) {
	c := start(t, 3)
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
}

func TestASilentPeerDoesNotHoldUpTheCallForAnotherUpload(t *testing.T) {
	c := start(t, 3)
	client, silent := c.Client(c.AdminKey), follower(c)
	c.Publish(files{"f": "one"})
	_, changes, err := change{Files: files{"g": "never uploaded"}}.Build()
	check(t, err)
	c.Leader().Cut(silent) // it is still heard, so it is asked
	began := time.Now()
	_, err = client.Publish(t.Context(), request{ID: begin(t, client)}, testcluster.Sequence(changes))
	if wantError(t, err, control.ErrIncomplete); time.Since(began) > 15*time.Second {
		t.Errorf("the answer took %v", time.Since(began))
	}
}

func TestFalseForetellingDoesNoHarm(t *testing.T) {
	c := start(t, 1)
	client := c.Client(c.AdminKey)
	honest := change{Request: request{ID: begin(t, client)}, Files: files{"f": noise(1, 900_000)}}
	records, _, err := honest.Build()
	check(t, errors.Join(err, client.Upload(t.Context(), honest.ID, records)))
	leaves := []control.Leaf{{}, {ID: object.ID{1}}}
	for _, r := range records {
		first := control.Leaf{ID: r.ID}
		leaves = append(leaves, first, control.Leaf{ID: r.ID, Before: first.Through()}, control.Leaf{ID: r.ID, Before: r.ID})
	}
	check(t, client.Foretell(t.Context(), honest.ID, leaves))
	outcome, err := honest.Send(t.Context(), client)
	check(t, err)
	wantFiles(t, c.Nodes[0], outcome.Version, honest.Files)
}
