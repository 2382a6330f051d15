package origin_test

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestTheRecordKeepsTheDeletedPathsIfTheDisksStayFull(t *testing.T) {
	t.Parallel()
	options := withDisks(3)
	options.Retention = time.Minute
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		c.Publish(morePathsThanTheLogTakes())
		head := c.Publish(files{"many/more": "so that the deletion's list is another"})
		for _, n := range c.Nodes {
			n.AwaitVersion(head)
			diskOf(n).noNewPacks.Store(true)
		}
		emptied := change{Request: request{Overwrite: true, AllowMassDelete: true}, Delete: []string{"many"}}
		testrepo.Must(emptied.Send(t.Context(), c.Client(c.AdminKey)))
		c.Leader().Stop()
		stayFull(c, 3*options.Retention)
		if status, _ := get(c.Leader().URL + "/v/2/many/"); status != http.StatusGone {
			t.Fatalf("version 2 gave %d, so has not expired", status)
		}
		for range 2 { // while it is pending, and once archived
			wantActs(t, c, control.RecordQuery{Path: "untouched"})
			wantActs(t, c, control.RecordQuery{Path: "many/more"}, `admin publish 2 "" [many/more]`, `admin publish 3 "" [many/more]`)
			time.Sleep(options.Retention)
		}
	})
}

func TestADeletionThatCanBeRecordedNowhereLandsInParts(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, withDisks(1), func(t *testing.T, c *cluster) {
		parts := map[string]files{"a": {}, "b": {}}
		for folder, part := range parts {
			for range 1000 { // these names don't compress
				part[folder+"/"+rand.Text()+rand.Text()+rand.Text()+rand.Text()+rand.Text()] = "x"
			}
		}
		c.Publish(parts["a"])
		c.Publish(parts["b"])
		diskOf(c.Nodes[0]).noNewPacks.Store(true)
		remove := func(folders ...string) error {
			_, err := change{Request: request{Overwrite: true, AllowMassDelete: true}, Delete: folders}.Send(t.Context(), c.Client(c.AdminKey))
			return err
		}
		if err := remove("a", "b"); err == nil || !strings.Contains(err.Error(), "in parts") {
			t.Fatalf("the whole deletion gave %v", err)
		}
		check(t, errors.Join(remove("b"), remove("a")))
	})
}
