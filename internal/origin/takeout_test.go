package origin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFileThatIsTakenOutDuringALandingStaysPublished(t *testing.T) {
	t.Parallel()
	for _, others := range []int{1, 1500} {
		testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, c *cluster) {
			client, fix, staged := c.Client(c.AdminKey), files{"fix": "urgent"}, files{"fix": "urgent"}
			for i := range others {
				staged[fmt.Sprint("other/", i)] = "package"
			}
			c.Publish(files{"first": "version"})
			at := stageFiles(t, client, "s", staged)
			padding := &control.Intent{AllowStaged: slices.Repeat([]control.Path{"x"}, 100_000)} // so that no buffer holds the request back
			_, err := client.Publish(t.Context(), request{ID: begin(t, client), FromStage: at, Intent: padding}, func(func(manifest.Change, error) bool) {
				time.Sleep(time.Second) // of simulated time, by which the origin has read the stage
				other := c.Client(c.AdminKey)
				testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Delete: []string{"fix"}}.Send(t.Context(), other))
				testrepo.Must(change{Request: request{Intent: &control.Intent{AllowStaged: []control.Path{"fix"}}}, Files: fix}.Send(t.Context(), other))
			})
			version := testrepo.Must(landStage(t, client, control.StageRevision{Name: "s"})).Version
			wantFiles(t, c.Nodes[0], version, fix)
			wantError(t, err, fail.ErrConflict)
		})
	}
}
