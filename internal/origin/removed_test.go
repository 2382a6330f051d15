package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// stealRemovedNode removes the first node, stops the others, and starts it as an origin of its own.
// It returns the repo.toml from before, and a client of that origin.
func stealRemovedNode(t *testing.T, c *cluster) (oldRepo string, thief *control.Client) {
	ctx, removed := t.Context(), c.Nodes[0]
	c.Publish(files{"f": "one"})
	oldRepo = filepath.Join(t.TempDir(), admin.RepoFile)
	check(t, c.Repo.Save(oldRepo))
	stolen, err := origin.LoadConfig(removed.ConfigFile)
	check(t, err)
	check(t, c.Admin.RemoveMember(ctx, removed.Address))
	for _, n := range c.Nodes {
		n.Stop()
	}

	// It is given a peer, so that it doesn't even say that it is alone.
	removed.Wipe()
	check(t, os.RemoveAll(removed.MarkDir))
	stolen.Members = stolen.Members[:1]
	check(t, stolen.Save(removed.ConfigFile))
	removed.Start()
	own := c.Repo
	own.Origins = own.Origins[:1]
	thief, err = control.Open(own, c.AdminKey, time.Minute)
	check(t, err)
	t.Cleanup(thief.Close)
	check(t, thief.Found(ctx))
	_, err = control.AddMember.Do(ctx, thief, control.Member{ID: 99, Address: "127.0.0.77:60000"})
	check(t, err)

	return oldRepo, thief
}

func TestARemovedNodeDoesNotPassForTheOriginUnderAnOldRepoToml(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, removed := t.Context(), c.Nodes[0]
		oldRepo, thief := stealRemovedNode(t, c)
		client, err := control.Open(c.Repo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer client.Close()
		_, err = change{Files: files{"g": "lost"}}.Send(ctx, client)
		wantError(t, err, fail.ErrUnavailable)

		_, err = change{Files: files{"g": "its own"}}.Send(ctx, thief)
		check(t, err)
		misled, err := admin.Open(oldRepo, c.AdminKey, 20*time.Second)
		check(t, err)
		defer misled.Close()
		_, err = misled.Rotate(ctx, c.RootKey)
		wantRefusal(t, err, "no majority")

		c.Nodes[1].Start()
		c.Nodes[2].Start()
		_, err = misled.Rotate(ctx, c.RootKey)
		check(t, err)
		if _, err := removed.Reader().KeyList(ctx, 2); err == nil {
			t.Error("the removed node took the rotation")
		}
	})
}

func TestARemovedNodeWithAHistoryAcknowledgesNothingUnderAnOldRepoToml(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		_, thief := stealRemovedNode(t, c)
		_, err := change{Files: files{"g": "its own"}}.Send(t.Context(), thief)
		check(t, err)
		_, err = change{Files: files{"h": "lost"}}.Send(t.Context(), c.Client(c.AdminKey))
		wantRefusal(t, err, "no majority")
		_, _, err = c.Client(c.AdminKey).Settle(t.Context(), "0.interrupted")
		wantRefusal(t, err, "no majority")
	})
}

func TestARemovedNodeCannotReadWhatIsUnderEmbargo(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		leader, leaving := c.Leader(), follower(c)
		reads := peerReads(t, c, leaving, leader)
		stageFiles(t, c.Client(c.AdminKey), "s", files{"fix": "secret"})
		if !reads("secret") {
			t.Fatal("a member can't read the stage")
		}
		check(t, c.Admin.RemoveMember(t.Context(), leaving.Address))
		time.Sleep(time.Second)
		if secret, public := reads("secret"), reads("one"); secret || !public {
			t.Errorf("it reads the staged file: %v; the published one: %v", secret, public)
		}
	})
}

func TestMemberRemoveWritesThroughASymlink(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		handedOut := filepath.Join(t.TempDir(), admin.RepoFile)
		check(t, os.Rename(c.RepoFile, handedOut))
		check(t, os.Symlink(handedOut, c.RepoFile))
		check(t, c.Admin.RemoveMember(t.Context(), c.Nodes[2].Address))
		if repo, err := config.LoadRepo(handedOut); err != nil || len(repo.Origins) != 2 {
			t.Errorf("%v, %v", repo.Origins, err)
		}
	})
}

func TestARemovedNodeIsSentNoContent(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		_, thief := stealRemovedNode(t, c)
		records, _, err := change{Files: files{"fix": "under embargo"}}.Build()
		check(t, err)
		wantRefusal(t, c.Client(c.AdminKey).Upload(t.Context(), begin(t, thief), records), "no majority")
	})
}

func TestARemovedNodeThatIsHalfOfARepoTomlAcknowledgesNothing(t *testing.T) {
	simulate(t, 2, func(t *testing.T, c *cluster) {
		_, thief := stealRemovedNode(t, c)
		c.Nodes[0].Cut(c.Nodes[1])
		c.Nodes[1].Start()
		time.Sleep(5 * time.Second)
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"g": "lost"}), "no majority")

		c.Nodes[1].Stop()
		testrepo.Must(control.RemoveMember.Do(t.Context(), thief, control.Member{ID: 99, Address: "127.0.0.77:60000"}))
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"g": "lost"}), "no majority")
	})
}

func TestASoleVoterGoesOnWhileNewMembersHaveYetToStart(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		second, third := testcluster.Network.NewAddress(), testcluster.Network.NewAddress()
		afresh := func() *admin.Admin {
			a := testrepo.Must(admin.Open(c.RepoFile, c.AdminKey, 20*time.Second))
			t.Cleanup(a.Close)
			return a
		}
		check(t, afresh().AddMember(t.Context(), second, filepath.Join(c.Dir, "second.toml")))
		c.Repo = testrepo.Must(config.LoadRepo(c.RepoFile))
		check(t, overwrite(t, c.Client(c.AdminKey), files{"f": "one"}))
		check(t, afresh().AddMember(t.Context(), third, filepath.Join(c.Dir, "third.toml")))
		check(t, afresh().RemoveMember(t.Context(), second))
	})
}

func TestMemberAddKeepsARetentionThatWasRaisedOnTheNodes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		adminsCopy := node.ConfigFile
		raised := testrepo.Must(origin.LoadConfig(adminsCopy))
		raised.Retention *= 3
		node.Stop()
		node.ConfigFile = filepath.Join(t.TempDir(), "origin.toml")
		check(t, raised.Save(node.ConfigFile))
		node.Start()
		check(t, c.Admin.AddMember(t.Context(), testcluster.Network.NewAddress(), filepath.Join(c.Dir, "second.toml")))
		if got := testrepo.Must(origin.LoadConfig(adminsCopy)).Retention; got != raised.Retention {
			t.Errorf("the config to hand out has %v", got)
		}
	})
}

// peerReads returns a test of whether one node's credential gets a file from another node.
func peerReads(t *testing.T, c *cluster, as, from *testcluster.Node) func(content string) bool {
	key := testrepo.Must(credential.Parse(testrepo.Must(origin.LoadConfig(as.ConfigFile)).Credential))
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = testrepo.Must(key.ClientTLS(c.Repo.Authority))
	t.Cleanup(transport.CloseIdleConnections)
	reader := wire.NewClient("https://"+config.ControlAddr(from.Address)+peer.ReadPrefix, &http.Client{Transport: transport})
	return func(content string) (given bool) {
		check(t, reader.Objects(t.Context(), objectsOf(t, content), 0, func(r object.Record) error {
			given = r.Codec != object.Missing
			return nil
		}))
		return given
	}
}

func TestANodeThatIsCutOffGivesNoEmbargoedFileToANodesCredential(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "s", files{"fix": "secret"})
		time.Sleep(5 * time.Second)
		c.Nodes[1].Stop()
		c.Nodes[2].Stop()
		time.Sleep(10 * time.Second)
		reads := peerReads(t, c, c.Nodes[1], c.Nodes[0])
		if secret, public := reads("secret"), reads("one"); secret || !public {
			t.Errorf("it reads the staged file: %v; the published one: %v", secret, public)
		}
	})
}
