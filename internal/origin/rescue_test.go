package origin_test

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestANodeThatWasLeftBehindSavesTheVersionsThatTheRecoveryLacks(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"kept": "one", "deleted": "one"}))
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		for _, lost := range []change{{Files: files{"added": "two"}}, {Request: request{Overwrite: true}, Delete: []string{"deleted"}}} {
			testrepo.Must(lost.Send(t.Context(), c.Client(c.AdminKey)))
		}
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes[1:] {
			_, advice := get(n.URL + "/status")
			name := regexp.MustCompile(`after 1, up to 3; their changes are in (\S+)`).FindStringSubmatch(advice)
			if name == nil {
				t.Fatalf("it says: %s", advice)
			}
			file := filepath.Join(n.Dir, name[1])
			saved := tar.NewReader(bytes.NewReader(testrepo.Must(os.ReadFile(file))))
			if path, content := testrepo.Must(saved.Next()).Name, testrepo.Must(io.ReadAll(saved)); path != "added" || string(content) != "two" {
				t.Errorf("it saved %q as %s", content, path)
			}
			if header, err := saved.Next(); err == nil {
				t.Errorf("it also saved %s", header.Name)
			}
			if deleted := testrepo.Must(os.ReadFile(file + ".deleted")); string(deleted) != "deleted\x00" {
				t.Errorf("it lists the deletions %q", deleted)
			}
		}
	})
}

// wantRescued starts a recovered node and one that was left behind, which must save some content.
func wantRescued(t *testing.T, recovered, left *testcluster.Node, content string) {
	t.Helper()
	recovered.Start()
	left.Start()
	time.Sleep(10 * time.Second)
	saved := testrepo.Must(filepath.Glob(filepath.Join(left.Dir, "dropped-*.tar")))
	if len(saved) != 1 || !bytes.Contains(testrepo.Must(os.ReadFile(saved[0])), []byte(content)) {
		t.Errorf("the file is not in %q", saved)
	}
}

func TestANodeThatWasLeftBehindSavesAVersionWhoseNumberTheRecoveryHas(t *testing.T) {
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
		if done := testrepo.Must(recoveryOf(c, leader).Run(t.Context())); done.Renumbered != 2 {
			t.Fatalf("the leader's log had no uncommitted version: %+v", done)
		}
		wantRescued(t, leader, others[0], "acknowledged")
		_, err = admin.AwaitFleet(t.Context(), c.Repo, admin.Goal{Version: 2}, time.Second)
		wantError(t, err, fail.ErrExpired)
	})
}

func TestANodeThatWasLeftBehindSavesAFileThatIsDamagedInTheRecovery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		stopAll(c, c.Publish(files{"f": content}))
		rot(t, c.Nodes[0], content)
		options := recoveryOf(c, c.Nodes[0])
		options.Without = append(options.Without, "damaged-files")
		testrepo.Must(options.Run(t.Context()))
		wantRescued(t, c.Nodes[0], c.Nodes[1], content)
	})
}

func TestANodeThatWasLeftBehindWithNothingMoreSaysThatItsFolderMayGo(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(10 * time.Second)
		if _, advice := get(c.Nodes[1].URL + "/status"); !strings.Contains(advice, "(key list 2): stop it") {
			t.Errorf("it says: %s", advice)
		}
	})
}

// leaveTwoBehind recovers the first node of a stopped cluster, and has the others add and delete files.
func leaveTwoBehind(t *testing.T, c *cluster, added files) {
	options := recoveryOf(c, c.Nodes[0])
	options.Without = append(options.Without, "damaged-files")
	testrepo.Must(options.Run(t.Context()))
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	testrepo.Must(change{Request: request{Overwrite: true}, Delete: []string{"deleted"}}.Send(t.Context(), c.Client(c.AdminKey)))
	last := c.Publish(added)
	c.Nodes[1].AwaitVersion(last)
	c.Nodes[1].Stop()
	c.Nodes[2].Stop()
}

func wantListed(t *testing.T, n *testcluster.Node, pattern, path string) {
	t.Helper()
	lists := testrepo.Must(filepath.Glob(filepath.Join(n.Dir, pattern)))
	if len(lists) != 1 {
		t.Fatalf("%s matches %q", pattern, lists)
	}
	if got := testrepo.Must(os.ReadFile(lists[0])); string(got) != path+"\x00" {
		t.Errorf("%s lists %q", lists[0], got)
	}
}

func TestANodeThatWasLeftBehindListsDeletionsThoughTheRecoveryIsDamaged(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		stopAll(c, c.Publish(files{"f": content, "deleted": "one"}))
		rot(t, c.Nodes[0], content)
		leaveTwoBehind(t, c, files{"added": "two"})
		wantRescued(t, c.Nodes[0], c.Nodes[1], content)
		wantListed(t, c.Nodes[1], "dropped-*.tar.*", "deleted")
	})
}

func TestANodeThatWasLeftBehindListsDeletionsThoughAFileRotsAfterTheRecovery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		stopAll(c, c.Publish(files{"f": content, "deleted": "one"}))
		leaveTwoBehind(t, c, files{"added": "two"})
		rot(t, c.Nodes[0], content)
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		get(c.Nodes[0].URL + "/v/1/f")
		c.Nodes[0].Stop()
		wantRescued(t, c.Nodes[0], c.Nodes[1], content)
		wantListed(t, c.Nodes[1], "dropped-*.tar.*", "deleted")
	})
}

func TestANodeThatWasLeftBehindSavesAllButItsDamagedFile(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		content := noise(1, 1000)
		stopAll(c, c.Publish(files{"kept": "one", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"rotten": content, "sound": "acknowledged"})
		rot(t, c.Nodes[1], content)
		wantRescued(t, c.Nodes[0], c.Nodes[1], "acknowledged")
		wantListed(t, c.Nodes[1], "dropped-*.tar.deleted", "deleted")
		wantListed(t, c.Nodes[1], "dropped-*.tar.damaged", "rotten")
		if _, advice := get(c.Nodes[1].URL + "/status"); !strings.Contains(advice, ".tar.damaged") {
			t.Errorf("it says: %s", advice)
		}
	})
}

func TestKnownANodeThatWasLeftBehindSavesAllButADamagedFolder(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"kept": "one", "deleted": "one"}))
		leaveTwoBehind(t, c, files{"folder/in-the-rotten-listing": "two", "sound": "acknowledged"})
		rot(t, c.Nodes[1], "in-the-rotten-listing")
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(10 * time.Second)
		var fault error
		if len(dropped.Tars(c.Nodes[1].Dir)) == 0 {
			fault = errors.New("it writes no tar")
		}
		testbug.Known(t, "one-damaged-file-stops-a-left-behind-nodes-rescue", fault)
	})
}
