package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// givesBad starts a recovered node, and returns a fault if it gives the file "bad".
func givesBad(node *testcluster.Node, done recovery.Report) error {
	node.Start()
	node.AwaitVersion(done.Version)
	time.Sleep(time.Minute)
	if status, body := get(fmt.Sprintf("%s/v/%d/bad", node.URL, done.Version)); status == http.StatusOK {
		return fmt.Errorf("it gave %q", body)
	}
	return nil
}

func TestARotationOnABackupHidesNoVersionFromARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		lost := testrepo.Must(change{Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey)))
		restore()
		node.Reboot()
		node.Start()
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		node.Stop()
		recovery := recoveryOf(c, node)
		recovery.ReadState = func(config.Repo) (admin.Saved, error) { return admin.Saved{Root: lost.Root}, nil }
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "version 2 of another history")
		recovery.Without = []string{plan.AcknowledgedVersions}
		if done, err := recovery.Run(t.Context()); err != nil || done.From != 1 || done.Seen != 2 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestAHaltedOriginIsNotRotated(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		haltOnBackup(t, c, func() { c.Publish(files{"f": "two"}) })
		c.Nodes[0].Start()
		_, err := c.Admin.Rotate(t.Context(), c.RootKey)
		wantRefusal(t, err, "shown a signed version 2")
		if hasSignedAList(c) {
			t.Error("a key list was signed")
		}
	})
}

func TestTheAdminsCopyKeepsASecondOrderAgainstOneFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Publish(files{"bad": "backdoor", "other": "worm"})
		testrepo.Must(control.LiftTakedown.Do(t.Context(), c.Client(c.AdminKey), takeDownBad(t, c)))
		c.Publish(files{"bad": "sound"})
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, node)
		takeDownBad(t, c)
		restore()
		node.Reboot()
		node.Start()
		testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "other", Reason: "bad"}))
		node.Stop()
		check(t, givesBad(node, testrepo.Must(recoveryOf(c, node).Run(t.Context()))))
	})
}

func TestARecoveryKeepsAnOrderThatOnlyASurvivorWasShown(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"bad": "backdoor"}), 0)
		time.Sleep(time.Minute) // for the list to be saved
		shown, other := c.Nodes[1], c.Nodes[2]
		restoreShown, restoreOther := backUp(t, shown), backUp(t, other)
		takeDownBad(t, c)
		awaitStatus(t, c.Nodes[0].URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
		freeze()
		check(t, os.Remove(c.AdminKey+".notes"))
		c.Nodes[0].Wipe()
		restoreOther()
		restoreShown()
		shown.Reboot()
		shown.Start()
		awaitProblem(t, shown, "a mirror has a takedown order")
		freeze() // with its source gone, the mirror now has nothing
		recovery := recoveryOf(c, other)
		recovery.Without = append(recovery.Without, plan.SilentMirrors)
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "--keep-takedown") // two snapshots look like a majority's logs
		recovery.KeepOrders = []string{plan.OtherOrders}
		check(t, givesBad(other, testrepo.Must(recovery.Run(t.Context()))))
	})
}

// hasSignedAList reports whether the root key's notes have any but the first.
func hasSignedAList(c *cluster) bool {
	noted := testrepo.Must(admin.RootKey{ListsFile: c.RootKey + ".lists"}.Remembered())
	return len(noted.Lists) > 1 || noted.Unconfirmed != nil
}
