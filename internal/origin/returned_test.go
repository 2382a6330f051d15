package origin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// meet starts some nodes, and gives the recovered origin time to ask the old ones.
func meet(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.Start()
	}
	time.Sleep(20 * time.Second)
}

func clientOf(c *cluster, recovered *testcluster.Node) *control.Client {
	client := c.Client(c.AdminKey)
	client.SetOrigins([]string{recovered.Address})
	return client
}

func wantStages(t *testing.T, client *control.Client, names ...string) []control.Stage {
	t.Helper()
	stages := testrepo.Must(control.ListStages.Do(t.Context(), client, control.None{}))
	var got []string
	for _, s := range stages {
		got = append(got, s.Name)
	}
	if fmt.Sprint(got) != fmt.Sprint(names) {
		t.Fatalf("the stages are %q, not %q", got, names)
	}
	return stages
}

func resumeAndLand(t *testing.T, client *control.Client, s control.Stage) (control.Outcome, error) {
	testrepo.Must(control.ResumeStage.Do(t.Context(), client, s.StageRevision))
	return landStage(t, client, s.StageRevision)
}

// wantReturned lands a recovered origin's only stage, after which the head must have some files.
func wantReturned(t *testing.T, c *cluster, recovered *testcluster.Node, name string, want files) {
	t.Helper()
	client := clientOf(c, recovered)
	landed, err := resumeAndLand(t, client, wantStages(t, client, name)[0])
	check(t, err)
	wantFiles(t, recovered, landed.Version, want)
}

func problemsOf(t *testing.T, n *testcluster.Node) string {
	return strings.Join(testrepo.Must(n.Reader().Status(t.Context())).Problems, "\n")
}

// leaveTwoBehind recovers the first node of a stopped cluster, and has the others delete a file and make some more versions.
func leaveTwoBehind(t *testing.T, c *cluster, versions ...files) {
	options := recoveryOf(c, c.Nodes[0])
	options.Without = append(options.Without, "damaged-files")
	testrepo.Must(options.Run(t.Context()))
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	last := testrepo.Must(change{Request: request{Overwrite: true, AllowMassDelete: true}, Delete: []string{"deleted"}}.Send(t.Context(), c.Client(c.AdminKey))).Version
	for _, added := range versions {
		last = c.Publish(added)
	}
	c.Nodes[1].AwaitVersion(last)
	c.Nodes[2].AwaitVersion(last)
	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
}

func TestWhatOldNodesAcknowledgedReturnsOnceAsASuspendedStage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, big := c.Nodes[0], noise(1, 900_000)
		stopAll(c, c.Publish(files{"kept": "one", "changed": "one", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"new/big": big, "changed": "two"}, files{"changed": "three"})
		meet(c.Nodes...)
		client := clientOf(c, recovered)
		returned := wantStages(t, client, "returned-4")[0]
		if !returned.Suspended || returned.Revision-returned.First != 2 {
			t.Fatalf("three versions came back as %+v", returned)
		}
		awaitProblem(t, recovered, `stage "returned-4"`)
		for _, n := range c.Nodes[1:] {
			awaitProblem(t, n, `now in stage "returned-4": once that has landed`)
		}
		wantFiles(t, recovered, trust.EpochSize+1, files{"changed": "one", "new/big": ""})
		_, err := landStage(t, client, returned.StageRevision)
		wantRefusal(t, err, "suspended")

		wantReturned(t, c, recovered, "returned-4", files{"kept": "one", "changed": "three", "deleted": "", "new/big": big})
		recovered.Stop()
		meet(recovered)
		wantStages(t, client)
		if problems := problemsOf(t, recovered); problems != "" {
			t.Errorf("it still says: %s", problems)
		}
	})
}

func TestAJobWhoseVersionHasReturnedDoesNotLandAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, job := c.Nodes[0], change{Request: request{Name: "job7"}, Files: files{"bad": "bad"}}
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c)
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		lost := testrepo.Must(job.Send(t.Context(), c.Client(c.AdminKey))).Version
		c.Nodes[1].AwaitVersion(lost)
		c.Nodes[2].AwaitVersion(lost)
		meet(recovered)
		client := clientOf(c, recovered)
		landed := testrepo.Must(resumeAndLand(t, client, wantStages(t, client, "returned-3")[0]))
		testrepo.Must(change{Request: request{Revert: landed.Version}}.Send(t.Context(), client))
		_, err := job.Send(t.Context(), client)
		wantRefusal(t, err, "came back in stage returned-3")
		c.Nodes[1].Stop()
		c.Nodes[2].Stop()
		backUpAndLose(t, c, recovered, func() {})
		meet(recovered)
		_, err = job.Send(t.Context(), client)
		wantRefusal(t, err, "came back in stage returned-3")

		job.Name = "job8"
		testrepo.Must(job.Send(t.Context(), client))
	})
}

func TestAReturnedStageUndoesNothingThatWasPublishedSinceTheRecovery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		stopAll(c, c.Publish(files{"index": "one", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"index": "old side's", "package": "lost"})
		meet(recovered)
		client := clientOf(c, recovered)
		check(t, overwrite(t, client, files{"index": "since"}))
		meet(c.Nodes[1])
		returned := wantStages(t, client, "returned-3")[0]
		_, err := resumeAndLand(t, client, returned)
		wantError(t, err, fail.ErrConflict)

		check(t, overwrite(t, client, files{"package": "lost"})) // so it is no embargo
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: returned.Name, Through: returned.Revision}))
		recovered.Stop()
		meet(recovered, c.Nodes[2])
		wantStages(t, client)
	})
}

func TestWhatLostVersionsHadFixedAboutPathsReturns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const index = "dists/stable/InRelease"
		dated := func(day int) files { return files{index: fmt.Sprintf("Date: %02d Jan 2020 00:00:00 UTC\n", day)} }
		recovered := c.Nodes[0]
		c.Publish(dated(1))
		testrepo.Must(control.DeclareImmutable.Do(t.Context(), c.Client(c.AdminKey), []string{"*.deb", "deleted"}))
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c, files{"lost.deb": "first", "reused.deb": "first"}, dated(20))
		meet(recovered)
		client := clientOf(c, recovered)
		check(t, overwrite(t, client, files{"reused.deb": "second"})) // nothing that knows better is in reach
		meet(c.Nodes[1])
		returned := wantStages(t, client, "returned-5")[0]
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: returned.Name, Through: returned.Revision}))

		wantRefusal(t, overwrite(t, client, files{"lost.deb": "second"}), "immutable")
		wantRefusal(t, overwrite(t, client, dated(10)), "would go back")
		check(t, overwrite(t, client, files{"lost.deb": "first"}))

		// A date returns only once.
		testrepo.Must(change{Request: request{Overwrite: true, AllowOlderIndex: true}, Files: dated(10)}.Send(t.Context(), client))
		recovered.Stop()
		meet(recovered)
		check(t, overwrite(t, client, dated(11)))
	})
}

func TestKnownAWriteOnceNameThatNobodyInReachKnowsStaysTaken(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		testrepo.Must(control.DeclareImmutable.Do(t.Context(), client, []string{"*.deb"}))
		backUpAndLose(t, c, c.Nodes[0], func() { c.Publish(files{"lost.deb": "first"}) })
		meet(c.Nodes[0])
		check(t, overwrite(t, client, files{"new.deb": "first"})) // which the origin can't tell from the next
		var fault error
		if overwrite(t, client, files{"lost.deb": "second"}) == nil {
			fault = errors.New("it takes other bytes")
		}
		testbug.Known(t, "given-up-versions-free-their-write-once-names", fault)
	})
}

func TestTheWriteOnceNamesOfVersionsThatAreGivenUpStayTaken(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		kept := c.Publish(files{"kept.deb": "first"})
		testrepo.Must(control.DeclareImmutable.Do(t.Context(), client, []string{"*.deb"}))
		stopAll(c, c.Publish(files{"lost.deb": "first", "other": "first"}))
		options := recoveryOf(c, c.Nodes[0])
		options.UpTo = kept
		testrepo.Must(options.Run(t.Context()))
		meet(c.Nodes[0])
		wantRefusal(t, overwrite(t, client, files{"lost.deb": "second"}), "immutable")
		check(t, overwrite(t, client, files{"lost.deb": "first", "other": "second"}))
	})
}

func TestVersionsReturnToALaterLeaderUnderALaterKey(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, old := c.Nodes[0], c.Nodes[1]
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c, files{"package": "lost"})
		meet(recovered)
		c.Admin = testrepo.Must(admin.Open(c.RepoFile, c.AdminKey, time.Minute))
		defer c.Admin.Close()
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		added := []*testcluster.Node{c.AddMember(), c.AddMember()}
		time.Sleep(time.Minute)
		recovered.Stop()
		meet(old)
		client := c.Client(c.AdminKey)
		client.SetOrigins([]string{recovered.Address, added[0].Address, added[1].Address})
		landed, err := resumeAndLand(t, client, wantStages(t, client, "returned-3")[0])
		check(t, err)
		for _, n := range added {
			wantFiles(t, n, landed.Version, files{"package": "lost"})
		}
	})
}

func TestAVersionReturnsThoughItsLeaderDiedBeforeItSaidThatItWasCommitted(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		loseLeaderJustAfter(t, c, func() { check(t, overwrite(t, c.Client(c.AdminKey), files{"fix": "acknowledged"})) })
		acts := fmt.Sprintf("%+v", testrepo.Must(control.SearchRecord.Do(t.Context(), clientOf(c, recovered), control.RecordQuery{})))
		if !strings.Contains(acts, "may not have been acknowledged") {
			t.Errorf("the survivor knew of the commit: %s", acts)
		}
		wantReturned(t, c, recovered, "returned-2", files{"fix": "acknowledged"})
	})
}

func TestAVersionWhoseNumberTheRecoveryHasReturns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		leader, client := c.Leader(), c.Client(c.AdminKey)
		others := otherNodes(c, leader)
		testrepo.Must(control.ReadKeys.Do(t.Context(), client, control.KeysQuery{})) // which holds the head for a second
		for _, n := range others {
			time.AfterFunc(999*time.Millisecond, n.Stop)
		}
		moment, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := change{Files: files{"g": "uncommitted"}}.Send(moment, client)
		wantError(t, err, nil)
		leader.Stop()
		for _, n := range others {
			n.Start()
		}
		others[0].AwaitVersion(c.Publish(files{"fix": "acknowledged"}))
		for _, n := range others {
			n.Stop()
		}
		if done := testrepo.Must(recoveryOf(c, leader).Run(t.Context())); len(done.Unproven) != 1 || done.From != 1 {
			t.Fatalf("the leader's uncommitted version wasn't left out: %+v", done)
		}
		if tars := dropped.Tars(leader.Dir); len(tars) != 1 || !bytes.Contains(testrepo.Must(os.ReadFile(tars[0])), []byte("uncommitted")) {
			t.Errorf("it saved %q", tars)
		}
		meet(leader, others[0])
		_, err = admin.AwaitFleet(t.Context(), c.Repo, admin.Goal{Version: 2}, time.Second)
		wantError(t, err, fail.ErrExpired)
		wantReturned(t, c, leader, "returned-2", files{"fix": "acknowledged", "g": ""})
	})
}

func TestVersionsReturnAfterTheLastSharedOneHasExpired(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Minute}, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		stopAll(c, c.Publish(files{"index": "one", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"package": "lost"})
		meet(recovered)
		check(t, overwrite(t, clientOf(c, recovered), files{"index": "since"}))
		time.Sleep(10 * time.Minute)
		if status, _ := get(recovered.URL + "/v/1/index"); status != http.StatusGone {
			t.Fatalf("version 1 gives %d", status)
		}
		meet(c.Nodes[1])
		wantReturned(t, c, recovered, "returned-3", files{"index": "since", "package": "lost", "deleted": ""})
	})
}

func TestVersionsReturnThoughTheOldNodesHaveFreedTheLastSharedOne(t *testing.T) {
	for name, recoveredRuns := range map[string]bool{"the origin has it": false, "nobody has it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Minute}, func(t *testing.T, c *cluster) {
				recovered := c.Nodes[0]
				stopAll(c, c.Publish(files{"kept": "one", "deleted": "one"}))
				leaveTwoBehind(t, c, files{"package": "lost"})
				meet(c.Nodes[1:]...)
				time.Sleep(10 * time.Minute)
				c.Nodes[1].Stop()
				c.Nodes[2].Stop()
				want := files{"kept": "one", "package": "lost", "deleted": ""}
				meet(recovered)
				check(t, overwrite(t, clientOf(c, recovered), files{"since": "stays"}))
				if want["since"] = "stays"; recoveredRuns {
					time.Sleep(10 * time.Minute)
					want["deleted"] = "one" // which can't be told from a file that is new
				}
				meet(c.Nodes[1])
				wantReturned(t, c, recovered, "returned-3", want)
			})
		})
	}
}

func TestAFileThatTheRecoveryLeftOutReturns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, rotten, content := c.Nodes[0], c.Nodes[1], noise(1, 1000)
		stopAll(c, c.Publish(files{"f": content, "g": "sound"}))
		recovered.Wipe()
		rot(t, rotten, content)
		rotten.Start()
		options := recoveryOf(c, recovered)
		options.Without = append(options.Without, "damaged-files")
		if done := testrepo.Must(options.Run(t.Context())); len(done.LostFiles) != 1 {
			t.Fatalf("%+v", done)
		}
		rotten.Stop()
		meet(recovered, c.Nodes[2])
		wantReturned(t, c, recovered, "returned-1", files{"f": content, "g": "sound"})
	})
}

func TestAReturnOutlastsTheDeathOfEitherEnd(t *testing.T) {
	for victim := range 2 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, big := c.Nodes[0], noise(1, 3_000_000)
				stopAll(c, c.Publish(files{"deleted": "one"}))
				leaveTwoBehind(t, c, files{"big": big})
				recovered.ThrottleAll(50_000)
				meet(recovered, c.Nodes[1])
				wantStages(t, clientOf(c, recovered))
				c.Nodes[victim].Stop()
				time.Sleep(time.Minute)
				meet(c.Nodes[victim])
				time.Sleep(3 * time.Minute)
				wantReturned(t, c, recovered, "returned-3", files{"big": big, "deleted": ""})
			})
		})
	}
}

func TestAFileThatWasTakenDownSinceTheRecoveryDoesNotReturn(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		stopAll(c, c.Publish(files{"bad": "malware", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"copy": "malware", "package": "lost"})
		meet(recovered)
		takeDownBad(t, c)
		meet(c.Nodes[1])
		wantReturned(t, c, recovered, "returned-3", files{"package": "lost", "copy": ""})
	})
}

func TestATakedownAndARevocationThatOnlyOldNodesHadComeIntoForce(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		key := c.Grant(credential.Mirror, "thief")
		stopAll(c, c.Publish(files{"bad": "malware"}))
		options := recoveryOf(c, recovered)
		options.Without = append(options.Without, "silent-mirrors")
		testrepo.Must(options.Run(t.Context()))
		meet(c.Nodes[1:]...)
		takeDownBad(t, c)
		check(t, c.Admin.Revoke(t.Context(), "thief"))
		meet(recovered)
		awaitStatus(t, fmt.Sprintf("%s/v/%d/bad", recovered.URL, trust.EpochSize+1), http.StatusUnavailableForLegalReasons)
		thief := c.Client(key)
		thief.SetOrigins([]string{recovered.Address})
		_, err := thief.CheckIn(t.Context(), fleet.Report{})
		wantRefusal(t, err, "revoked")
	})
}

func TestAReturnThatDoesNotFitWaitsForRoomAndSaysSo(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		recovered, big := c.Nodes[0], noise(1, 900_000)
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c, files{"big": big})
		meet(recovered)
		diskOf(recovered).onWrite(func() error { return syscall.ENOSPC })
		meet(c.Nodes[1])
		awaitProblem(t, recovered, "keep its folder")
		awaitProblem(t, c.Nodes[1], "keep it running")
		diskOf(recovered).onWrite(func() error { return nil })
		time.Sleep(time.Minute)
		wantReturned(t, c, recovered, "returned-3", files{"big": big})
	})
}

func TestAnOldNodeWithNothingMoreSaysThatItsFolderMayGoOnceItHasBeenAsked(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		c.Nodes[1].Start()
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		awaitProblem(t, c.Nodes[1], "keep it running")
		meet(c.Nodes[0], c.Nodes[2])
		for _, n := range c.Nodes[1:] {
			awaitProblem(t, n, "(key list 2): stop it")
		}
		wantStages(t, clientOf(c, c.Nodes[0]))
	})
}

func TestAnOldNodeMendsAFileThatIsDamagedInTheRecovery(t *testing.T) {
	for _, rots := range []string{"before", "after"} {
		t.Run(rots, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, content := c.Nodes[0], noise(1, 1000)
				stopAll(c, c.Publish(files{"f": content, "deleted": "one"}))
				if rots == "before" {
					rot(t, recovered, content)
				}
				leaveTwoBehind(t, c, files{"added": "two"})
				if rots == "after" {
					rot(t, recovered, content)
				}
				meet(recovered)
				get(recovered.URL + "/v/1/f")
				meet(c.Nodes[1])
				wantReturned(t, c, recovered, "returned-3", files{"f": content, "added": "two", "deleted": ""})
			})
		})
	}
}

func TestAnOldNodeGivesAllButItsDamageAndAnotherTheRest(t *testing.T) {
	content := noise(1, 1000)
	for name, rotten := range map[string]string{"file": content, "folder": "in-the-rotten-listing"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered := c.Nodes[0]
				stopAll(c, c.Publish(files{"folder/kept": "one", "deleted": "one"}))
				leaveTwoBehind(t, c, files{"folder/in-the-rotten-listing": content, "sound": "acknowledged"})
				rot(t, c.Nodes[1], rotten)
				meet(recovered, c.Nodes[1])
				awaitProblem(t, c.Nodes[1], "could not give 1 damaged")
				awaitProblem(t, recovered, "but for 1 damaged")
				wantReturned(t, c, recovered, "returned-3", files{"sound": "acknowledged", "deleted": "", "folder/kept": "one", "folder/in-the-rotten-listing": ""})

				recovered.Stop()
				meet(recovered)
				wantStages(t, clientOf(c, recovered))
				meet(c.Nodes[2])
				wantReturned(t, c, recovered, "returned-3.2", files{"sound": "acknowledged", "folder/in-the-rotten-listing": content})
			})
		})
	}
}

func TestARecoveryFromATheftAsksNothingOfTheNodesThatItGaveUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		options := recoveryOf(c, c.Nodes[0])
		options.Stolen, options.UpTo = true, 1
		testrepo.Must(options.Run(t.Context()))
		meet(c.Nodes[1:]...)
		c.Publish(files{"f": "the thief's"})
		meet(c.Nodes[0])
		wantStages(t, clientOf(c, c.Nodes[0]))
	})
}

func TestAReturnStartsFromTheKeptVersionAndNotFromAnOlderTag(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Minute}, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		tagged := c.Publish(files{"kept": "one"})
		testrepo.Must(control.Tag.Do(t.Context(), c.Client(c.AdminKey), control.Tagging{Name: "release", Version: tagged}))
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c, files{"package": "lost"})
		meet(c.Nodes[1:]...)
		time.Sleep(10 * time.Minute)
		meet(recovered)
		wantReturned(t, c, recovered, "returned-4", files{"kept": "one", "package": "lost", "deleted": ""})
	})
}

// backUpAndLose recovers a node from a backup that it has just made.
func backUpAndLose(t *testing.T, c *cluster, n *testcluster.Node, meanwhile func()) {
	backUpAndLoseAs(t, c, n, meanwhile, func(saved recovery.Source) recovery.Source { return saved })
}

func backUpAndLoseAs(t *testing.T, c *cluster, n *testcluster.Node, meanwhile func(), as func(recovery.Source) recovery.Source) {
	dir := t.TempDir()
	testrepo.Must(backup.Update(t.Context(), dir, backup.Options{Repo: c.Repo, Origin: clientOf(c, n), Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}))
	meanwhile()
	n.Wipe()
	source := testrepo.Must(backup.Open(dir, slog.New(slog.DiscardHandler)))
	defer source.Close()
	options := recoveryOf(c, n)
	options.Sources, options.Without = []recovery.Source{as(source)}, append(options.Without, n.Address)
	testrepo.Must(options.Run(t.Context()))
}

func TestASecondRecoveryStillAsksTheFirstOnesOldNodes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		stopAll(c, c.Publish(files{"deleted": "one"}))
		leaveTwoBehind(t, c, files{"package": "lost"})
		meet(recovered)
		backUpAndLose(t, c, recovered, func() {})
		meet(recovered, c.Nodes[1])
		wantReturned(t, c, recovered, "returned-3", files{"package": "lost", "deleted": ""})
	})
}

func TestAnOldNodeThatNobodyCallsWritesATar(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		recovered, old := c.Nodes[0], c.NewNode()
		c.Nodes = c.Nodes[:1]
		c.Publish(files{"kept": "one", "deleted": "one"})
		backUpAndLose(t, c, recovered, func() {
			c.Publish(files{"package": "lost"}, "deleted")
			recovered.Stop()
			check(t, errors.Join(os.Rename(recovered.Dir, old.Dir), os.WriteFile(old.ConfigFile, testrepo.Must(os.ReadFile(recovered.ConfigFile)), 0o600)))
		})
		meet(recovered, old)
		time.Sleep(time.Minute)
		tars := dropped.Tars(old.Dir)
		if len(tars) != 1 {
			t.Fatalf("it wrote %q, and says %q", tars, problemsOf(t, old))
		}
		awaitProblem(t, old, tars[0])
		archive, deleted := testrepo.Must(os.ReadFile(tars[0])), testrepo.Must(os.ReadFile(tars[0]+dropped.DeletedSuffix))
		if !bytes.Contains(archive, []byte("package")) || bytes.Contains(archive, []byte("kept")) || string(deleted) != "deleted\x00" {
			t.Errorf("it lists %q as deleted, beside the tar %q", deleted, bytes.ReplaceAll(archive, []byte{0}, nil))
		}
	})
}

func TestRevisionsThatOnlyOldNodesHadReturnAndStopTheRestOfTheirStage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered := c.Nodes[0]
		add := func(name string, added files) {
			testrepo.Must(change{Request: request{Stage: name}, Files: added}.Send(t.Context(), c.Client(c.AdminKey)))
		}
		c.Publish(files{"f": "one"})
		add("build", files{"first": "kept"})
		stopAll(c, c.Publish(files{"f": "two"}))
		testrepo.Must(recoveryOf(c, recovered).Run(t.Context()))
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		add("build", files{"second": "acknowledged"})
		add("secret", files{"fix": "under embargo"})
		time.Sleep(5 * time.Second)
		c.Nodes[1].Stop()
		c.Nodes[2].Stop()

		meet(recovered)
		client := clientOf(c, recovered)
		testrepo.Must(control.ResumeStage.Do(t.Context(), client, wantStages(t, client, "build")[0].StageRevision))
		meet(c.Nodes[1:]...)
		stages := wantStages(t, client, "build", "secret")
		awaitProblem(t, recovered, `revisions, which are now in stage "build"`)
		awaitProblem(t, c.Nodes[1], "once that has landed")
		_, err := landStage(t, client, stages[0].StageRevision)
		wantRefusal(t, err, "suspended")
		wantRefusal(t, overwrite(t, client, files{"leak": "under embargo"}), "embargo")

		var landed control.Outcome
		for _, stage := range stages {
			landed = testrepo.Must(resumeAndLand(t, client, stage))
		}
		wantFiles(t, recovered, landed.Version, files{"first": "kept", "second": "acknowledged", "fix": "under embargo"})
		recovered.Stop()
		meet(recovered)
		wantStages(t, client)
	})
}
