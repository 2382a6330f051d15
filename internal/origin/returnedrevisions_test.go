package origin_test

import (
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// missRevisions recovers the first node, while the others go on. It leaves them all stopped.
func missRevisions(t *testing.T, c *cluster, missed func()) {
	stopAll(c, c.Publish(files{"f": "one"}))
	testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	missed()
	time.Sleep(5 * time.Second)
	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
}

func addTo(t *testing.T, client *control.Client, stage string, added files) {
	testrepo.Must(change{Request: request{Stage: stage}, Files: added}.Send(t.Context(), client))
}

func TestReturnedRevisionsActOnTheRestOfTheirStage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, before := c.Nodes[0], c.Client(c.AdminKey)
		addTo(t, before, "build", files{"bad": "withdrawn", "mended": "first"})
		missRevisions(t, c, func() {
			testrepo.Must(change{Request: request{Stage: "build", Overwrite: true}, Files: files{"mended": "second"}, Delete: []string{"bad"}}.Send(t.Context(), before))
		})
		meet(recovered)
		client := clientOf(c, recovered)
		addTo(t, client, "build", files{"later": "since the recovery"})
		meet(c.Nodes[1:]...)
		landed := testrepo.Must(resumeAndLand(t, client, wantStages(t, client, "build")[0]))
		wantFiles(t, recovered, landed.Version, files{"bad": "", "mended": "second", "later": "since the recovery"})
	})
}

func TestADamagedRevisionKeepsNoOtherFromReturning(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, rotten := c.Nodes[0], noise(1, 1000)
		missRevisions(t, c, func() {
			before := c.Client(c.AdminKey)
			addTo(t, before, "a", files{"sound": "one"})
			addTo(t, before, "a", files{"rotten": rotten})
			addTo(t, before, "b", files{"other": "two"})
		})
		rot(t, c.Nodes[1], rotten)
		meet(recovered, c.Nodes[1])
		client := clientOf(c, recovered)
		wantStages(t, client, "a", "b")
		awaitProblem(t, recovered, "but for 1 damaged revisions")

		meet(c.Nodes[2]) // whose copy is sound
		var landed control.Outcome
		for _, stage := range wantStages(t, client, "a", "b") {
			landed = testrepo.Must(resumeAndLand(t, client, stage))
		}
		wantFiles(t, recovered, landed.Version, files{"sound": "one", "rotten": rotten, "other": "two"})
	})
}

func TestARevokedKeysReturnedRevisionDoesNotLand(t *testing.T) {
	for _, knownBy := range []string{"notes", "warrant"} {
		t.Run(knownBy, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered := c.Nodes[0]
				stopAll(c, c.Publish(files{"f": "one"}))
				c.Nodes[1].Start()
				c.Nodes[2].Start()
				addTo(t, c.Client(c.Grant(credential.Publisher, "ci")), "build", files{"evil": "bytes"})
				check(t, c.Admin.Revoke(t.Context(), "ci"))
				time.Sleep(5 * time.Second)
				c.Nodes[1].Stop()
				c.Nodes[2].Stop()
				if knownBy == "warrant" {
					check(t, os.Remove(c.AdminKey+".notes"))
				}
				testrepo.Must(recoveryOf(c, recovered).Run(t.Context()))
				meet(recovered)
				if knownBy == "warrant" { // so that nothing else of a late checkpoint counts
					a := testrepo.Must(admin.Open(c.RepoFile, c.AdminKey, time.Minute))
					defer a.Close()
					testrepo.Must(a.Rotate(t.Context(), c.RootKey))
				}
				meet(c.Nodes[1:]...)
				client := clientOf(c, recovered)
				_, err := resumeAndLand(t, client, wantStages(t, client, "build")[0])
				wantRefusal(t, err, "revoked")
			})
		})
	}
}
