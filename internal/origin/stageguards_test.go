package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// uploadsLinger outlasts the lease of a batch that reached a follower after its entry, which a takedown would wait for.
const uploadsLinger = 40 * time.Second

func TestBytesThatAreStagedAgainDoNotShowAtTheirOldPath(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 900_000} {
		testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, c *cluster) {
			client, bad := c.Client(c.AdminKey), noise(7, size)
			c.Publish(files{"bad": bad, "other": "file"})
			time.Sleep(uploadsLinger)
			order := takeDownBad(t, c)
			wantErased(t, c, bad[:64])
			check(t, c.Admin.Lift(t.Context(), order))
			head := c.Publish(nil, "bad")

			at := stageFiles(t, client, "s", files{"again": bad})
			time.Sleep(5 * time.Second)
			for _, n := range c.Nodes {
				if status, _ := get(n.URL + "/v/1/bad"); status != http.StatusUnavailableForLegalReasons {
					t.Errorf("a file of %d bytes gives %d under embargo", size, status)
				}
			}
			_, err := client.Publish(t.Context(), request{ID: begin(t, client), Revert: head}, nil)
			wantError(t, err, fail.ErrTakenDown)
			wantFiles(t, follower(c), testrepo.Must(landStage(t, client, at)).Version, files{"again": bad})
		})
	}
}

func TestAStagedFileThatHasRottedUnseenEverywhereDoesNotLand(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		testcluster.Simulate(t, testcluster.Options{Nodes: nodes}, func(t *testing.T, c *cluster) {
			client, big := c.Client(c.AdminKey), noise(1, 900_000)
			c.Publish(files{"first": "version"})
			at := stageFiles(t, client, "s", files{"big": big})
			testrepo.Must(change{Request: request{FromStage: at, DryRun: true}}.Send(t.Context(), client))
			time.Sleep(5 * time.Second)
			for _, n := range c.Nodes {
				rot(t, n, big[:64])
			}
			if _, err := landStage(t, client, at); err == nil || !strings.Contains(err.Error(), `"big" is damaged`) {
				t.Fatalf("landing on %d nodes gave %v", nodes, err)
			}
		})
	}
}

func TestALandingIsSoundOnAMajority(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, want := c.Client(c.AdminKey), files{"big": noise(1, 900_000)}
		c.Publish(files{"first": "version"})
		at := stageFiles(t, client, "s", want)
		time.Sleep(5 * time.Second)
		leader := c.Leader()
		followers := otherNodes(c, leader)
		for _, n := range followers {
			rot(t, n, want["big"][:64])
		}
		outcome := testrepo.Must(landStage(t, client, at))
		leader.Stop()
		for _, n := range followers {
			n.AwaitVersion(outcome.Version)
			for _, id := range objectsOf(t, want["big"]) {
				awaitStatus(t, n.URL+"/objects/"+id.String(), http.StatusOK)
			}
		}
	})
}

func TestAHashIsNotEnoughToPublishWhatIsUnderEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		narrow := c.Client(c.Grant(credential.Publisher, "narrow", "mine"))
		c.Publish(files{"public": noise(3, 900_000)})
		own := files{}
		for i := range 20 {
			own[fmt.Sprint("mine/", i)] = fmt.Sprint("package ", i)
		}
		stageFiles(t, c.Client(c.AdminKey), "s", own)
		byHash := func(r request, content files) (missing int, _ error) {
			r.ID = begin(t, narrow)
			records, changes, err := change{Files: content}.Build()
			check(t, err)
			var ids []object.ID
			for _, record := range records {
				ids = append(ids, record.ID)
			}
			lacking := testrepo.Must(narrow.Missing(t.Context(), r.ID, ids))
			_, err = narrow.Publish(t.Context(), r, testcluster.Sequence(changes))
			return len(lacking), err
		}

		for i, secret := range []string{"secret", noise(1, 900_000)} {
			stageFiles(t, c.Client(c.AdminKey), "s", files{fmt.Sprint("other/", i): secret})
			for _, r := range []request{{}, {Stage: "t"}} {
				missing, err := byHash(r, files{"mine/leak": secret})
				wantError(t, err, control.ErrIncomplete)
				if missing != len(objectsOf(t, secret)) {
					t.Errorf("the origin lacks only %d objects of secret %d", missing, i)
				}
			}
			wantPrivate(t, c.Nodes[0], objectsOf(t, secret)...)
		}
		// What is public, or staged within its grant, it need not send.
		own["mine/copy"] = noise(3, 900_000)
		if missing, err := byHash(request{Intent: &control.Intent{AllowStaged: []control.Path{"mine"}}}, own); missing != 0 || err != nil {
			t.Errorf("%d objects were missing: %v", missing, err)
		}
		outcome := testrepo.Must(change{Files: files{"mine/own": "secret"}}.Send(t.Context(), narrow))
		wantFiles(t, c.Nodes[0], outcome.Version, files{"mine/own": "secret"})
	})
}

func TestAPathThatAStageAndItsLandingChangeCountsOnce(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		at := stageFiles(t, client, "s", files{"index": "staged", "out": "again", "package": "p"})
		got := testrepo.Must(change{Request: request{FromStage: at, Overwrite: true}, Files: files{"index": "own"}, Delete: []string{"out"}}.Send(t.Context(), client))
		if got.Added != 2 || got.Changed != 0 || got.Deleted != 0 {
			t.Errorf("the landing gave %+v", got)
		}
	})
}

func TestAPatchCannotCopyWhatIsUnderEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		secret := noise(1, 900_000)
		stageFiles(t, c.Client(c.AdminKey), "s", files{"other/secret": secret})
		known := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
		defer known.Close()
		chunksOf := func(content string) []manifest.Chunk {
			file := testrepo.Must(manifest.BuildFile(strings.NewReader(content), known.Put))
			return testrepo.Must(delta.ChunksOf(t.Context(), known.Nodes(), file))
		}
		pair := delta.Pair{Old: chunksOf(secret), New: chunksOf("x" + secret)}
		var patch bytes.Buffer
		testrepo.Must(delta.Make(t.Context(), known, []delta.Pair{pair}, 1, &patch))
		var records []object.Record
		tree := testrepo.Must(delta.WriteTree(t.Context(), &patch, func(o object.Object) error {
			records = append(records, o.Clone().Record)
			return nil
		}))

		for i, key := range []string{c.Grant(credential.Publisher, "narrow", "mine"), c.AdminKey} {
			client := c.Client(key)
			id := begin(t, client)
			check(t, client.Upload(t.Context(), id, records))
			check(t, client.Rebuild(t.Context(), control.RebuildOrder{Request: id, Patch: tree}))
			if missing := testrepo.Must(client.Missing(t.Context(), id, []object.ID{pair.New[0].ID})); len(missing) != 1-i {
				t.Errorf("after the patch of key %d, %d chunks are missing", i, len(missing))
			}
		}
	})
}

func TestALargeStageDoesNotLandOverRot(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, big := c.Client(c.AdminKey), noise(1, 900_000)
		records, one, err := change{Files: files{"f": big}}.Build()
		check(t, err)
		var changes []manifest.Change
		for i := range 300 {
			changes = append(changes, manifest.Change{Path: fmt.Sprintf("%03d", i), New: one[0].New})
		}
		id := begin(t, client)
		check(t, client.Upload(t.Context(), id, records))
		testrepo.Must(client.Publish(t.Context(), request{ID: id, Stage: "s"}, testcluster.Sequence(changes)))
		landing := request{FromStage: control.StageRevision{Name: "s"}, DryRun: true}
		testrepo.Must(change{Request: landing}.Send(t.Context(), client)) // which reads it, and finds it sound
		rot(t, c.Nodes[0], big[:64])
		landing.DryRun = false
		if outcome, err := (change{Request: landing}).Send(t.Context(), client); err == nil {
			t.Errorf("it landed as version %d", outcome.Version)
		}
		if status := testrepo.Must(c.Nodes[0].Reader().Status(t.Context())); status.Damaged == 0 {
			t.Errorf("the node has found no damage: %+v", status)
		}
	})
}

func TestANewLeaderKnowsWhatAKeyWithPrefixesHasSent(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		narrow := c.Client(c.Grant(credential.Publisher, "narrow", "mine"))
		id, big := begin(t, narrow), noise(1, 5_000_000)
		records, _, err := change{Files: files{"mine/big": big}}.Build()
		check(t, errors.Join(err, narrow.Upload(t.Context(), id, records)))
		time.Sleep(2 * time.Second)
		c.Leader().Stop()
		if missing := testrepo.Must(narrow.Missing(t.Context(), id, objectsOf(t, big))); len(missing) > len(records)/2 {
			t.Errorf("%d of %d objects must be sent again", len(missing), len(records))
		}
	})
}

func TestAnAddOnlyKeySettlesNoConflictWithAPublishedFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		builder := c.Client(c.GrantWith(credential.Publisher, "builder", admin.Limits{AddOnly: true}))
		job := change{Request: request{Stage: "s", Base: c.Publish(files{"first": "version"})}, Files: files{"pkg": "the builder's"}}
		testrepo.Must(job.Send(t.Context(), builder))
		job.Base = c.Publish(files{"pkg": "the maintainer's"})
		_, err := landStage(t, c.Client(c.AdminKey), *testrepo.Must(job.Send(t.Context(), builder)).Staged)
		wantError(t, err, fail.ErrConflict)
	})
}
