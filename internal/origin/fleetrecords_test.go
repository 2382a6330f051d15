package origin_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestTheFleetsRecordsAndUnlistingsOutlastLeadersAndDisks(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *testcluster.Cluster) {
		c.Publish(map[string]string{"f": "1"})
		mirror := c.Client(c.Grant(credential.Mirror, "oslo"))
		profile := fleet.Profile{Sponsor: "Uni", Country: "NO", Contact: "ops@example.org"}
		for i := range uint64(3) {
			report := fleet.Report{Release: "0.8.0", Version: 1, Profile: profile, Running: time.Duration(i+1) * time.Hour, Sent: 1000 * (i + 1), Leaving: i == 2}
			if _, err := mirror.CheckIn(t.Context(), report); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
		}
		if err := c.Admin.SetListing(t.Context(), control.Listing{Names: []string{"oslo"}, Unlisted: true}); err != nil {
			t.Fatal(err)
		}
		wantKept := func(after string) {
			t.Helper()
			time.Sleep(30 * time.Second)
			var view fleet.View
			records, err := c.Admin.Records(t.Context())
			if err := errors.Join(err, c.Leader().Reader().Fleet(t.Context(), &view)); err != nil {
				t.Fatal(err)
			}
			if all := view.Everyone(); records["oslo"].Profile != profile || len(all) != 1 || all[0].Sent != 3000 || all[0].Unlisted == "" || all[0].Release != "0.8.0" {
				t.Fatalf("after %s: %+v, and %+v", after, records, all)
			}
		}

		first := c.Leader()
		first.Stop()
		wantKept("a change of leader")
		first.Start()
		wantKept("its return")
		for keeper := range c.Nodes { // whichever of them leads
			for i, n := range c.Nodes {
				if n.Stop(); i != keeper {
					if err := os.Remove(filepath.Join(n.Dir, "fleet-records.json")); err != nil {
						t.Fatal(err)
					}
				}
			}
			for _, n := range c.Nodes {
				n.Start()
			}
			wantKept("a restart with one copy left")
		}
	})
}
