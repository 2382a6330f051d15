package origin_test

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// rebuild returns enough files to be rehearsed, by their long names, and some more.
func rebuild(more files) files {
	all := maps.Clone(more)
	for i := range 400 {
		all[fmt.Sprintf("pool/%d/%s/%s%d", i%7, strings.Repeat("d", 250), strings.Repeat("f", 240), i)] = "rebuilt"
	}
	return all
}

func spreadRebuild(t *testing.T, c *cluster, more files) control.StageRevision {
	t.Helper()
	at := stageFiles(t, c.Client(c.AdminKey), "s", rebuild(more))
	testrepo.Must(control.SpreadStage.Do(t.Context(), c.Client(c.AdminKey), at))
	awaitPrepared(t, c, at)
	return at
}

// awaitPrepared returns the stage as mirrors are told of it.
func awaitPrepared(t *testing.T, c *cluster, at control.StageRevision) (prepared checkpoint.Stage) {
	t.Helper()
	chain := testrepo.Must(c.Repo.Chain())
	testcluster.Eventually(t, func() error {
		signed, err := c.Leader().Reader().Checkpoint(t.Context(), chain, nil)
		if err != nil {
			return err
		}
		stages := testrepo.Must(signed.Stages())
		if len(stages) != 1 || !stages[0].Prepared || stages[0].Revision != at.Revision {
			return fmt.Errorf("the stages are %+v", stages)
		}
		prepared = stages[0]
		return nil
	})
	return prepared
}

func modified(t *testing.T, c *cluster, version uint64, path string) time.Time {
	t.Helper()
	c.Leader().AwaitVersion(version)
	response, err := http.Head(fmt.Sprintf("%s/v/%d/%s", c.Leader().URL, version, path))
	check(t, err)
	defer response.Body.Close()
	return testrepo.Must(http.ParseTime(response.Header.Get("Last-Modified")))
}

func TestAStageThatIsPreparedAfterARestartLandsAtTheTrueTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, 6 * 24 * time.Hour} {
		t.Run(fmt.Sprint(wrongBy), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				c.Publish(files{"first": "version"})
				at := stageFiles(t, c.Client(c.AdminKey), "s", rebuild(files{"new": "file"}))
				time.Sleep(2 * time.Minute)
				restartWithClocks(c, wrongBy)
				testrepo.Must(control.SpreadStage.Do(t.Context(), c.Client(c.AdminKey), at))
				awaitPrepared(t, c, at)
				landed := testrepo.Must(landStage(t, c.Client(c.AdminKey), at))
				if off := time.Until(modified(t, c, landed.Version, "new")); off.Abs() > time.Minute {
					t.Errorf("its file's time is %v ahead", off)
				}
			})
		})
	}
}

func TestAPreparationOutlastsFixesAdditionsAndItsLeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		first := c.Publish(files{"pool/old": "1"})
		testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"pool/old": "2"}}.Send(t.Context(), client))
		spreadRebuild(t, c, files{})
		prepared := time.Now()
		time.Sleep(time.Minute)
		c.Publish(files{"pool/3/fix": "1"})
		old := c.Leader()
		old.Stop()
		c.Publish(files{"pool/3/fix": "2"})
		old.Start()
		at := stageFiles(t, client, "s", files{"pool/straggler": "late"})
		awaitPrepared(t, c, at)
		c.Publish(files{"other": "1"})

		landed := testrepo.Must(change{Request: request{FromStage: at}, Files: files{"index": "own"}}.Send(t.Context(), client))
		wantFiles(t, old, landed.Version, rebuild(files{"pool/old": "2", "pool/3/fix": "2", "other": "1", "index": "own", "pool/straggler": "late"}))
		if got := modified(t, c, landed.Version, "pool/old"); got.After(prepared.Add(2*time.Second)) || !got.After(modified(t, c, first, "pool/old")) {
			t.Errorf("a replaced file has the time %v, and was prepared at %v", got, prepared)
		}
		if got := modified(t, c, landed.Version, "index"); got.Before(prepared.Add(time.Minute)) || landed.Changed != 1 {
			t.Errorf("the landing's own file has the time %v, and it changed %d", got, landed.Changed)
		}
		for _, path := range []control.Path{"index", "pool/straggler"} {
			if acts := actsOf(t, c, control.RecordQuery{Path: path}); !strings.Contains(fmt.Sprint(acts), fmt.Sprintf("publish %d ", landed.Version)) {
				t.Errorf("the record has %q for %s", acts, path)
			}
		}
	})
}

func TestOnlyALandingsOwnFilesArePatched(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		edited := func(seed byte) string { return string(testindex.Touch([]byte(noise(seed, 400_000)), 50)) }
		client := c.Client(c.AdminKey)
		c.Publish(files{"staged": noise(1, 400_000), "own": noise(2, 400_000)})
		testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"staged": edited(1)}}.Send(t.Context(), client))
		at := spreadRebuild(t, c, files{})
		c.Publish(files{"fix": "1"})
		landed := testrepo.Must(change{Request: request{FromStage: at, Overwrite: true}, Files: files{"own": edited(2)}}.Send(t.Context(), client)).Version
		for _, node := range c.Nodes {
			reply := testrepo.Must(node.Reader().Patches(t.Context(), wire.PatchQuery{After: landed - 1, Through: landed, Wait: wire.MaxWait}))
			if len(reply.Notes) != 1 {
				t.Fatalf("%s has %d patches", node.URL, len(reply.Notes))
			}
			if patch := testrepo.Must(testrepo.Must(c.Repo.Chain()).OpenPatch(reply.Notes[0])); len(patch.Files) != 1 {
				t.Errorf("%s patches %d files", node.URL, len(patch.Files))
			}
		}
	})
}

func TestAPreparedFileIsNewerThanOneThatCameAndWent(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		at := spreadRebuild(t, c, files{"f": "staged"})
		time.Sleep(time.Minute)
		between := c.Publish(files{"f": "passing"})
		c.Publish(nil, "f")
		landed := testrepo.Must(landStage(t, c.Client(c.AdminKey), at))
		if was, is := modified(t, c, between, "f"), modified(t, c, landed.Version, "f"); !is.After(was) {
			t.Errorf("its time went from %v to %v", was, is)
		}
	})
}

func TestAPreparedTreeIsSpreadAgainAfterManyFixes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		at := spreadRebuild(t, c, files{})
		first := awaitPrepared(t, c, at)
		for fix := 1; fix <= 16; fix++ {
			c.Publish(files{fmt.Sprint("fix", fix): "1"})
			time.Sleep(time.Second)
			if now := awaitPrepared(t, c, at); (now.Content != first.Content) != (fix == 16) || now.Stamp != first.Stamp {
				t.Errorf("after %d fixes mirrors are given %+v, in place of %+v", fix, now, first)
			}
		}
	})
}

func TestMirrorsCanTellANewPreparationFromTheLast(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		at := spreadRebuild(t, c, files{"f": "staged"})
		held := fleet.StageProgress{Held: at.Revision, Stamp: awaitPrepared(t, c, at).Stamp}
		c.Publish(files{"fix": "1"})
		time.Sleep(11 * time.Minute) // for the same one to be spread on the new head
		if !held.Holds(awaitPrepared(t, c, at)) {
			t.Error("a fix elsewhere has left a mirror behind")
		}
		c.Publish(files{"f": "passing"})
		c.Publish(nil, "f")
		time.Sleep(11 * time.Minute)
		if held.Holds(awaitPrepared(t, c, at)) {
			t.Error("a mirror with the old nodes counts as ready")
		}
	})
}

func TestAPreparedStageIsRefusedAsAnyOtherIs(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *cluster)
		prefixes  []string
		want      error
	}{
		"conflict":   {meanwhile: func(_ *testing.T, c *cluster) { c.Publish(files{"f": "other"}) }, want: fail.ErrConflict},
		"narrow key": {meanwhile: func(*testing.T, *cluster) {}, prefixes: []string{"pool"}, want: control.ErrDenied},
		"take-out": {want: fail.ErrConflict, meanwhile: func(t *testing.T, c *cluster) {
			out := request{Stage: "s", Overwrite: true, Intent: &control.Intent{TakesOut: true}}
			testrepo.Must(change{Request: out, Delete: []string{"f"}}.Send(t.Context(), c.Client(c.AdminKey)))
		}},
		"revert": {want: fail.ErrConflict, meanwhile: func(t *testing.T, c *cluster) {
			testrepo.Must(change{Request: request{Revert: c.Publish(files{"f": "other"})}}.Send(t.Context(), c.Client(c.AdminKey)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, cl *cluster) {
				cl.Publish(files{"first": "version"})
				lander := cl.Client(cl.Grant(credential.Publisher, "lander", c.prefixes...))
				at := spreadRebuild(t, cl, files{"f": "staged"})
				c.meanwhile(t, cl)
				_, err := landStage(t, lander, at)
				wantError(t, err, c.want)
			})
		})
	}
}

func TestALargeStageWinsAConflictOnlyWithOverwrite(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		at := spreadRebuild(t, c, files{"f": "staged"})
		time.Sleep(time.Minute)
		fix := c.Publish(files{"f": "fix"})
		testrepo.Must(change{Request: request{FromStage: at, Overwrite: true, DryRun: true}}.Send(t.Context(), client))
		_, err := landStage(t, client, at)
		wantError(t, err, fail.ErrConflict)
		landed := testrepo.Must(change{Request: request{FromStage: at, Overwrite: true}}.Send(t.Context(), client))
		wantFiles(t, c.Nodes[0], landed.Version, files{"f": "staged"})
		if was, is := modified(t, c, fix, "f"), modified(t, c, landed.Version, "f"); !is.After(was) {
			t.Errorf("its time went from %v to %v", was, is)
		}
	})
}

func TestMirrorsAreGivenEachFileOfAPreparedStageOnce(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "1"})
		content := awaitPrepared(t, c, spreadRebuild(t, c, files{})).Content
		_, body := get(c.Nodes[0].URL + "/objects/" + content.String())
		node := testrepo.Must(manifest.Decode([]byte(body)))
		if len(node.Entries) != 1 || node.Entries[0].Size != 1+400*uint64(len("rebuilt")) {
			t.Errorf("the content has %+v", node.Entries)
		}
	})
}

func TestATakedownReachesAPreparedTreeThatIsNewerThanTheHead(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, bad := c.Client(c.AdminKey), noise(7, 900_000)
		c.Publish(files{"first": "version"})
		time.Sleep(time.Minute)
		at := spreadRebuild(t, c, files{"bad": bad})
		time.Sleep(uploadsLinger)
		order := testrepo.Must(control.TakeDown.Do(t.Context(), client, control.Takedown{Path: "bad", Stage: at, Reason: "bad"}))
		if since := time.Since(time.Unix(order.Stamp, 0)); since > time.Minute {
			t.Errorf("the order covers only entries that are %v old", since)
		}
		wantErased(t, c, bad[:64])
		_, err := landStage(t, client, at)
		wantError(t, err, fail.ErrTakenDown)
		check(t, c.Admin.Lift(t.Context(), order.ID))
		wantFiles(t, follower(c), c.Publish(files{"again": bad}), files{"again": bad})
	})
}

func TestARehearsalDisclosesNothingOfAnEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", rebuild(files{"f": "secret"}))
		testrepo.Must(change{Request: request{FromStage: at, DryRun: true}}.Send(t.Context(), client))
		time.Sleep(time.Minute)
		wantPrivate(t, c.Nodes[0], object.Sum([]byte("secret")))
		asked := time.Now().Truncate(time.Second)
		if got := modified(t, c, testrepo.Must(landStage(t, client, at)).Version, "f"); got.Before(asked) {
			t.Errorf("its time, %v, tells when it was staged", got)
		}
	})
}

func TestALandingSkipsOnlyWhatWasReadLatelyAndMirrorsHold(t *testing.T) {
	for name, c := range map[string]struct{ mirrorHolds, rotsInStraggler, replacedLater, skips bool }{
		"held":                {mirrorHolds: true, skips: true},
		"not held":            {},
		"an earlier revision": {mirrorHolds: true, replacedLater: true},
		"a later build":       {mirrorHolds: true, rotsInStraggler: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, cl *cluster) {
				client, big, node := cl.Client(cl.AdminKey), noise(1, 900_000), cl.Nodes[0]
				version := cl.Publish(files{"first": "version"})
				mirror := newStandIn(t, cl, "m", node, honestly)
				at := spreadRebuild(t, cl, files{"big": big})
				report := fleet.Report{URL: mirror.url, Version: version}
				if c.mirrorHolds {
					report.Stages = map[string]fleet.StageProgress{"s": {Held: at.Revision}}
				}
				if c.replacedLater {
					later := testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{"big": "small"}}.Send(t.Context(), client))
					report.Stages["s"] = fleet.StageProgress{Held: later.Staged.Revision}
				}
				if c.rotsInStraggler {
					big = noise(2, 900_000)
					at = stageFiles(t, client, "s", files{"later": big})
				}
				for range 10 { // until it is listed, and all has been read
					testrepo.Must(mirror.client.CheckIn(t.Context(), report))
					time.Sleep(time.Second)
				}
				rot(t, node, big[:64])
				if _, err := (change{Request: request{FromStage: at, DryRun: true}}).Send(t.Context(), client); (err == nil) != c.skips {
					t.Errorf("the landing gave %v", err)
				}
			})
		})
	}
}

func TestBuildersGoOnAddingToAPreparedStage(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Sound: true}, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		spreadRebuild(t, c, files{})
		for _, n := range c.Nodes {
			n.Delay(10 * time.Millisecond)
		}
		client, added := c.Client(c.AdminKey), files{}
		var builders sync.WaitGroup
		for builder := range 12 {
			paths := []string{fmt.Sprint("a", builder), fmt.Sprint("b", builder), fmt.Sprint("c", builder)}
			for _, path := range paths {
				added[path] = path
			}
			builders.Go(func() {
				for _, path := range paths {
					began := time.Now()
					if _, err := (change{Request: request{Stage: "s"}, Files: files{path: path}}).Send(t.Context(), client); err != nil || time.Since(began) > time.Second {
						t.Errorf("adding %s took %v, and gave %v", path, time.Since(began), err)
					}
				}
			})
		}
		builders.Wait()
		wantFiles(t, c.Leader(), testrepo.Must(landStage(t, client, control.StageRevision{Name: "s"})).Version, added)
	})
}
