package origin_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestATakedownThatIsRunAgainSparesAMendedFile(t *testing.T) {
	for _, stage := range []string{"", "s"} {
		t.Run("stage "+stage, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				c.Publish(files{"first": "version"})
				put := func(content string) control.Outcome {
					return testrepo.Must(change{Request: request{Stage: stage, Overwrite: true}, Files: files{"iso": content}}.Send(t.Context(), c.Client(c.AdminKey)))
				}
				asked := control.Takedown{Path: "iso", Reason: "backdoor", Stage: control.StageRevision{Name: stage}}
				run := func(stateDir string, reportErr error) (order trust.Order, _ error) {
					err := c.Admin.RunTakedown(t.Context(), stateDir, asked, func(given trust.Order) error {
						order = given
						return reportErr
					})
					return order, err
				}
				own, flag := t.TempDir(), "--version 2"
				if stage != "" {
					flag = "--stage s@1"
				}
				put("bad")
				if _, err := run(own, fail.As(fail.ErrUnavailable, "no report")); !errors.Is(err, fail.ErrUnavailable) || !strings.HasSuffix(err.Error(), flag) {
					t.Fatalf("the first run gave %v", err)
				}
				if order, _ := run(own, fail.ErrUnavailable); order.ID != 1 {
					t.Errorf("the second run gave order %d", order.ID)
				}
				mended := put("mended")
				for _, stateDir := range []string{own, own, t.TempDir(), ""} {
					_, err := run(stateDir, nil)
					wantError(t, err, fail.ErrConflict)
				}
				check(t, c.Admin.Lift(t.Context(), 1)) // so that only the state folder tells of the first run
				_, err := run(own, nil)
				wantRefusal(t, err, flag+" to finish that")
				if stage == "" {
					asked.Version = mended.Version
				} else {
					asked.Stage = *mended.Staged
				}
				if order, err := run(own, nil); err != nil || order.ID != 2 {
					t.Errorf("naming the new file gave order %d, and %v", order.ID, err)
				}
			})
		})
	}
}

func TestATakedownThatIsRunAgainFinishesThoughItsVersionHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"pool/ordered": "1", "pool/kept": "2", "pool/mended": "3"})
		stateDir := t.TempDir()
		run := func(path control.Path, reportErr error) (order trust.Order, _ error) {
			err := c.Admin.RunTakedown(t.Context(), stateDir, control.Takedown{Path: path, Reason: "backdoor"}, func(given trust.Order) error {
				order = given
				return reportErr
			})
			return order, err
		}
		for _, path := range []control.Path{"pool/ordered", "pool/kept", "pool/mended"} {
			if order, _ := run(path, fail.ErrUnavailable); path != "pool/ordered" {
				check(t, c.Admin.Lift(t.Context(), order.ID)) // as if the run had been killed before it gave one
			}
		}
		c.Publish(files{"pool/mended": "sound"})
		c.Publish(files{"pool/other": "4"})
		time.Sleep(90 * time.Second)
		for path, content := range map[control.Path]string{"pool/ordered": "1", "pool/kept": "2"} {
			if order, err := run(path, nil); err != nil || order.Lifted || order.File != object.Sum([]byte(content)) {
				t.Errorf("%s gave %+v, and %v", path, order, err)
			}
		}
		_, err := run("pool/mended", nil)
		wantError(t, err, fail.ErrExpired)
	})
}

func TestAnOrderIsSignedByItsID(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"iso": "bad"})
		old := testrepo.Must(control.TakeDown.Do(t.Context(), c.Client(c.AdminKey), control.Takedown{Path: "iso", Reason: "backdoor"}))
		mended := c.Publish(files{"iso": "mended"})
		if order := testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Confirm: old.ID})); order.ID != old.ID {
			t.Errorf("it gave order %d", order.ID)
		}
		signed := testrepo.Must(c.Leader().Reader().Checkpoint(t.Context(), testrepo.Must(c.Repo.Chain()), nil))
		if _, found := signed.Warrant(checkpoint.OrderSubject(old)); !found {
			t.Error("the order has no warrant")
		}
		wantFiles(t, c.Leader(), mended, files{"iso": "mended"})
		_, err := c.Admin.TakeDown(t.Context(), control.Takedown{Confirm: 2})
		wantError(t, err, fail.ErrNotFound)
		check(t, c.Admin.Lift(t.Context(), old.ID))
		_, err = c.Admin.TakeDown(t.Context(), control.Takedown{Confirm: old.ID})
		wantError(t, err, fail.ErrConflict)
	})
}

func TestATakedownThatIsRunAgainSparesAFileThatWasStagedAnew(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, asked := c.Client(c.AdminKey), control.Takedown{Path: "pkg", Reason: "backdoor", Stage: control.StageRevision{Name: "s"}}
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", files{"pkg": "bad"})
		testrepo.Must(c.Admin.TakeDown(t.Context(), asked))
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: at.Revision}))
		stageFiles(t, client, "s", files{"pkg": "mended"})
		_, err := c.Admin.TakeDown(t.Context(), asked)
		wantError(t, err, fail.ErrConflict)
	})
}

// A pathless backup is like one of release 0.8.0, where only the audit log has a takedown's path.
type pathless struct{ recovery.Source }

func (b pathless) Holdings(ctx context.Context) (recovery.Holdings, error) {
	held, err := b.Source.Holdings(ctx)
	held.Unmirrored.OrderedPaths = nil
	return held, err
}

func TestATakedownOfAnEarlierReleaseSparesAFileThatWasStagedAnew(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", files{"pkg": "bad"})
		testrepo.Must(control.TakeDown.Do(t.Context(), client, control.Takedown{Path: "pkg", Reason: "backdoor", Stage: at})) // which leaves no notes
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: at.Revision}))
		stageFiles(t, client, "s", files{"pkg": "mended"})
		backUpAndLoseAs(t, c, c.Nodes[0], func() {}, func(saved recovery.Source) recovery.Source { return pathless{saved} })
		c.Nodes[0].Start()
		at = wantStages(t, client, "s")[0].StageRevision
		_, err := control.TakeDown.Do(t.Context(), client, control.Takedown{Path: "pkg", Reason: "backdoor", Stage: at, Newest: true})
		wantError(t, err, fail.ErrConflict)
	})
}
