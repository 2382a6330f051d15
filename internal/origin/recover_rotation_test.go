package origin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// beginRotation does what rotate does before it sends its list, with the head at version 1.
func beginRotation(t *testing.T, c *cluster) control.Rotation {
	root := testrepo.Must(credential.LoadSigner(c.RootKey))
	secret, public, err := trust.GenerateKey("next")
	check(t, err)
	chain := testrepo.Must(c.Repo.Chain())
	list := testrepo.Must(root.SignKeyList(chain.Latest().Rotate(public, 1)))
	saved := testrepo.Must(json.Marshal(map[string]any{"format": 1, "lists": [][]byte{chain.Note(1)}, "unconfirmed": list}))
	check(t, os.WriteFile(c.RootKey+".lists", saved, 0o600))
	return control.Rotation{List: list, Secret: secret, Head: 1}
}

// strandRotation stops the leader with a rotation in its log that no other node has.
func strandRotation(t *testing.T, c *cluster) (leader *testcluster.Node) {
	version := c.Publish(files{"f": "one"})
	leader = c.Leader()
	client := c.Client(c.AdminKey)
	begin(t, client) // finds the leader
	for _, n := range othersThan(c, leader) {
		n.AwaitVersion(version)
	}
	for _, n := range othersThan(c, leader) {
		n.Stop()
	}
	rotation := beginRotation(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := control.Rotate.Do(ctx, client, rotation); err == nil {
		t.Fatal("the rotation was committed")
	}
	leader.Stop()
	if !bytes.Contains(testrepo.Must(os.ReadFile(filepath.Join(leader.Dir, "log", "log"))), []byte(`"rotate"`)) {
		t.Fatal("the rotation is not in the log")
	}
	return leader
}

func TestARecoveryLeavesOutARotationThatTheOtherNodesWentOnWithout(t *testing.T) {
	for name, again := range map[string]bool{"given up": false, "repeated": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				stranded := strandRotation(t, c)
				others := othersThan(c, stranded)
				for _, n := range others {
					n.Start()
				}
				c.Publish(files{"f": "two"})
				if again {
					testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
				}
				last := c.Publish(files{"f": "three"})
				others[0].AwaitVersion(last)
				others[1].Stop()
				restartWithoutLog(t, others[0])

				done, err := recoveryOf(c, stranded).Run(t.Context())
				check(t, err)
				stranded.Start()
				wantFiles(t, stranded, done.Version, files{"f": "three"})
				wantFiles(t, stranded, 2, files{"f": "two"})
			})
		})
	}
}

func TestARotationThatFailedHidesNoVersionOfTheStateFolder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		beginRotation(t, c)
		outcome, err := change{Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		restore()
		recovery := recoveryOf(c, node)
		recovery.ReadState = func(config.Repo) (admin.Saved, error) { return admin.Saved{Root: outcome.Root}, nil }
		_, err = recovery.Run(t.Context())
		wantRefusal(t, err, "has seen version 2")
	})
}

func TestARotationThatAnAbandonedRecoveryAssumedIsInDoubtAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stranded := strandRotation(t, c)
		others := othersThan(c, stranded)
		restoreRepo := keepFiles(t, c.RepoFile)
		_, err := recoveryOf(c, stranded).Run(t.Context())
		check(t, err)
		restoreRepo()
		for _, n := range others {
			n.Start()
		}
		others[0].AwaitVersion(c.Publish(files{"f": "two"}))
		for _, n := range others {
			n.Stop()
		}
		recovery := recoveryOf(c, others[0])
		recovery.AbandonList = 3
		done, err := recovery.Run(t.Context())
		check(t, err)
		others[0].Start()
		wantFiles(t, others[0], done.Version, files{"f": "two"})
		wantFiles(t, others[0], 2, files{"f": "two"})
	})
}

func TestARecoveryAsksIfNothingCanTellItOfALaterRotation(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		c.Grant(credential.Mirror, "silent")
		options := recoveryOf(c, node)
		options.Without = []string{plan.SilentMirrors}
		restore := backUp(t, node)
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		restore()
		replaceByCopy(t, node)
		check(t, os.Rename(c.RootKey+".lists", c.RootKey+".in-the-safe"))
		_, err := options.Run(t.Context())
		wantRefusal(t, err, "root.key.lists is missing")
		check(t, os.Rename(c.RootKey+".in-the-safe", c.RootKey+".lists"))
		testrepo.Must(options.Run(t.Context()))
		node.Start()
		node.AwaitVersion(trust.EpochSize + 1)
		if head := testrepo.Must(node.Reader().Head(t.Context(), false)); head.KeySeq != 3 {
			t.Errorf("it has key list %d", head.KeySeq)
		}
	})
}
