package origin_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func wantRefusal(t *testing.T, err error, advice string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), advice) {
		t.Fatalf("got %v, want a refusal that says %q", err, advice)
	}
}

// flipInPacks damages a stopped node's copy of some incompressible content.
func flipInPacks(t *testing.T, n *testcluster.Node, content string) {
	t.Helper()
	packs, err := filepath.Glob(filepath.Join(n.Dir, store.DirName, "packs", "*.pack"))
	check(t, err)
	for _, name := range packs {
		pack, err := os.ReadFile(name)
		check(t, err)
		if at := bytes.Index(pack, []byte(content[100:132])); at >= 0 {
			pack[at] ^= 1
			check(t, os.WriteFile(name, pack, 0o644))
			return
		}
	}
	t.Fatal("no pack has the content")
}

func stopAll(c *cluster, version uint64) {
	for _, n := range c.Nodes {
		n.AwaitVersion(version)
	}
	for _, n := range c.Nodes {
		n.Stop()
	}
}

func TestRecoveryReadsWhatItKeepsAndMendsItFromASurvivor(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		rotten, sound := c.Nodes[0], c.Nodes[1]
		first, second := files{"old": noise(1, 5000)}, files{"old": "replaced", "new": noise(2, 5000)}
		c.Publish(first)
		stopAll(c, c.Publish(second))
		flipInPacks(t, rotten, first["old"])
		flipInPacks(t, rotten, second["new"])

		_, err := recoveryOf(c, rotten).Run(t.Context())
		wantRefusal(t, err, "all of version 2")
		sound.Start()
		done, err := recoveryOf(c, rotten).Run(t.Context())
		check(t, err)
		sound.Wipe()
		rotten.Start()
		wantFiles(t, rotten, done.Version, second)
		wantFiles(t, rotten, 1, first)
	})
}

func TestRecoveryGivesUpDamageOnlyWhenTold(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		first, second := files{"old": noise(1, 5000)}, files{"old": "replaced", "new": noise(2, 5000)}
		c.Publish(first)
		stopAll(c, c.Publish(second))
		flipInPacks(t, node, first["old"])
		recovery := recoveryOf(c, node)
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "which would expire: [1]")

		flipInPacks(t, node, second["new"])
		_, err = recovery.Run(t.Context())
		wantRefusal(t, err, "--without damaged-files")
		recovery.Without = []string{plan.DamagedFiles}
		if done, err := recovery.Run(t.Context()); err != nil || done.Version != trust.EpochSize+1 || done.From != 2 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestRecoveryWaitsForAMemberThatIsSilent(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		behind, lost, silent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		behind.AwaitVersion(c.Publish(files{"f": "one"}))
		behind.Stop()
		silent.AwaitVersion(c.Publish(files{"f": "two"}))
		lost.Wipe()
		silent.Stop()

		recovery := recoveryOf(c, behind)
		recovery.Without = []string{lost.Address}
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "add --without "+silent.Address)
		silent.Start()
		if done, err := recovery.Run(t.Context()); err != nil || done.From != 2 || done.Version != trust.EpochSize+1 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

// keepFiles returns a function that puts files back as they are now.
func keepFiles(t *testing.T, names ...string) (restore func()) {
	kept := map[string][]byte{}
	for _, name := range names {
		data, err := os.ReadFile(name)
		check(t, err)
		kept[name] = data
	}
	return func() {
		for name, data := range kept {
			check(t, os.WriteFile(name, data, 0o600))
		}
	}
}

func TestRecoveryOfAnOldBackupFindsTodaysMembers(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		first := c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, first)
		restoreConfigs := keepFiles(t, first.ConfigFile, c.RepoFile)
		c.AddMember().AwaitVersion(1)
		c.AddMember().AwaitVersion(1)
		survivor := c.Nodes[2]
		survivor.AwaitVersion(c.Publish(files{"f": "two"}))
		time.Sleep(time.Minute) // for the signed list to name them
		mirror := newStandIn(t, c, "m", survivor, honestly)
		restore()
		replaceByCopy(t, first) // on a snapshot, members that its log lacks might be a thief's
		c.Publish(files{"f": "three"})
		restoreConfigs()

		recovery := recoveryOf(c, first)
		recovery.Mirrors = []string{mirror.url}
		recovery.Without = append(recovery.Without, plan.SilentMirrors) // the stand-in doesn't say whose key it has
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "still has a quorum")

		c.Nodes[1].Wipe()
		survivor.Reboot()
		survivor.Start()
		recovery.Mirrors = []string{survivor.URL}
		recovery.Without = append(recovery.Without, c.Nodes[1].Address)
		done, err := recovery.Run(t.Context())
		if err != nil || done.From != 3 || !slices.Equal(done.Compared, []string{survivor.Address}) || !slices.Equal(done.Unheard, []string{c.Nodes[1].Address}) {
			t.Fatalf("%+v, %v", done, err)
		}
		status, err := survivor.Reader().Status(t.Context())
		if err != nil || !strings.Contains(fmt.Sprint(status.Problems), "left behind") {
			t.Errorf("the survivor says %q, %v", status.Problems, err)
		}
	})
}

func TestARevokedKeyStaysRevokedThroughARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		leaked, sound := c.Grant(credential.Publisher, "leaked"), c.Grant(credential.Publisher, "sound", "pkg")
		c.Grant(credential.Mirror, "mirror")
		c.Grant(credential.Publisher, "unwanted")
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		check(t, c.Admin.Revoke(ctx, "leaked"))
		restore()
		recovery := recoveryOf(c, node)
		recovery.Without = append(recovery.Without, plan.SilentMirrors) // no mirror ever ran
		_, err := recovery.Run(ctx)
		check(t, err)
		node.Start()
		_, err = c.Client(leaked).Begin(ctx)
		wantRefusal(t, err, "revoked")
		_, err = c.Client(sound).Begin(ctx)
		wantRefusal(t, err, "suspended")

		check(t, c.Admin.Revoke(ctx, "unwanted"))
		done, err := c.Admin.Resume(ctx, nil)
		if err != nil || fmt.Sprint(done) != "{[] [sound]}" { // no mirror has confirmed the grants
			t.Fatalf("%+v, %v", done, err)
		}
		testrepo.Must(c.Admin.Resume(ctx, done.Left))
		_, err = c.Client(leaked).Begin(ctx)
		wantError(t, err, control.ErrDenied)
		if ticket, err := c.Client(sound).Begin(ctx); err != nil || fmt.Sprint(ticket.Prefixes) != "[pkg]" {
			t.Errorf("%+v, %v", ticket, err)
		}
	})
}

func TestARehearsedRecoveryCanBeAbandoned(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		stopAll(c, c.Publish(files{"f": "one"}))
		rehearse := func() {
			rehearsal := recoveryOf(c, node)
			rehearsal.DataDir = t.TempDir()
			rehearsal.ConfigFile = filepath.Join(t.TempDir(), "copy.toml")
			settings, err := origin.LoadConfig(node.ConfigFile)
			check(t, err)
			check(t, settings.Save(rehearsal.ConfigFile))
			check(t, os.CopyFS(rehearsal.DataDir, os.DirFS(node.Dir)))
			_, err = rehearsal.Run(ctx)
			check(t, err)
		}
		rehearse()
		node.Start()
		_, err := c.Admin.Rotate(ctx, c.RootKey)
		wantRefusal(t, err, "--abandon-list 2")
		_, err = c.Admin.RotateAbandoning(ctx, c.RootKey, 2)
		check(t, err)

		node.Stop()
		rehearse()
		node.Start()
		stopAll(c, c.Publish(files{"f": "two"}))
		recovery := recoveryOf(c, node)
		_, err = recovery.Run(ctx)
		wantRefusal(t, err, "--abandon-list 3")
		recovery.AbandonList = 2
		_, err = recovery.Run(ctx)
		wantRefusal(t, err, "can't be abandoned")
		recovery.AbandonList = 3
		if done, err := recovery.Run(ctx); err != nil || done.From != 2 || done.Version != 2*trust.EpochSize+1 || len(done.Unreadable) > 0 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestRecoveryVoidsTheOtherNodesAtOnce(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, node, left := t.Context(), c.Nodes[0], c.Nodes[1]
		stopAll(c, c.Publish(files{"f": "one"}))
		_, err := recoveryOf(c, node).Run(ctx)
		check(t, err)
		left.Start()
		c.Nodes[2].Start()
		repo, err := config.LoadRepo(c.RepoFile)
		check(t, err)
		repo.Origins = c.Repo.Origins
		client, err := control.Open(repo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer client.Close()
		_, err = client.Begin(ctx)
		wantError(t, err, fail.ErrUnavailable)

		// A recovery under a void credential would lock everybody out.
		left.Stop()
		_, err = recoveryOf(c, left).Run(ctx)
		wantRefusal(t, err, "has been removed")
	})
}

func TestMemberAddMendsTheConfigsToHandOut(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		stopAll(c, c.Publish(files{"f": "one"}))
		adminsCopy := node.ConfigFile
		settings, err := origin.LoadConfig(adminsCopy)
		check(t, err)
		settings.AccessLog = "access.log"
		check(t, settings.Save(adminsCopy))
		node.ConfigFile = filepath.Join(t.TempDir(), "node.toml")
		check(t, settings.Save(node.ConfigFile))
		_, err = recoveryOf(c, node).Run(t.Context())
		check(t, err)
		node.Start()

		c.Repo.Mirrors = []string{"http://mirror.example"}
		check(t, c.Repo.Save(c.RepoFile))
		c.Admin, err = admin.Open(c.RepoFile, c.AdminKey, time.Minute)
		check(t, err)
		defer c.Admin.Close()
		added := c.AddMember()
		running, err := origin.LoadConfig(node.ConfigFile)
		check(t, err)
		for _, file := range []string{adminsCopy, node.ConfigFile} {
			if text, err := os.ReadFile(file); err != nil || !bytes.Contains(text, []byte("access_log = 'access.log'")) {
				t.Errorf("%s has lost its relative path: %v", file, err)
			}
		}
		for _, file := range []string{adminsCopy, added.ConfigFile} {
			got, err := origin.LoadConfig(file)
			if err != nil || got.Cluster != running.Cluster || len(got.Members) != 2 || got.Repo.Mirrors != nil {
				t.Errorf("%s: cluster %s of %v, with mirrors %v: %v", file, got.Cluster, got.Members, got.Repo.Mirrors, err)
			}
		}
	})
}

func TestRecoveryGivesLaterTimesToTheFilesThatGetReplaced(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"repo/core.db": "1", "list.json": "1", "pkg": "1", "Release": "withdrawn"})
		c.Publish(files{"list.json": "2"})
		_, err := c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})
		check(t, err)
		restore := backUp(t, node)
		time.Sleep(time.Minute)
		node.AwaitVersion(c.Publish(files{"repo/core.db": "lost", "list.json": "lost"}))
		lostAt := time.Now()
		restore()
		done, err := recoveryOf(c, node).Run(t.Context())
		check(t, err)
		node.Start()
		wantFiles(t, node, done.Version, files{"repo/core.db": "1", "list.json": "2", "pkg": "1"})

		for path, want := range map[string]int{"repo/core.db": 200, "list.json": 200, "Release": 451} {
			if got := statusSince(t, fmt.Sprintf("%s/v/%d/%s", node.URL, done.Version, path), lostAt); got != want {
				t.Errorf("%s gave %d, want %d", path, got, want)
			}
		}
	})
}

// statusSince asks for a URL as a tool does that has a copy of that time.
func statusSince(t *testing.T, url string, since time.Time) int {
	t.Helper()
	get, err := http.NewRequest(http.MethodGet, url, nil)
	check(t, err)
	get.Header.Set("If-Modified-Since", since.UTC().Format(http.TimeFormat))
	response, err := http.DefaultClient.Do(get)
	check(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestATakedownThatNoServerHasOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, node)
		_, err := c.Admin.TakeDown(t.Context(), control.Takedown{Path: "bad", Reason: "backdoor"})
		check(t, err)
		restore()
		recovery := recoveryOf(c, node)
		recovery.UpTo = 1
		done, err := recovery.Run(t.Context())
		check(t, err)
		node.Start()
		node.AwaitVersion(done.Version)
		if status, body := get(fmt.Sprintf("%s/v/%d/bad", node.URL, done.Version)); status != http.StatusUnavailableForLegalReasons {
			t.Errorf("%d %q", status, body)
		}
	})
}

func TestARecoveryOnABackupTakesTheLogOfTheNodeThatItReplaces(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		node.AwaitVersion(c.Publish(files{"f": "one"}))
		recovery := recoveryOf(c, node)
		recovery.DataDir = t.TempDir()
		node.Stop()
		check(t, os.CopyFS(recovery.DataDir, os.DirFS(node.Dir)))
		node.Start()
		c.Grant(credential.Publisher, "later")
		node.AwaitVersion(c.Publish(files{"f": "two"}))
		c.Nodes[1].Wipe()
		c.Nodes[2].Wipe()
		recovery.Without = []string{c.Nodes[1].Address, c.Nodes[2].Address}
		if done, err := recovery.Run(t.Context()); err != nil || done.Suspended != 1 || !slices.Equal(done.Compared, []string{node.Address}) {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestAPublishersSignedRootKeepsAnAcknowledgedNumber(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		survivor, down := othersThan(c, leader)[0], othersThan(c, leader)[1]
		survivor.AwaitVersion(c.Publish(files{"f": "one"}))
		down.Wipe()
		survivor.Stop()
		before := t.TempDir()
		check(t, os.CopyFS(before, os.DirFS(survivor.Dir)))
		survivor.Start()
		// It adds no object, so the survivor can be put back to a store that has no version 2.
		emptied := change{Request: request{Message: "last words", Overwrite: true, AllowMassDelete: true}, Delete: []string{"f"}}
		outcome, err := emptied.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		leader.Wipe()
		survivor.Stop()

		log := logThrough(t, survivor, "last words")
		for want, root := range map[uint64][]byte{2: nil, 0: outcome.Root} {
			recovery := recoveryOf(c, survivor)
			recovery.DataDir = t.TempDir()
			recovery.ReadState = func(config.Repo) (admin.Saved, error) { return admin.Saved{Root: root}, nil }
			recovery.AbandonList = 2
			restoreConfigs := keepFiles(t, survivor.ConfigFile, c.RepoFile)
			check(t, os.CopyFS(recovery.DataDir, os.DirFS(before)))
			check(t, os.WriteFile(filepath.Join(recovery.DataDir, "log", "log"), log, 0o600))
			if done, err := recovery.Run(t.Context()); err != nil || done.From != 2 || done.Renumbered != want {
				t.Errorf("with the root %q: %+v, %v", root, done, err)
			}
			restoreConfigs()
		}
	})
}

// logThrough returns a follower's log up to the entry that has some text, before any news of its commit.
func logThrough(t *testing.T, n *testcluster.Node, text string) []byte {
	log, err := os.ReadFile(filepath.Join(n.Dir, "log", "log"))
	check(t, err)
	end := 0
	for !bytes.Contains(log[:end], []byte(text)) { // a record is a checksum, a length and a body
		end += 8 + int(binary.LittleEndian.Uint32(log[end+4:]))
	}
	return log[:end]
}

func TestARecoveryLiftsNoOrderOnTheWordOfAnUncommittedEntry(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		survivor, down := othersThan(c, leader)[0], othersThan(c, leader)[1]
		survivor.AwaitVersion(c.Publish(files{"bad": "backdoor"}))
		order := takeDownBad(t, c)
		down.Wipe()
		restore := backUp(t, survivor)
		_, err := control.LiftTakedown.Do(t.Context(), c.Client(c.AdminKey), order)
		check(t, err)
		leader.Wipe()
		survivor.Stop()
		log := logThrough(t, survivor, `"lift"`)
		restore()
		check(t, os.WriteFile(filepath.Join(survivor.Dir, "log", "log"), log, 0o600))

		_, err = recoveryOf(c, survivor).Run(t.Context())
		check(t, err)
		survivor.Start()
		report, err := c.Admin.Compliance(t.Context(), 0)
		if err != nil || len(report.Orders) != 1 || report.Orders[0].Lifted {
			t.Errorf("%+v, %v", report.Orders, err)
		}
	})
}
