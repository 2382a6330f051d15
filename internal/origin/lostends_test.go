package origin_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func stageAsAdmin(t *testing.T, client *control.Client, name string, added files) control.StageRevision {
	t.Helper()
	return *testrepo.Must(change{Request: request{Stage: name, Overwrite: true}, Files: added}.Send(t.Context(), client)).Staged
}

func deleteBad(t *testing.T, client *control.Client, undoes string) {
	t.Helper()
	testrepo.Must(change{Request: request{Overwrite: true, AllowMassDelete: true, Undoes: undoes}, Delete: []string{"bad"}}.Send(t.Context(), client))
}

// missOldNodes recovers the first node, has the other two go on, and then lets the first hear them.
func missOldNodes(t *testing.T, c *cluster, meanwhile func(old *control.Client)) (recovered *control.Client) {
	outrunRecovery(t, c, meanwhile)
	meet(c.Nodes...)
	return clientOf(c, c.Nodes[0])
}

// outrunRecovery is missOldNodes, but leaves all three stopped.
func outrunRecovery(t *testing.T, c *cluster, meanwhile func(old *control.Client)) {
	stopAll(c, c.Publish(files{"f": "one"}))
	testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	meanwhile(c.Client(c.AdminKey))
	time.Sleep(5 * time.Second)
	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
}

func TestWhatOnlyOldNodesDroppedDoesNotLand(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		dropped := stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"bad": "dropped"})
		stageAsAdmin(t, c.Client(c.AdminKey), "other", files{"good": "kept"})
		client := missOldNodes(t, c, func(old *control.Client) {
			testrepo.Must(control.DropStage.Do(t.Context(), old, control.StageDrop{Name: "build", Through: dropped.Revision}))
		})
		for range 2 { // a backup passes it on
			_, err := resumeAndLand(t, client, wantStages(t, client, "build", "other")[0])
			wantRefusal(t, err, `the staged change of "bad" was dropped`)
			c.Nodes[1].Stop()
			c.Nodes[2].Stop()
			backUpAndLose(t, c, c.Nodes[0], func() {})
			meet(c.Nodes[0])
		}
		stageAsAdmin(t, client, "build", files{"bad": "dropped"})
		var landed control.Outcome
		for _, stage := range wantStages(t, client, "build", "other") {
			landed = testrepo.Must(resumeAndLand(t, client, stage))
		}
		wantFiles(t, c.Nodes[0], landed.Version, files{"bad": "dropped", "good": "kept"})
	})
}

func TestAStageThatLandedInAReturnedVersionUndoesNoLaterDeletion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		staged := stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"bad": "deleted since"})
		client := missOldNodes(t, c, func(old *control.Client) {
			testrepo.Must(landStage(t, old, staged))
			deleteBad(t, old, "")
			c.Publish(files{"later": "returns"})
		})
		stages := wantStages(t, client, "build", "returned-4")
		testrepo.Must(resumeAndLand(t, client, stages[1]))
		_, err := resumeAndLand(t, client, stages[0])
		wantRefusal(t, err, "landed in version 2")
	})
}

func TestAStageLandsInPlaceOfReturnedVersionsThatWereDropped(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		staged := stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"good": "wanted"})
		client := missOldNodes(t, c, func(old *control.Client) { testrepo.Must(landStage(t, old, staged)) })
		returned := wantStages(t, client, "build", "returned-2")[1]
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: returned.Name, Through: returned.Revision}))
		wantReturned(t, c, c.Nodes[0], "build", files{"good": "wanted"})
	})
}

func TestAStageUndoesNoRevertThatTheRecoveryMissed(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		testrepo.Must(control.OpenStage.Do(t.Context(), c.Client(c.AdminKey), control.StageMark{Name: "build"}))
		stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"bad": "reverted"})
		client := missOldNodes(t, c, func(old *control.Client) {
			c.Publish(files{"bad": "reverted"})
			deleteBad(t, old, "of 2")
			c.Publish(files{"later": "returns"})
		})
		stages := wantStages(t, client, "build", "returned-4")
		_, err := resumeAndLand(t, client, stages[0])
		wantRefusal(t, err, "version 3 has reverted")
		testrepo.Must(resumeAndLand(t, client, stages[1]))
	})
}

func TestAStageThatIsNewerThanTheRecoveryUndoesNoReturnedRevert(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "reverted"})
		client := missOldNodes(t, c, func(old *control.Client) { deleteBad(t, old, "of 1") })
		returned := wantStages(t, client, "returned-3")[0]
		staged := stageAsAdmin(t, client, "build", files{"bad": "reverted", "other": "new"})
		testrepo.Must(resumeAndLand(t, client, returned))
		_, err := landStage(t, client, staged)
		wantRefusal(t, err, "may have reverted")
	})
}

func TestALandingWaitsForTheOldNodesThatAreInReach(t *testing.T) {
	for name, meanwhile := range map[string]func(*testing.T, *control.Client){
		"suspended": func(t *testing.T, old *control.Client) {
			stageAsAdmin(t, old, "build", files{"second": "acknowledged"})
		},
		"was dropped": func(t *testing.T, old *control.Client) {
			testrepo.Must(control.DropStage.Do(t.Context(), old, control.StageDrop{Name: "build", Through: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"first": "kept"})
				outrunRecovery(t, c, func(old *control.Client) { meanwhile(t, old) })
				recovered, old, client := c.Nodes[0], c.Nodes[1], clientOf(c, c.Nodes[0])
				meet(recovered)
				testrepo.Must(control.ResumeStage.Do(t.Context(), client, wantStages(t, client, "build")[0].StageRevision))
				recovered.Stop()
				old.Distance(time.Second / 10)
				old.Start()
				recovered.Start()
				_, err := landStage(t, client, control.StageRevision{Name: "build"})
				wantRefusal(t, err, name)
			})
		})
	}
}

func TestARevisionReturnsThoughItsLeaderDiedBeforeItSaidThatItWasCommitted(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		loseLeaderJustAfter(t, c, func() { stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"fix": "acknowledged"}) })
		wantReturned(t, c, recovered, "build", files{"fix": "acknowledged"})
	})
}

// The origin can't tell nodes that are out of reach from nodes that are gone.
func TestKnownAStageLandsOnlyWithWhatOldNodesAddedToIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, client := c.Nodes[0], clientOf(c, c.Nodes[0])
		stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"first": "kept"})
		outrunRecovery(t, c, func(old *control.Client) { stageAsAdmin(t, old, "build", files{"second": "acknowledged"}) })
		meet(recovered)
		var fault error
		if _, err := resumeAndLand(t, client, wantStages(t, client, "build")[0]); err == nil {
			fault = errors.New("it has landed without its second revision")
		}
		meet(c.Nodes[1])
		wantReturned(t, c, recovered, "build", files{"first": "kept", "second": "acknowledged"})
		testbug.Known(t, "old-nodes-revisions-never-come-back", fault)
	})
}

func TestAJobThatIsOnlyAtTheEndOfAnOldNodesLogDoesNotLandAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, job := c.Nodes[0], change{Request: request{Name: "job7"}, Files: files{"bad": "bad"}}
		loseLeaderJustAfter(t, c, func() { testrepo.Must(job.Send(t.Context(), c.Client(c.AdminKey))) })
		wantReturned(t, c, recovered, "returned-2", files{"bad": "bad"})
		_, err := job.Send(t.Context(), clientOf(c, recovered))
		wantRefusal(t, err, "came back in stage returned-2")
	})
}

// loseLeaderJustAfter recovers the first node. The others then acknowledge something, and it hears only their follower.
func loseLeaderJustAfter(t *testing.T, c *cluster, acknowledge func()) {
	stopAll(c, c.Publish(files{"f": "one"}))
	recovered := c.Nodes[0]
	testrepo.Must(recoveryOf(c, recovered).Run(t.Context()))
	c.Nodes = c.Nodes[1:]
	meet(c.Nodes...)
	leader, survivor := c.Leader(), follower(c)
	leader.Distance(time.Second / 20)
	acknowledge()
	survivor.Stop()
	leader.Wipe()
	meet(recovered, survivor)
}

func TestAnOldNodeThatCannotGiveItsStagesIsReleasedOnlyIfItHasNone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		old, keys := c.Nodes[0].Reader(), testrepo.Must(c.Repo.Chain())
		c.Publish(files{"f": "one"})
		check(t, origin.CheckHasNoStages(t.Context(), old, keys))
		stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"fix": "acknowledged"})
		time.Sleep(5 * time.Second)
		wantRefusal(t, origin.CheckHasNoStages(t.Context(), old, keys), "start it with release")
	})
}

func TestAStageReplacesNoFileWhoseRevertTheRecoveryMissed(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		testrepo.Must(control.OpenStage.Do(t.Context(), c.Client(c.AdminKey), control.StageMark{Name: "build"}))
		c.Publish(files{"script": "good"})
		stageAsAdmin(t, c.Client(c.AdminKey), "build", files{"script": "bad"})
		client := missOldNodes(t, c, func(old *control.Client) {
			c.Publish(files{"script": "bad"})
			testrepo.Must(change{Request: request{Overwrite: true, Undoes: "of 3"}, Files: files{"script": "good"}}.Send(t.Context(), old))
		})
		_, err := resumeAndLand(t, client, wantStages(t, client, "build", "returned-4")[0])
		wantRefusal(t, err, "version 4 has reverted")
	})
}

func TestReturnedRevisionsAreAnEmbargoOnlyIfTheyWereOne(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		mark := func(client *control.Client, name string, closed bool) {
			testrepo.Must(control.OpenStage.Do(t.Context(), client, control.StageMark{Name: name, Close: closed}))
		}
		mark(c.Client(c.AdminKey), "closed", false)
		mark(c.Client(c.AdminKey), "incoming", false)
		earlier := stageAsAdmin(t, c.Client(c.AdminKey), "incoming", files{"earlier": "landed"})
		client := missOldNodes(t, c, func(old *control.Client) {
			testrepo.Must(landStage(t, old, earlier))
			stageAsAdmin(t, old, "incoming", files{"package": "public"})
			mark(old, "closed", true)
			stageAsAdmin(t, old, "closed", files{"fix": "under embargo"})
		})
		wantStages(t, client, "closed", "incoming", "incoming.recovered-1", "returned-2")
		stageAsAdmin(t, client, "incoming", files{"package": "public"})
		wantRefusal(t, overwrite(t, client, files{"leak": "under embargo"}), "embargo")
	})
}

func TestKnownAnEmbargoThatNothingRecordsOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		backUpAndLose(t, c, c.Nodes[0], func() { stageAsAdmin(t, client, "secret", files{"fix": "under embargo"}) })
		meet(c.Nodes[0])
		var fault error
		if overwrite(t, client, files{"fix": "under embargo"}) == nil {
			fault = errors.New("its file is published")
		}
		testbug.Known(t, "recovery-forgets-an-embargo", fault)
	})
}

func TestAJobWithNoIDUndoesNoRevertOfItsReturnedVersion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := missOldNodes(t, c, func(*control.Client) { c.Publish(files{"bad": "reverted"}) })
		landed := testrepo.Must(resumeAndLand(t, client, wantStages(t, client, "returned-2")[0]))
		deleteBad(t, client, fmt.Sprint("of ", landed.Version))
		wantRefusal(t, overwrite(t, client, files{"bad": "reverted"}), "would undo the revert")
		check(t, overwrite(t, client, files{"bad": "mended"}))
	})
}
