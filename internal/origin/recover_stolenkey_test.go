package origin_test

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// startThief runs a copy of a one-node origin at an address that nothing names, and returns it with a client.
func startThief(t *testing.T, c *cluster) (*testcluster.Node, *control.Client) {
	node, thief := c.Nodes[0], c.NewNode()
	node.Stop()
	check(t, os.CopyFS(thief.Dir, os.DirFS(node.Dir)))
	thief.PassAsSnapshot()
	node.Start()
	stolen := testrepo.Must(origin.LoadConfig(node.ConfigFile))
	stolen.Members[0].Address = thief.Address
	stolen.Repo.Origins = []string{thief.Address}
	check(t, stolen.Save(thief.ConfigFile))
	thief.Start()
	client := testrepo.Must(control.Open(stolen.Repo, c.AdminKey, time.Minute))
	t.Cleanup(client.Close)
	return thief, client
}

func TestARecoveryTakesNeitherLogNorVersionsFromAThiefsOrigin(t *testing.T) {
	for name, upTo := range map[string]uint64{"the disk has the last version": 2, "only the thief has that number": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				ctx, node := t.Context(), c.Nodes[0]
				c.Publish(files{"f": "one", "kept": "sound"})
				thief, client := startThief(t, c)
				for _, text := range []string{"false 2", "false 3", "false 4"} {
					testrepo.Must(change{Request: request{Overwrite: true}, Files: files{"f": text}}.Send(ctx, client))
				}
				thief.Stop() // which raises its term
				thief.Start()
				thief.AwaitVersion(4)
				c.Publish(files{"f": "real"})
				node.Stop()

				recovery := recoveryOf(c, node)
				recovery.Mirrors = []string{thief.URL}
				recovery.UpTo = upTo
				recovery.DryRun = true
				_, err := recovery.Run(ctx)
				wantRefusal(t, err, "may be a thief's")

				recovery.DryRun, recovery.Stolen = false, true
				recovery.Without = []string{thief.Address, plan.AcknowledgedVersions}
				done := testrepo.Must(recovery.Run(ctx))
				node.Start()
				node.AwaitVersion(done.Version)
				for _, path := range []string{"/v/2/f", "/v/1000000001/f"} {
					if _, body := get(node.URL + path); body != "real" {
						t.Errorf("%s is %q", path, body)
					}
				}
			})
		})
	}
}

func TestARecoveryNamesACutOffVersionOfAnUnlistedMirror(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		mirror := c.Client(c.Grant(credential.Mirror, "ahead"))
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		cutOff := testrepo.Must(node.Reader().Root(ctx, c.Publish(files{"f": "two"})))
		restore()
		node.Reboot()
		node.Start()
		testrepo.Must(c.Admin.Rotate(ctx, c.RootKey))
		testrepo.Must(mirror.CheckIn(ctx, fleet.Report{Version: 2, Root: cutOff}))
		awaitProblem(t, node, "a mirror has a version 2, whose key was retired")
		node.Stop()

		recovery := recoveryOf(c, node)
		recovery.Without = append(recovery.Without, plan.SilentMirrors) // the mirror has a key and no URL
		_, err := recovery.Run(ctx)
		wantRefusal(t, err, "--without "+plan.AcknowledgedVersions)
		recovery.Without = slices.Concat(recovery.Without, []string{plan.AcknowledgedVersions})
		testrepo.Must(recovery.Run(ctx))
		recovery.Without = []string{plan.SilentMirrors}
		testrepo.Must(recovery.Run(ctx)) // which doesn't ask again
	})
}

func TestRotateRefusesAnOriginThatLacksANotedTakedown(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, node)
		takeDownBad(t, c)
		restore()
		node.Reboot()
		node.Start()
		_, err := c.Admin.Rotate(ctx, c.RootKey)
		wantRefusal(t, err, "run slipway recover")

		node.Stop()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		testrepo.Must(c.Admin.Rotate(ctx, c.RootKey))
		awaitStatus(t, node.URL+"/v/1000000001/bad", http.StatusUnavailableForLegalReasons)
	})
}

// Both disks lack a version that a mirror has. Only one is known to have been started as a backup.
func TestARecoveryAsksAboutVersionsThatACompleteLogLacks(t *testing.T) {
	for name, startedAsCopy := range map[string]bool{"the node's own disk": false, "a copy that was vouched for": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				ctx, node := t.Context(), c.Nodes[0]
				c.Publish(files{"f": "one"})
				other, client := startThief(t, c)
				testrepo.Must(change{Files: files{"g": "foreign"}}.Send(ctx, client))
				other.AwaitVersion(2)
				mirror := newStandIn(t, c, "m", other, honestly)
				node.Stop()
				if startedAsCopy {
					node.Reboot()
					replaceByCopy(t, node)
					node.Start()
					time.Sleep(2 * time.Minute)
					check(t, c.Admin.Vouch(ctx, node.Address))
					node.AwaitVersion(1)
					node.Stop()
				}
				recovery := recoveryOf(c, node)
				recovery.Mirrors, recovery.DryRun = []string{mirror.url}, true
				recovery.Without = []string{other.Address}
				recovery.Without = append(recovery.Without, plan.SilentMirrors) // the stand-in doesn't say whose key it has
				done, err := recovery.Run(ctx)
				if !startedAsCopy {
					wantRefusal(t, err, "--adopt 2")
					recovery.Adopt = "2"
					done, err = recovery.Run(ctx)
				}
				if err != nil || done.From != 2 {
					t.Errorf("%+v, %v", done, err)
				}
			})
		})
	}
}
