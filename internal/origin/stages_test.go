package origin_test

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func stageFiles(t *testing.T, client *control.Client, name string, content files) control.StageRevision {
	t.Helper()
	outcome, err := change{Request: request{Stage: name}, Files: content}.Send(t.Context(), client)
	check(t, err)
	return *outcome.Staged
}

func landStage(t *testing.T, client *control.Client, at control.StageRevision) (control.Outcome, error) {
	return change{Request: request{FromStage: at}}.Send(t.Context(), client)
}

func TestNothingOfAStageIsPublicUntilItIsSpread(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, big := c.Client(c.AdminKey), noise(1, 900_000)
		c.Publish(files{"first": "version"})
		secret := change{Request: request{ID: begin(t, client), Stage: "embargoed"}, Files: files{"secret/big": big, "secret/small": "small"}}
		records, changes, err := secret.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), secret.ID, records)))
		content := append(objectsOf(t, big), objectsOf(t, "small")...)
		// Someone who could guess the folder would know its node too.
		var folders []object.ID
		stamp := testrepo.Must(trust.ParseRoot(testrepo.Must(client.Begin(t.Context())).Root)).Stamp
		testrepo.Must(manifest.Tree{}.Apply(t.Context(), testcluster.Sequence(changes), manifest.ApplyOptions{Stamp: stamp, Put: func(o object.Object) error {
			folders = append(folders, o.ID)
			return nil
		}}))
		wantNoPath := func(n *testcluster.Node) {
			wantPrivate(t, n, folders...)
			check(t, n.Reader().Lookup(t.Context(), wire.Lookup{Version: 1, Tree: folders[0], Depth: wire.Content, Paths: []string{"small"}}, func(r object.Record) error {
				return fmt.Errorf("a lookup gave %s", r.ID)
			}))
		}
		wantEmbargo := func() {
			t.Helper()
			for _, n := range c.Nodes {
				n.AwaitVersion(1)
				awaitObjects(t, c, n, records)
				wantPrivate(t, n, content...)
				wantNoPath(n)
				for _, path := range []string{wire.PathCheckpoint + "0", wire.PathFleet, wire.PathStatus, "/", "/metrics"} {
					awaitStatus(t, n.URL+path, http.StatusOK)
					if status, body := get(n.URL + path); strings.Contains(body, "embargoed") {
						t.Errorf("%s gives %d: %.200q", path, status, body)
					}
				}
			}
		}

		wantEmbargo() // on its way
		staged := testrepo.Must(secret.Send(t.Context(), client)).Staged
		awaitStored(t, c, c.Leader(), folders[0], http.StatusOK)
		wantEmbargo()
		testrepo.Must(change{Request: request{FromStage: *staged, DryRun: true}}.Send(t.Context(), client))
		wantEmbargo()
		c.Nodes[0].Wipe()
		c.Nodes[0].Start()
		wantEmbargo()
		c.Nodes[1].Stop()
		check(t, os.RemoveAll(filepath.Join(c.Nodes[1].Dir, store.DirName, "index")))
		c.Nodes[1].Start()
		wantEmbargo()

		testrepo.Must(control.SpreadStage.Do(t.Context(), client, *staged))
		for _, n := range c.Nodes {
			for _, id := range append(content, objectsOf(t, "version")...) {
				awaitStatus(t, n.URL+"/objects/"+id.String(), http.StatusOK)
			}
			wantNoPath(n)
		}
	})
}

func TestAKeyGetsNoStagedObjectOutsideItsGrant(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		at := stageFiles(t, c.Client(c.AdminKey), "s", files{"mine/f": "mine", "other/f": "other"})
		narrow := c.Client(c.Grant(credential.Publisher, "narrow", "mine"))
		check(t, narrow.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, "mine"), func(object.Object) error { return nil }))
		wantError(t, narrow.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, "other"), func(object.Object) error { return nil }), nil)
	})
}

func TestALandingThatOvertakesAReadIsNoTakedown(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		first := stageFiles(t, client, "s", files{"a": "first"})
		stageFiles(t, client, "s", files{"b": "second"})
		listed := testrepo.Must(client.FindStage(t.Context(), "s"))
		testrepo.Must(landStage(t, client, first))
		wantError(t, client.StagedObjects(t.Context(), listed, objectsOf(t, "first"), func(object.Object) error { return nil }), fail.ErrConflict)
	})
}

func TestBuildersLoseNothingWhileAnIndexerLandsAndLeadersDie(t *testing.T) {
	const builders, each = 20, 12
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		for _, n := range c.Nodes {
			n.Delay(80 * time.Millisecond)
		}
		var byRevision sync.Map // of paths
		var work sync.WaitGroup
		for b := range builders {
			client := c.Client(c.AdminKey)
			work.Go(func() {
				for i := range each {
					time.Sleep(time.Duration(b*37%500) * time.Millisecond)
					path := fmt.Sprintf("pool/%d/%d", b, i)
					if other, used := byRevision.LoadOrStore(stageFiles(t, client, "farm", files{path: path}).Revision, path); used {
						t.Errorf("%s and %s have one revision", path, other)
					}
				}
			})
		}
		var landings []control.Outcome
		work.Go(func() {
			indexer := c.Client(c.AdminKey)
			for through := uint64(0); through < builders*each && !t.Failed(); {
				stage, err := indexer.FindStage(t.Context(), "farm")
				if errors.Is(err, fail.ErrNotFound) {
					time.Sleep(10 * time.Millisecond) // or the simulated clock would stand still
					continue
				}
				outcome, failure := landStage(t, indexer, stage.StageRevision)
				check(t, errors.Join(err, failure))
				landings, through = append(landings, outcome), stage.Revision
			}
		})
		for i := range 5 {
			leader := c.Leader()
			time.Sleep(time.Duration(700+130*i) * time.Millisecond)
			leader.Stop()
			leader.Start()
		}
		work.Wait()

		for i, landing := range landings {
			want := files{}
			byRevision.Range(func(revision, path any) bool {
				want[path.(string)] = ""
				if revision.(uint64) <= landing.FromStage.Revision {
					want[path.(string)] = path.(string)
				}
				return true
			})
			if len(want) != builders*each || landing.Version != uint64(i+2) {
				t.Fatalf("of %d files, landing %d made version %d", len(want), i, landing.Version)
			}
			wantFiles(t, c.Nodes[i%3], landing.Version, want)
		}
	})
}

func TestWaitingPublishesToAStageShareTheirRoundTrips(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const roundTrip = 100 * time.Millisecond
		client := c.Client(c.AdminKey)
		stageFiles(t, client, "farm", files{"first": "file"})
		for _, n := range otherNodes(c, c.Leader()) {
			n.Delay(roundTrip)
		}
		began := time.Now()
		var builders sync.WaitGroup
		for i := range 200 {
			builders.Go(func() { stageFiles(t, client, "farm", files{fmt.Sprint(i): fmt.Sprint("package ", i)}) })
		}
		builders.Wait()
		if took := time.Since(began); took > 20*roundTrip {
			t.Errorf("200 publishes took %v", took)
		}
	})
}

func resumeStage(t *testing.T, client *control.Client, name string) {
	t.Helper()
	check(t, errorOf(control.ResumeStage.Do(t.Context(), client, testrepo.Must(client.FindStage(t.Context(), name)).StageRevision)))
}

func TestAnEmptyNodeCatchesUpWithAStageThatKeepsGrowing(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, patient := c.Client(c.AdminKey), follower(c)
		want := files{"big": noise(1, 8_000_000)}
		stageFiles(t, client, "s", want)
		patient.Wipe()
		var caughtUp atomic.Bool
		var builder sync.WaitGroup
		builder.Go(func() {
			for i := 0; !caughtUp.Load() && !t.Failed(); i++ {
				want[fmt.Sprint(i)] = fmt.Sprint("package ", i)
				stageFiles(t, client, "s", files{fmt.Sprint(i): want[fmt.Sprint(i)]})
				time.Sleep(300 * time.Millisecond)
			}
		})
		time.Sleep(30 * time.Second)
		for _, n := range otherNodes(c, patient) {
			n.ThrottleAll(300_000) // so that the trees which it first asks for are gone before it has them
		}
		patient.Start()
		patient.AwaitVersion(0)
		caughtUp.Store(true)
		builder.Wait()

		// It alone must now have all of it.
		time.Sleep(5 * time.Second)
		patient.Stop()
		for _, n := range otherNodes(c, patient) {
			n.Wipe()
		}
		report := testrepo.Must(recoveryOf(c, patient).Run(t.Context()))
		patient.Start()
		client = c.Client(c.AdminKey)
		resumeStage(t, client, "s")
		outcome, err := landStage(t, client, testrepo.Must(control.ParseStageRevision(report.Stages[0])))
		check(t, err)
		wantFiles(t, patient, outcome.Version, want)
	})
}

func TestAFileIsStagedAgainAfterItsTakedownIsLifted(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, bad := c.Client(c.AdminKey), files{"staged/bad": noise(7, 900_000)}
		c.Publish(files{"bad": bad["staged/bad"]})
		at := stageFiles(t, client, "s", bad)
		order := takeDownBad(t, c) // while the uploads linger
		time.Sleep(uploadsLinger)
		wantErased(t, c, bad["staged/bad"][:64])
		again := change{Request: request{Stage: "s"}, Files: bad}
		for range 2 { // in force, and then lifted with no version since
			_, err := landStage(t, client, at)
			wantError(t, err, fail.ErrTakenDown)
			_, err = again.Send(t.Context(), client)
			wantError(t, err, fail.ErrTakenDown)
			check(t, c.Admin.Lift(t.Context(), order))
		}
		c.Publish(nil, "bad")
		outcome, err := landStage(t, client, stageFiles(t, client, "s", bad))
		check(t, err)
		wantFiles(t, follower(c), outcome.Version, bad)
	})
}

func TestARevocationOrADropOvertakesALanding(t *testing.T) {
	for name, kind := range map[string]error{"revoke": control.ErrDenied, "drop": fail.ErrConflict} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				client := c.Client(c.AdminKey)
				at := stageFiles(t, c.Client(c.Grant(credential.Publisher, "leaked")), "s", files{"f": "backdoor"})
				landing, changes := startPublishOn(t, client, request{FromStage: at}, files{"index": "index"})
				landing.send(changes[0])
				if name == "revoke" {
					check(t, c.Admin.Revoke(t.Context(), "leaked"))
				} else {
					testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: 1}))
				}
				wantError(t, landing.finish(), kind)
			})
		})
	}
}

func TestAChangeThatTwoKeysStagedOutlastsTheRevocationOfOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stageFiles(t, c.Client(c.Grant(credential.Publisher, "leaked")), "s", files{"both": "package", "only": "backdoor"})
		at := stageFiles(t, client, "s", files{"both": "package"})
		check(t, c.Admin.Revoke(t.Context(), "leaked"))
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: at.Revision, OnlyRevoked: true}))
		outcome, err := landStage(t, client, control.StageRevision{Name: "s"})
		check(t, err)
		wantFiles(t, c.Leader(), outcome.Version, files{"both": "package", "only": ""})
	})
}

func TestStagingWhatAPathOnceHeldIsNotTakenForNoChange(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, all := c.Client(c.AdminKey), control.StageRevision{Name: "s"}
		for _, step := range [][2]string{{"first", "staged"}, {"fix", "first"}} {
			c.Publish(files{"f": step[0]})
			testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"f": step[1]}}.Send(t.Context(), client))
		}
		_, err := landStage(t, client, all)
		wantError(t, err, fail.ErrConflict)
		outcome := testrepo.Must(change{Request: request{FromStage: all, Overwrite: true}}.Send(t.Context(), client))
		wantFiles(t, c.Leader(), outcome.Version, files{"f": "first"})
	})
}

func TestALateCopyOfACallSparesTheNextStageOfThatName(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		first := stageFiles(t, client, "s", files{"a": "a"})
		testrepo.Must(landStage(t, client, first))
		stageFiles(t, client, "s", files{"b": "b"})

		_, err := control.SpreadStage.Do(t.Context(), client, first)
		wantError(t, err, fail.ErrNotFound)
		wantError(t, errorOf(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: first.Revision})), fail.ErrConflict)
		if stage, err := client.FindStage(t.Context(), "s"); err != nil || stage.Spreading || stage.Revision != 2 {
			t.Errorf("the stage is %+v: %v", stage, err)
		}
	})
}

func TestADropThatALandingHasOvertakenFails(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		drop := func(from, through uint64) error {
			return errorOf(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", From: from, Through: through}))
		}
		for _, at := range []control.StageRevision{stageFiles(t, client, "s", files{"a": "a"}), stageFiles(t, client, "s", files{"b": "b"})} {
			testrepo.Must(landStage(t, client, at))
			wantError(t, drop(1, 2), fail.ErrConflict)
		}
		stageFiles(t, client, "s", files{"c": "c"})
		check(t, drop(3, 3))
		next := stageFiles(t, client, "s", files{"d": "d"})
		check(t, drop(3, 3)) // a late copy
		testrepo.Must(landStage(t, client, next))
		check(t, drop(3, 3))
	})
}

// randomChange names one path of a few, which may be a folder, a file or a symlink in turn.
func randomChange(random *rand.Rand) []manifest.Change {
	path := []string{"a", "a/a", "a/a/a", "a/b", "a-b", "b", "b/a"}[random.IntN(7)]
	empty := manifest.Entry{Kind: manifest.File, Sum: object.Sum(nil), Exec: random.IntN(2) == 0}
	kinds := []manifest.Entry{{}, {Kind: manifest.Dir}, {Kind: manifest.Symlink, Target: fmt.Sprint(random.IntN(2))}, empty, empty}
	return []manifest.Change{{Path: path, New: kinds[random.IntN(len(kinds))]}}
}

func TestLandingAStageIsLikePublishingItsRevisionsInTurn(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, random := c.Client(c.AdminKey), rand.New(rand.NewPCG(1, 2))
		send := func(r request, dir string, changes []manifest.Change) (control.Outcome, error) {
			r.ID, r.AllowMassDelete = begin(t, client), true
			var placed []manifest.Change
			for _, change := range changes {
				placed = append(placed, manifest.Change{Path: path.Join(dir, change.Path), New: change.New})
			}
			return client.Publish(t.Context(), r, testcluster.Sequence(placed))
		}
		listing := func(dir string) (text string) {
			testrepo.Must(send(request{DryRun: true, Overwrite: true, Effects: func(_ control.Outcome, deleted iter.Seq2[manifest.Change, error]) error {
				for c, err := range deleted {
					check(t, err)
					text += fmt.Sprintln(strings.TrimPrefix(c.Path, dir), c.Old.Kind, c.Old.Exec, c.Old.Target)
				}
				return nil
			}}, dir, []manifest.Change{{}}))
			return text
		}

		c.Publish(files{"direct/z": "z", "staged/z": "z"})
		want := map[uint64]string{} // by revision
		var landed uint64
		for range 400 {
			changes, overwrite := randomChange(random), random.IntN(4) > 0
			_, direct := send(request{Overwrite: overwrite}, "direct", changes)
			staging := request{Overwrite: overwrite, Stage: "s"}
			if overwrite { // or a deletion might only take a path out of the stage
				staging.Base = testrepo.Must(client.Begin(t.Context())).Version
			}
			outcome, err := send(staging, "staged", changes)
			if (err == nil) != (direct == nil) {
				t.Fatalf("staging %v gave %v, and publishing %v", changes, err, direct)
			}
			if !outcome.Made {
				continue
			}
			want[outcome.Staged.Revision] = listing("direct")
			if random.IntN(4) == 0 {
				landed += 1 + random.Uint64N(outcome.Staged.Revision-landed)
				testrepo.Must(landStage(t, client, control.StageRevision{Name: "s", Revision: landed}))
				if got := listing("staged"); got != want[landed] {
					t.Fatalf("revision %d landed as\n%s\nand not as\n%s", landed, got, want[landed])
				}
			}
		}
	})
}

func TestSpreadingAStageDisclosesNothingThatWasDroppedFromIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, narrow := c.Client(c.AdminKey), c.Client(c.Grant(credential.Publisher, "narrow", "mine"))
		c.Publish(files{"first": "version"})
		stageFiles(t, c.Client(c.Grant(credential.Publisher, "gone")), "s", files{"other/f": "secret"})
		at := stageFiles(t, narrow, "s", files{"mine/f": "mine"})
		check(t, c.Admin.Revoke(t.Context(), "gone"))
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: at.Revision, OnlyRevoked: true}))
		at = testrepo.Must(client.FindStage(t.Context(), "s")).StageRevision

		testrepo.Must(control.SpreadStage.Do(t.Context(), narrow, at))
		for _, n := range c.Nodes {
			awaitStatus(t, n.URL+"/objects/"+objectsOf(t, "mine")[0].String(), http.StatusOK)
			wantPrivate(t, n, objectsOf(t, "secret")...)
		}
		wantFiles(t, follower(c), testrepo.Must(landStage(t, narrow, at)).Version, files{"mine/f": "mine", "other/f": ""})
	})
}

func TestStagingAFileAgainAddsNothingToTheSize(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stageFiles(t, client, "s", files{"f": "12345"})
		stageFiles(t, client, "s", files{"f": "12345", "g": "67"})
		if size := testrepo.Must(client.FindStage(t.Context(), "s")).Size; size != 7 {
			t.Errorf("the stage has %d bytes", size)
		}
	})
}

func TestAStagesSizeIsCountedAgainAfterADrop(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stageFiles(t, c.Client(c.Grant(credential.Publisher, "leaked")), "s", files{"f": "12345", "bad": "backdoor"})
		at := stageFiles(t, client, "s", files{"f": "12345", "g": "67"})
		check(t, c.Admin.Revoke(t.Context(), "leaked"))
		testrepo.Must(control.DropStage.Do(t.Context(), client, control.StageDrop{Name: "s", Through: at.Revision, OnlyRevoked: true}))
		if size := testrepo.Must(client.FindStage(t.Context(), "s")).Size; size != 7 {
			t.Errorf("the stage has %d bytes", size)
		}
	})
}

func TestTheRecordNamesTheKeyThatStagedAFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stageFiles(t, c.Client(c.Grant(credential.Publisher, "leaked")), "s", files{"pool/xz": "backdoor"})
		testrepo.Must(landStage(t, client, stageFiles(t, c.Client(c.Grant(credential.Publisher, "good")), "s", files{"pool/zlib": "zlib"})))
		acts := testrepo.Must(control.SearchRecord.Do(t.Context(), client, control.RecordQuery{Path: "pool/xz"})).Acts
		if len(acts) != 2 || acts[1].By != "leaked" || acts[1].PathCount != 1 {
			t.Errorf("the record has %+v", acts)
		}
	})
}

func TestASuspendedKeysChangesDoNotLand(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		stageFiles(t, c.Client(c.Grant(credential.Publisher, "doubtful")), "s", files{"f": "package"})
		c.Nodes[0].Stop()
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		c.Nodes[0].Start()

		client, all := c.Client(c.AdminKey), control.StageRevision{Name: "s"}
		resumeStage(t, client, "s")
		_, err := landStage(t, client, all)
		wantError(t, err, control.ErrDenied)
		testrepo.Must(c.Admin.Resume(t.Context(), []string{"doubtful"}))
		wantFiles(t, c.Nodes[0], testrepo.Must(landStage(t, client, all)).Version, files{"f": "package"})
	})
}

func TestADamagedStagedFileLandsOnlyOnceItIsStagedAgain(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, big := c.Client(c.AdminKey), noise(1, 900_000)
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", files{"big": big})
		rot(t, c.Nodes[0], big[:64])
		wantError(t, client.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, big), func(object.Object) error { return nil }), nil)

		if _, err := landStage(t, client, at); err == nil || !strings.Contains(err.Error(), `"big" is damaged`) {
			t.Fatalf("landing gave %v", err)
		}
		outcome := testrepo.Must(landStage(t, client, stageFiles(t, client, "s", files{"big": big})))
		wantFiles(t, c.Nodes[0], outcome.Version, files{"big": big})
	})
}
