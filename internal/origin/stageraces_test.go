package origin_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnEmbargoAndAnOpenStageDoNotBothTakeAFileInSilence(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		officer, builder := c.Client(c.AdminKey), c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		testrepo.Must(control.OpenStage.Do(t.Context(), officer, control.StageMark{Name: "farm"}))
		for _, n := range c.Nodes {
			n.Distance(5 * time.Millisecond)
		}
		for lag := range 10 {
			file := files{fmt.Sprint("f", lag): fmt.Sprint("fix ", lag)}
			var hidden control.Outcome
			var hiding sync.WaitGroup
			hiding.Go(func() {
				time.Sleep(time.Duration(lag) * 2 * time.Millisecond)
				hidden = testrepo.Must(change{Request: request{Stage: "cve"}, Files: file}.Send(t.Context(), officer))
			})
			time.Sleep(10 * time.Millisecond)
			_, err := change{Request: request{Stage: "farm"}, Files: file}.Send(t.Context(), builder)
			hiding.Wait()
			if warned := hidden.Notes != nil; warned != (err == nil) || (!warned && !errors.Is(err, fail.ErrConflict)) {
				t.Errorf("with a lag of %d the embargo was told %+v, and the builder %v", lag, hidden.Notes, err)
			}
		}
		testrepo.Must(landStage(t, builder, stageFiles(t, builder, "farm", files{"last": "last"})))
	})
}

func TestStagesThatBeginTogetherStayWithinTheLimit(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		for i := range checkpoint.MaxStages - 2 {
			stageFiles(t, client, fmt.Sprint("s", i), files{"f": ""})
		}
		for _, n := range c.Nodes {
			n.Distance(5 * time.Millisecond)
		}
		var builders sync.WaitGroup
		for i := range 8 {
			builders.Go(func() {
				if _, err := (change{Request: request{Stage: fmt.Sprint("late", i)}, Files: files{"f": ""}}).Send(t.Context(), client); err != nil && !errors.Is(err, fail.ErrUsage) {
					t.Error(err)
				}
			})
		}
		builders.Wait()
		if stages := testrepo.Must(control.ListStages.Do(t.Context(), client, control.None{})); len(stages) != checkpoint.MaxStages {
			t.Errorf("there are %d stages", len(stages))
		}
	})
}

func TestADelayedMarkUndoesNoLaterOne(t *testing.T) {
	for _, arrivedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(arrivedFirst), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				client := c.Client(c.AdminKey)
				delayed := control.StageMark{Name: "fix", Seen: new(testrepo.Must(client.Begin(t.Context())).StageMarks)}
				if arrivedFirst {
					testrepo.Must(control.OpenStage.Do(t.Context(), client, delayed))
					testrepo.Must(control.OpenStage.Do(t.Context(), client, delayed))
				}
				check(t, client.MarkStage(t.Context(), control.StageMark{Name: "fix", Close: true}))
				stageFiles(t, client, "fix", files{"f": "secret"})
				_, err := control.OpenStage.Do(t.Context(), client, delayed)
				wantError(t, err, control.ErrHeadMoved)
				_, err = change{Files: files{"f": "secret"}}.Send(t.Context(), client)
				wantError(t, err, fail.ErrConflict)
			})
		})
	}
}

func TestALargeStageIsLandedOverARevertByAWorkingCopysOverwrite(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", rebuild(files{"f": "staged"}))
		testrepo.Must(change{Request: request{Revert: c.Publish(files{"f": "other"})}}.Send(t.Context(), client))
		landing := change{Request: request{FromStage: at, Intent: &control.Intent{OverwriteStaged: true}}}
		wantFiles(t, c.Nodes[0], testrepo.Must(landing.Send(t.Context(), client)).Version, files{"f": "staged"})
	})
}
