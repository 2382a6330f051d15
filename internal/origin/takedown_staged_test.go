package origin_test

import (
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestANodeThatLacksAnOrderGivesNoStagedFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		at := stageFiles(t, client, "s", files{"staged": "staged"})
		awaitProblem(t, startOnBackupWithoutAnOrder(t, c), "a mirror has a takedown order")
		if client.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, "staged"), func(object.Object) error { return nil }) == nil {
			t.Error("the file was given")
		}
	})
}

func TestAReadOfAStageWaitsForALeaderThatHasJustStarted(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		var silent atomic.Bool
		mirror := newStandIn(t, c, "m", c.Leader(), func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if silent.Load() {
					<-r.Context().Done()
					return
				}
				next.ServeHTTP(w, r)
			})
		})
		checkInFor(mirror, c.Publish(files{"f": "one"}), 30)
		client := c.Client(c.AdminKey)
		at := stageFiles(t, client, "s", files{"staged": "staged"})
		silent.Store(true)
		for _, n := range c.Nodes {
			n.Stop()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		check(t, client.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, "staged"), func(object.Object) error { return nil }))
	})
}

func TestATakedownSparesAStagesListOfChanges(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, client := t.Context(), c.Client(c.AdminKey)
		at := stageFiles(t, client, "s", files{"staged": "staged"})
		var list strings.Builder
		check(t, client.ReadStage(ctx, at, func(_ control.Stage, changes iter.Seq2[manifest.Change, error]) error {
			return control.WriteChanges(&list, changes)
		}))
		c.Publish(files{"twin": list.String()})
		testrepo.Must(control.TakeDown.Do(ctx, client, control.Takedown{Path: "twin", Reason: "bad"}))
		wantComplied(t, c)
		wantFiles(t, c.Leader(), testrepo.Must(landStage(t, client, at)).Version, files{"staged": "staged"})
	})
}

func releaseOf(year string) string {
	return "Suite: stable\nDate: Mon, 01 Jan " + year + " 00:00:00 UTC\nSHA256:\n"
}

func TestAStagedIndexThatIsTakenDownCanBeReplaced(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client := t.Context(), c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		at := stageFiles(t, client, "s", files{"Release": releaseOf("2018")})
		testrepo.Must(control.TakeDown.Do(ctx, client, control.Takedown{Path: "Release", Stage: at, Reason: "bad"}))
		wantComplied(t, c)
		time.Sleep(time.Minute)
		c.Publish(files{"f": "two"})
		check(t, errorOf(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"Release": releaseOf("2024")}}.Send(ctx, client)))
	})
}

func TestALargeRestoreOfATakenDownFileSaysSo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client := t.Context(), c.Client(c.AdminKey)
		c.Publish(files{"z": "bad"})
		testrepo.Must(control.TakeDown.Do(ctx, client, control.Takedown{Path: "z", Reason: "bad"}))
		wantComplied(t, c)
		added := files{"zz": "bad"}
		for i := range 3000 { // so that the rules are slower than the check of hashes
			added[fmt.Sprint("a/", i, "/b/c/d/e")] = ""
		}
		wantTakenDown := func(restore change) {
			_, changes, err := restore.Build()
			check(t, err)
			for range 5 {
				_, err = client.Publish(ctx, request{ID: begin(t, client), Overwrite: true}, testcluster.Sequence(changes))
				wantError(t, err, fail.ErrTakenDown)
			}
		}
		wantTakenDown(change{Files: added})

		flat := files{}
		for i := range 3000 {
			flat[fmt.Sprint("a", i)] = ""
		}
		c.Publish(flat, "z")
		wantTakenDown(change{Files: files{"z": "bad"}, Delete: slices.Collect(maps.Keys(flat))})
	})
}
