package origin_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// haltOnBackup starts a one-node origin on a backup from before lose, beside a mirror that
// makes it halt. It then stops it, and returns a recovery that gets nothing from that mirror.
func haltOnBackup(t *testing.T, c *cluster, lose func()) recovery.Options {
	node := c.Nodes[0]
	freeze := listMirror(t, c, c.Publish(files{"f": "one"}), 0)
	time.Sleep(time.Minute) // for the list to be saved
	restore := backUp(t, node)
	lose()
	freeze()
	restore()
	node.Reboot()
	node.Start()
	awaitProblem(t, node, "publishing has stopped")
	node.Stop()
	recovery := recoveryOf(c, node)
	recovery.Without = []string{plan.SilentMirrors}
	return recovery
}

func TestARecoveryLooksForTheVersionThatHaltedTheOrigin(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		recovery := haltOnBackup(t, c, func() { c.Publish(files{"f": "two"}) })
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "was shown version 2")
		recovery.Without = append(recovery.Without, plan.AcknowledgedVersions)
		if done, err := recovery.Run(t.Context()); err != nil || done.From != 1 || done.Seen != 2 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestARecoveryContinuesTheKeyListThatHaltedTheOrigin(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		var rotated []byte
		recovery := haltOnBackup(t, c, func() {
			testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
			rotated = testrepo.Must(node.Reader().KeyList(t.Context(), 2))
			check(t, os.Remove(c.RootKey+".lists"))
		})
		done, err := recovery.Run(t.Context())
		check(t, err)
		node.Start()
		node.AwaitVersion(done.Version)
		if !bytes.Equal(rotated, testrepo.Must(node.Reader().KeyList(t.Context(), 2))) {
			t.Error("there is another key list 2")
		}
	})
}

func TestARecoveryLooksForVersionsAfterTheKeyListThatHaltedTheOrigin(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		recovery := haltOnBackup(t, c, func() {
			testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
			c.Publish(files{"f": "two"})
			check(t, os.Remove(c.RootKey+".lists"))
		})
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "was shown version 2")
	})
}

func TestARecoveryLooksForTheNewestVersionThatPublishersShowedASurvivor(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		c.Publish(files{"f": "one"})
		var restores []func()
		for _, node := range c.Nodes {
			restores = append(restores, backUp(t, node))
		}
		var requests []request
		for _, seq := range []uint64{2, 3} {
			testrepo.Must(c.Admin.Rotate(ctx, c.RootKey))
			lost := testrepo.Must(change{Files: files{fmt.Sprint(seq): "lost"}}.Send(ctx, c.Client(c.AdminKey)))
			requests = append(requests, request{Seen: lost.Root, KeyList: testrepo.Must(c.Leader().Reader().KeyList(ctx, seq))})
		}
		check(t, os.Remove(c.RootKey+".lists"))
		for _, restore := range restores {
			restore()
		}
		for _, node := range c.Nodes {
			node.Reboot()
			node.Start()
		}
		forged := request{Seen: bytes.Replace(requests[1].Seen, []byte("version 3"), []byte("version 9"), 1), KeyList: requests[1].KeyList}
		for _, shown := range []request{requests[0], requests[1], requests[0], forged} {
			_, err := change{Request: shown, Files: files{"g": "new"}}.Send(ctx, c.Client(c.AdminKey))
			wantRefusal(t, err, "publishing has stopped")
		}
		followers := othersThan(c, c.Leader())
		followers[0].Stop()
		followers[1].Stop()
		_, err := recoveryOf(c, followers[0]).Run(ctx)
		wantRefusal(t, err, "was shown version 3")
	})
}

func TestARecoveryLooksForTheVersionAtWhichTheKeyWasRotated(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		restore := backUp(t, c.Nodes[0])
		c.Publish(files{"f": "two"})
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		restore()
		_, err := recoveryOf(c, c.Nodes[0]).Run(t.Context())
		wantRefusal(t, err, "rotated at version 2")
	})
}

func TestARehearsalIsNotRefusedForAPublishMadeMeanwhile(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopped := othersThan(c, c.Leader())[0]
		stopped.AwaitVersion(c.Publish(files{"f": "one"}))
		stopped.Stop()
		recovery := recoveryOf(c, stopped)
		recovery.DryRun = true
		recovery.ReadState = func(config.Repo) (admin.Saved, error) {
			outcome, err := change{Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey))
			return admin.Saved{Root: outcome.Root}, err
		}
		_, err := recovery.Run(t.Context())
		check(t, err)
	})
}

func TestARecoveryKeepsTheOrderThatStoppedTheOrigin(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		check(t, os.Remove(c.AdminKey+".notes"))
		awaitProblem(t, node, "a mirror has a takedown order")
		node.Stop()
		recovery := recoveryOf(c, node)
		recovery.Without = []string{plan.SilentMirrors}
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "--keep-takedown") // a snapshot looks like a complete log
		recovery.KeepOrders = []string{plan.OtherOrders}
		if done, err := recovery.Run(t.Context()); err != nil || len(done.Takedowns) != 1 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestARecoveryForgetsAnOrderThatARotationDismissed(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		check(t, os.Remove(c.AdminKey+".notes"))
		awaitProblem(t, node, "a mirror has a takedown order")
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		node.Stop()
		recovery := recoveryOf(c, node)
		recovery.Without = []string{plan.SilentMirrors}
		if done, err := recovery.Run(t.Context()); err != nil || len(done.Takedowns) != 0 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}
