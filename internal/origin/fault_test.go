package origin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func follower(c *testcluster.Cluster) *testcluster.Node {
	if c.Leader() == c.Nodes[0] {
		return c.Nodes[1]
	}
	return c.Nodes[0]
}

// backUp takes a snapshot of a node's disk, and returns a function that puts it back.
func backUp(t *testing.T, n *testcluster.Node) (restore func()) {
	saved := t.TempDir()
	n.Stop()
	check(t, os.CopyFS(saved, os.DirFS(n.Dir)))
	n.Start()
	return func() {
		n.Wipe()
		check(t, os.CopyFS(n.Dir, os.DirFS(saved)))
		n.PassAsSnapshot()
	}
}

func TestAnOldOrEmptyDiskHealsAndAnswersNothingBefore(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		history := []files{{"f": noise(1, 600_000)}, {"f": "two"}, {"f": noise(3, 600_000)}}
		c.Publish(history[0])
		patient := c.Leader()
		restore := backUp(t, patient)
		c.Publish(history[1])
		patient.AwaitVersion(c.Publish(history[2])) // or the copy would be no older than its disk

		for _, spoil := range []func(){restore, patient.Wipe} {
			for _, n := range c.Nodes {
				n.Stop()
			}
			spoil()
			patient.Start()
			testcluster.Eventually(t, func() error {
				status, err := patient.Reader().Status(t.Context())
				if err == nil && len(status.Problems) == 0 {
					err = errors.New("the node doesn't say what it waits for")
				}
				return err
			})
			for _, path := range []string{"/latest", "/v/1/f", "/healthz"} {
				if status, body := get(patient.URL + path); status != http.StatusServiceUnavailable {
					t.Fatalf("unproven, %s gave %d %.80q", path, status, body)
				}
			}
			for _, n := range c.Nodes {
				if n != patient {
					n.Start()
				}
			}
			patient.AwaitVersion(3)
			for i, want := range history {
				wantFiles(t, patient, uint64(i+1), want)
			}
		}
	})
}

func TestAPublishWaitsForTheLeadersRepairs(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		deep := strings.Repeat("d/", 30)
		want := files{deep + "f": "one"}
		version := c.Publish(want)
		patient, helper, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		helper.AwaitVersion(version)
		helper.Stop()
		c.Grant(credential.Mirror, "m") // the helper lacks this entry, so the patient must lead
		patient.Stop()
		absent.Stop()
		for _, part := range []string{"index", "packs"} {
			check(t, os.RemoveAll(filepath.Join(patient.Dir, store.DirName, part)))
		}
		patient.Start()
		helper.Start()
		want[deep+"g"] = "two"
		wantFiles(t, helper, c.Publish(files{deep + "g": "two"}), want)
	})
}

func TestAnUploadThatRotsIsAskedForAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, content := c.Client(c.AdminKey), noise(1, 1000)
		rotting := change{Request: request{ID: begin(t, client)}, Files: files{"f": content}}
		records, changes, err := rotting.Build()
		check(t, errors.Join(err, client.Upload(t.Context(), rotting.ID, records)))
		packs, _ := filepath.Glob(filepath.Join(c.Leader().Dir, store.DirName, "packs", "*"))
		for _, pack := range packs {
			data, err := os.ReadFile(pack)
			check(t, errors.Join(err, os.WriteFile(pack, bytes.Replace(data, []byte(content), []byte(noise(2, 1000)), 1), 0o644)))
		}
		_, err = client.Publish(t.Context(), rotting.Request, testcluster.Sequence(changes))
		if wantError(t, err, control.ErrIncomplete); !strings.Contains(err.Error(), "damaged") {
			t.Errorf("the refusal came only from the next leader: %v", err)
		}
		outcome, err := rotting.Send(t.Context(), client)
		if check(t, err); outcome.Version != 1 {
			t.Fatalf("%+v", outcome)
		}
		wantFiles(t, follower(c), 1, rotting.Files)
	})
}

func TestAFetchForADeposedLeaderIsGivenUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		deposed := c.Leader()
		deposed.Stop()
		silent := testcluster.Network.ListenAt(config.ControlAddr(deposed.Address))
		defer silent.Close()
		c.Publish(files{"f": "two"})
		settings, err := origin.LoadConfig(deposed.ConfigFile)
		check(t, err)
		order := map[string]any{"tree": object.Sum([]byte("a tree")), "from": []uint64{settings.ID}}
		_, err = control.Call[any, control.None]("/v1/peer/fetch").Do(t.Context(), nodeClient(t, c, deposed), order)
		if err == nil || !strings.Contains(err.Error(), context.Canceled.Error()) {
			t.Errorf("the order ended with %v", err)
		}
	})
}

func awaitStatus(t *testing.T, url string, want int) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if status, body := get(url); status != want {
			return fmt.Errorf("%s: %d %.80q", url, status, body)
		}
		return nil
	})
}

func TestALaggardCatchesUpAfterWhatItMissedIsCollected(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Second}, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		laggard := follower(c)
		laggard.Stop()
		c.Publish(files{"f": "two"})
		superseded := time.Now()
		c.Publish(files{"f": "three"})
		for _, n := range c.Nodes {
			if n != laggard {
				awaitStatus(t, n.URL+"/v/2/f", http.StatusGone)
				if kept := time.Since(superseded); kept < time.Second {
					t.Errorf("version 2 was kept for %v", kept)
				}
				awaitStored(t, c, n, object.Sum([]byte("two")), http.StatusNotFound)
			}
		}
		laggard.Start()
		wantFiles(t, laggard, 3, files{"f": "three"})
		awaitStatus(t, laggard.URL+"/v/1/f", http.StatusGone)
		awaitStatus(t, laggard.URL+"/v/2/f", http.StatusGone)
		_, err := change{Request: request{Base: 2}, Files: files{"g": "g"}}.Send(t.Context(), c.Client(c.AdminKey))
		wantError(t, err, fail.ErrExpired)
	})
}

func TestReadsOnAFollowerHoldAVersion(t *testing.T) {
	t.Parallel()
	const retention = 3 * time.Second
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: retention}, func(t *testing.T, c *cluster) {
		reader := follower(c)
		c.Publish(files{"f": "one"})
		superseded := time.Now()
		c.Publish(files{"f": "two"})
		awaitStatus(t, reader.URL+"/v/1/f", http.StatusGone) // which reads it all the while
		if kept := time.Since(superseded); kept < retention*3/2 {
			t.Errorf("a version that was being read was kept for only %v", kept)
		}
	})
}

func TestMembersCanAllBeReplaced(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		want := files{"f": noise(1, 600_000)}
		c.Publish(want)
		founder := c.Nodes[0]
		for range 2 {
			wantFiles(t, c.AddMember(), 1, want)
		}
		wantError(t, c.Admin.AddMember(t.Context(), founder.Address, filepath.Join(c.Dir, "again.toml")), fail.ErrUsage)
		callAsPeer := func() error {
			_, err := control.Call[[]uint64, control.None]("/v1/peer/relay").Do(t.Context(), nodeClient(t, c, founder), nil)
			return err
		}
		testcluster.Eventually(t, callAsPeer)
		check(t, c.Admin.RemoveMember(t.Context(), founder.Address))
		founder.Stop()
		want["g"] = "g"
		c.Publish(want)
		if err := callAsPeer(); err == nil || !strings.Contains(err.Error(), "403") {
			t.Errorf("a removed member's call gave %v", err)
		}

		// The rewritten config lets a newcomer heal without the founder.
		c.Nodes[1].Wipe()
		c.Nodes[1].Start()
		wantFiles(t, c.Nodes[1], 2, want)
		if repo, err := config.LoadRepo(c.RepoFile); err != nil || !slices.Equal(slices.Sorted(slices.Values(repo.Origins)), slices.Sorted(slices.Values(c.Repo.Origins[1:]))) {
			t.Errorf("repo.toml lists %v: %v", repo.Origins, err)
		}

		// Nobody with the new repo.toml takes the founder for an origin node.
		founder.Start()
		repo, err := config.LoadRepo(c.RepoFile)
		check(t, err)
		repo.Origins = []string{founder.Address}
		misled, err := control.Open(repo, c.AdminKey, time.Second)
		check(t, err)
		testcluster.Eventually(t, func() error {
			if _, err := misled.Begin(t.Context()); !strings.Contains(fmt.Sprint(err), "which has been removed") {
				return fmt.Errorf("a call to the founder gave %w", err)
			}
			return nil
		})
	})
}

func TestARemovalWhoseReplyWasLostIsFinishedByTheNextRun(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, removed, client := t.Context(), follower(c), c.Client(c.AdminKey)
		settings, err := origin.LoadConfig(removed.ConfigFile)
		check(t, err)
		for range 2 { // as the client repeats a call
			_, err = control.RemoveMember.Do(ctx, client, control.Member{ID: settings.ID, Address: removed.Address})
			check(t, err)
		}
		check(t, c.Admin.RemoveMember(ctx, removed.Address))

		repo, err := config.LoadRepo(c.RepoFile)
		check(t, err)
		if survivor, err := origin.LoadConfig(c.Leader().ConfigFile); err != nil || len(repo.Origins) != 2 || survivor.Repo.Authority != repo.Authority {
			t.Errorf("repo.toml lists %v, and a node's config %v: %v", repo.Origins, survivor.Members, err)
		}
		repo.Origins = []string{removed.Address}
		misled, err := control.Open(repo, c.AdminKey, time.Second)
		check(t, err)
		if _, err := misled.Begin(ctx); !strings.Contains(fmt.Sprint(err), "which has been removed") {
			t.Errorf("a call to the removed node gave %v", err)
		}
		wantError(t, c.Admin.RemoveMember(ctx, removed.Address), fail.ErrNotFound)
	})
}

func TestAnAdditionWhoseReplyWasLostReachesTheFilesAtTheNextRun(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		added := control.Member{ID: 7, Address: testcluster.Network.NewAddress()}
		_, err := control.AddMember.Do(t.Context(), c.Client(c.AdminKey), added)
		check(t, err)
		wantError(t, c.Admin.AddMember(t.Context(), added.Address, filepath.Join(c.Dir, "again.toml")), fail.ErrUsage)
		if repo, err := config.LoadRepo(c.RepoFile); err != nil || !slices.Contains(repo.Origins, added.Address) {
			t.Errorf("repo.toml lists %v: %v", repo.Origins, err)
		}
	})
}

// openHead verifies a node's head, heartbeat and mirror list as a client that
// has only repo.toml would.
func openHead(t *testing.T, c *testcluster.Cluster, n *testcluster.Node, keySeq uint64) (root trust.SignedRoot) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		chain, err := c.Repo.Chain()
		check(t, err)
		for chain.Seq() < keySeq {
			list, err := n.Reader().KeyList(t.Context(), chain.Seq()+1)
			if err != nil {
				return err
			}
			chain, err = chain.Extend(list)
			check(t, err)
		}
		head, headErr := n.Reader().Head(t.Context(), true)
		list, listErr := n.Reader().Mirrors(t.Context())
		_, beatErr := chain.OpenHeartbeat(head.Heartbeat)
		_, mirrorsErr := chain.OpenMirrors(list)
		root, err = chain.OpenRoot(head.Root)
		return errors.Join(err, headErr, listErr, beatErr, mirrorsErr)
	})
	return root
}

func TestARotationThatCommittedSucceedsThoughItCannotBeAnnounced(t *testing.T) {
	onDisks(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		// A new mirror makes a list due. The log isn't on the failing disk, but the key lists are.
		report := fleet.Report{URL: "http://" + testcluster.Network.NewAddress(), Version: c.Publish(files{"f": "one"})}
		_, err := c.Client(c.Grant(credential.Mirror, "m")).CheckIn(t.Context(), report)
		check(t, err)
		diskOf(node).onWrite(func() error { return syscall.EIO })
		defer diskOf(node).mend()
		list, err := c.Admin.Rotate(t.Context(), c.RootKey)
		if err != nil || list.Seq != 2 {
			t.Fatalf("got key list %d, %v", list.Seq, err)
		}
		if _, err := node.Reader().KeyList(t.Context(), 2); err == nil {
			t.Fatal("the failing disk didn't hold up the announcement")
		}
		diskOf(node).mend()
		openHead(t, c, node, 2)
	})
}

func TestRotateTwiceWhileANodeSleeps(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		sleeper := follower(c)
		sleeper.Stop()
		_, err := c.Admin.Rotate(t.Context(), c.AdminKey)
		wantError(t, err, nil)
		for i := range uint64(2) {
			c.Publish(files{"f": fmt.Sprint(i)})
			list, err := c.Admin.Rotate(t.Context(), c.RootKey)
			if err != nil || list.Current().First != i+2 {
				t.Fatal(list, err)
			}
		}
		c.Publish(files{"f": "last"})
		sleeper.Start()
		for _, n := range c.Nodes {
			if root := openHead(t, c, n, 3); root.Version != 3 {
				t.Errorf("%s has version %d", n.Address, root.Version)
			}
		}
	})
}

func TestRecoverFromAnOldDisk(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, survivor := t.Context(), c.Nodes[0]
		c.Publish(files{"kept": "k"})
		survivor.AwaitVersion(1)
		restore := backUp(t, survivor)
		_, err := c.Admin.Rotate(ctx, c.RootKey) // the disk misses this too
		check(t, err)
		c.Publish(files{"lost": "l"})
		restore()
		recovery := recoveryOf(c, survivor)
		c.Publish(nil)
		_, err = recovery.Run(ctx)
		wantError(t, err, fail.ErrUsage) // the other two are still a quorum

		c.Nodes[1].Wipe()
		c.Nodes[2].Wipe()
		recovery = recoveryOf(c, survivor)
		for epoch := range uint64(2) { // the same disk again gets new numbers again
			restore()
			recovered, err := recovery.Run(ctx)
			if err != nil || recovered.From != 1 || recovered.Version != (epoch+1)*trust.EpochSize+1 {
				t.Fatalf("%+v, %v", recovered, err)
			}
		}
		survivor.Start()
		head := c.Publish(files{"new": "n"})
		newcomer := c.AddMember()
		wantFiles(t, newcomer, head, files{"kept": "k", "lost": "", "new": "n"})
		wantFiles(t, newcomer, 1, files{"kept": "k"})
		if root := openHead(t, c, newcomer, 4); root.Version != 2*trust.EpochSize+2 {
			t.Errorf("the head is %d", root.Version)
		}
	})
}

func TestAnOriginThatLostAVersionStops(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		mirror := c.Client(c.Grant(credential.Mirror, "m"))
		lost, err := change{Files: files{"g": "two"}}.Send(ctx, c.Client(c.AdminKey))
		check(t, err)

		for _, show := range []func(*change){
			func(next *change) { next.Seen = lost.Root },
			func(*change) {
				_, err := mirror.CheckIn(ctx, fleet.Report{Version: 2, Root: lost.Root})
				wantError(t, err, control.ErrDenied) // its grant was lost too
			},
		} {
			restore()
			node.Reboot() // or it could tell by itself
			node.Start()
			next := change{Files: files{"h": "other"}}
			show(&next)
			if _, err := next.Send(ctx, c.Client(c.AdminKey)); err == nil || !strings.Contains(err.Error(), "recover") {
				t.Fatalf("publishing gave %v", err)
			}
			wantFiles(t, node, 1, files{"f": "one"})
		}
	})
}

func TestAnOriginThatLostARotationReusesNoNumberForThoseWhoSawIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		_, err := c.Admin.Rotate(ctx, c.RootKey)
		check(t, err)
		lost, err := change{Files: files{"g": "two"}}.Send(ctx, c.Client(c.AdminKey))
		check(t, err)
		restore()
		node.Reboot() // or it could tell by itself
		node.Start()
		outcome, err := change{Request: request{Seen: lost.Root}, Files: files{"h": "other"}}.Send(ctx, c.Client(c.AdminKey))
		if err == nil || !strings.Contains(err.Error(), "recover") {
			t.Fatalf("publishing gave version %d, %v", outcome.Version, err)
		}
	})
}
