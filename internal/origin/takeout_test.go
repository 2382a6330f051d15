package origin_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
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
				testrepo.Must(takeOut("s", "fix").Send(t.Context(), other))
				testrepo.Must(change{Request: request{Intent: &control.Intent{AllowStaged: []control.Path{"fix"}}}, Files: fix}.Send(t.Context(), other))
			})
			version := testrepo.Must(landStage(t, client, control.StageRevision{Name: "s"})).Version
			wantFiles(t, c.Nodes[0], version, fix)
			wantError(t, err, fail.ErrConflict)
		})
	}
}

func takeOut(stage, path string) change {
	return change{Request: request{Stage: stage, Overwrite: true, AllowMassDelete: true, Intent: &control.Intent{TakesOut: true}}, Delete: []string{path}}
}

// The take-out is saved after the landing has been judged, and before that commits.
func TestATakeOutThatRacesALandingDeletesNothing(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *cluster) {
		client, other := c.Client(c.AdminKey), c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		for _, n := range c.Nodes {
			n.Distance(5 * time.Millisecond)
		}
		for lag := range 40 {
			name := fmt.Sprint("s", lag)
			at := stageFiles(t, client, name, files{name: name})
			var racing sync.WaitGroup
			racing.Go(func() {
				time.Sleep(time.Duration(lag) * 3 * time.Millisecond)
				_, _ = landStage(t, client, at) // it is refused if the take-out comes first
			})
			time.Sleep(50 * time.Millisecond)
			_, err := takeOut(name, name).Send(t.Context(), other)
			racing.Wait()
			check(t, err)
			if acts := actsOf(t, c, control.RecordQuery{Path: control.Path(name)}); len(acts) == 3 && strings.HasPrefix(acts[2], "admin publish") {
				t.Errorf("with a lag of %d, the file landed after it was taken out: %q", lag, acts)
			}
			stageFiles(t, client, name, files{name + "-next": ""})
			if next := testrepo.Must(landStage(t, client, control.StageRevision{Name: name})); next.Deleted != 0 {
				t.Fatalf("with a lag of %d, the next landing deleted the file", lag)
			}
		}
	})
}

func TestATakeOutThatFindsNothingDeletesNoLaterFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stageFiles(t, client, "s", files{"other": "staged"})
		testrepo.Must(takeOut("s", "pkg").Send(t.Context(), client))
		c.Publish(files{"pkg": "published"})
		landing := change{Request: request{FromStage: control.StageRevision{Name: "s"}, Overwrite: true}}
		wantFiles(t, c.Nodes[0], testrepo.Must(landing.Send(t.Context(), client)).Version, files{"pkg": "published"})
	})
}

func TestAnEarlierReleasesTakeOutIsNotTakenForADeletion(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"pkg": "published"})
		old := takeOut("s", "pkg")
		old.Intent = &control.Intent{Delete: []control.Path{"pkg"}}
		_, err := old.Send(t.Context(), c.Client(c.AdminKey))
		wantError(t, err, fail.ErrUsage)
	})
}
