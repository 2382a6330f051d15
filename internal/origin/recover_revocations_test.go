package origin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// recoverFromBeforeMembers grows a one-node origin to three, and recovers a backup from before that.
// It returns the repo.toml to hand out. The two newer nodes are stopped, and keep their configs in dir.
// Unless named, repo.toml lacks their ids, as when release 0.4.0 added them.
func recoverFromBeforeMembers(t *testing.T, c *cluster, dir string, named bool) config.Repo {
	first := c.Nodes[0]
	authority := c.Repo.Authority
	c.Publish(files{"f": "one"})
	restore := backUp(t, first)
	restoreConfig := keepFiles(t, first.ConfigFile)
	c.AddMember().AwaitVersion(1)
	c.AddMember().AwaitVersion(1)
	time.Sleep(time.Minute) // for both to get a vote
	stopAll(c, c.Publish(files{"f": "two"}))
	for _, n := range c.Nodes[1:] {
		moved := filepath.Join(dir, filepath.Base(n.ConfigFile))
		check(t, os.Rename(n.ConfigFile, moved))
		n.ConfigFile = moved
	}
	restore()
	restoreConfig()
	if !named {
		repo := testrepo.Must(config.LoadRepo(c.RepoFile))
		repo.Authority = authority
		check(t, repo.Save(c.RepoFile))
	}
	_, err := recoveryOf(c, first).Run(t.Context())
	check(t, err)
	first.Start()
	_, err = c.Admin.Resume(t.Context(), nil)
	check(t, err)
	repo, err := config.LoadRepo(c.RepoFile)
	check(t, err)
	return repo
}

func TestRecoveryVoidsNewerMembersWhoseConfigsAreAtHand(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		repo := recoverFromBeforeMembers(t, c, c.Dir, false)
		for _, n := range c.Nodes[1:] {
			node, err := origin.LoadConfig(n.ConfigFile)
			if err != nil || !credential.IsRemoved(repo.Authority, origin.NodeName(node.ID)) {
				t.Errorf("%s is not void: %v", n.Address, err)
			}
		}
	})
}

func TestTheNewRepoTomlStopsMembersThatARecoveryNeverKnew(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *cluster, config.Repo) error{
		"publisher": func(t *testing.T, c *cluster, repo config.Repo) error {
			client, err := control.Open(repo, c.AdminKey, 20*time.Second)
			check(t, err)
			defer client.Close()
			_, err = client.Begin(t.Context())
			return err
		},
		"admin": func(t *testing.T, c *cluster, repo config.Repo) error {
			check(t, repo.Save(c.RepoFile))
			a, err := admin.Open(c.RepoFile, c.AdminKey, 20*time.Second)
			check(t, err)
			defer a.Close()
			return a.Grant(t.Context(), credential.Mirror, "m", admin.Limits{}, filepath.Join(c.Dir, "m.key"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				repo := recoverFromBeforeMembers(t, c, t.TempDir(), false)
				c.Nodes[0].Stop()
				for _, n := range c.Nodes[1:] {
					n.Start()
					repo.Origins = append(repo.Origins, n.Address) // as when their addresses are added again
				}
				wantRefusal(t, change(t, c, repo), "left behind")
			})
		})
	}
}

func TestARecoveryRefusesAConfigThatOnlyACheckpointShowsToBeVoid(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx, removed := t.Context(), follower(c)
		fromInit, saved := t.TempDir(), t.TempDir()
		for _, file := range []string{c.RootKey, c.RepoFile, removed.ConfigFile, c.Leader().ConfigFile} {
			check(t, os.WriteFile(filepath.Join(fromInit, filepath.Base(file)), testrepo.Must(os.ReadFile(file)), 0o600))
		}
		check(t, c.Admin.RemoveMember(ctx, removed.Address))
		removed.Stop()
		c.Publish(files{"f": "one"})
		testrepo.Must(backup.Update(ctx, saved, backup.Options{Repo: c.Repo, Origin: c.Client(c.AdminKey), Timeout: time.Minute}))
		reader := testrepo.Must(backup.Open(saved, nil))
		defer reader.Close()
		o := recovery.Options{
			ConfigFile: filepath.Join(fromInit, filepath.Base(removed.ConfigFile)), RootKeyFile: filepath.Join(fromInit, filepath.Base(c.RootKey)),
			DataDir: t.TempDir(), Sources: []recovery.Source{reader},
		}
		for _, node := range c.Nodes {
			node.Stop()
			o.Without = append(o.Without, node.Address)
		}
		_, err := o.Run(ctx)
		wantRefusal(t, err, "a checkpoint says")
	})
}

func TestAKeyThatAGrantReplacedStaysRevokedThroughASecondRecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		old := c.Grant(credential.Publisher, "builder")
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		recoverBackup := func() {
			restore()
			_, err := recoveryOf(c, node).Run(ctx)
			check(t, err)
			node.Start()
		}
		recoverBackup()
		check(t, c.Admin.Grant(ctx, credential.Publisher, "builder", admin.Limits{}, filepath.Join(c.Dir, "new.key")))
		recoverBackup()
		if done, err := c.Admin.Resume(ctx, nil); err != nil || fmt.Sprint(done) != "{[] []}" {
			t.Errorf("%+v, %v", done, err)
		}
		_, err := c.Client(old).Begin(ctx)
		wantError(t, err, control.ErrDenied)
	})
}
