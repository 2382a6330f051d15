package origin_test

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAMajorityThatComesBackAsksTheSurvivorBeforeItLeads(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		recovered, survivor, returning := c.Nodes[0], c.Nodes[1], c.Nodes[2:]
		stopAll(c, c.Publish(files{"f": "one"}))
		survivor.Start()
		_, err := recoveryOf(c, recovered).Run(t.Context())
		check(t, err)

		for _, n := range returning {
			survivor.Cut(n) // so that it can't tell them first
			n.Start()
		}
		_, err = change{Files: files{"g": "lost"}}.Send(t.Context(), c.Client(c.AdminKey))
		wantRefusal(t, err, "left behind")
	})
}

// The recovery may yet be abandoned, so no reader may take its list into a chain.
func TestASurvivorGivesTheRecoverysListOnlyToThoseWhoAskForAFence(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		survivor := c.Nodes[1]
		stopAll(c, c.Publish(files{"f": "one"}))
		survivor.Start()
		for _, n := range othersThan(c, survivor) { // the survivor keeps only the last list
			restoreRepo := keepFiles(t, c.RepoFile)
			_, err := recoveryOf(c, n).Run(t.Context())
			check(t, err)
			restoreRepo()
		}
		chain := testrepo.Must(c.Repo.Chain())
		client := wire.NewClient(survivor.URL, http.DefaultClient)
		if list, err := chain.OpenKeyList(client.LastKeyList(t.Context(), chain, 1)); err != nil || list.Seq != 3 {
			t.Errorf("key list %d: %v", list.Seq, err)
		}
		for _, seq := range []uint64{2, 3} {
			_, err := client.KeyList(t.Context(), seq)
			wantError(t, err, fail.ErrNotFound)
		}
	})
}

func TestARecoveryReusesNoNumberOfOneThatOnlyAnotherSurvivorKnowsOf(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		c.Nodes[1].Start()
		restoreRepo := keepFiles(t, c.RepoFile)
		first, err := recoveryOf(c, c.Nodes[0]).Run(t.Context())
		check(t, err)

		restoreRepo()
		check(t, os.Remove(c.RootKey+".lists"))
		second, err := recoveryOf(c, c.Nodes[2]).Run(t.Context())
		if err != nil || second.Version <= first.Version {
			t.Errorf("version %d after %d: %v", second.Version, first.Version, err)
		}
	})
}

func TestAbandonedRecoveriesDoNotStopTheNodeOfTheNext(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stopAll(c, c.Publish(files{"f": "two"}))
		last := c.Nodes[2]
		last.Start()
		for _, n := range c.Nodes[:2] {
			restoreRepo := keepFiles(t, c.RepoFile)
			recovery := recoveryOf(c, n)
			recovery.UpTo = 1
			_, err := recovery.Run(t.Context())
			check(t, err)
			restoreRepo()
		}
		last.Stop()
		recovery := recoveryOf(c, last)
		recovery.AbandonList = 2
		done, err := recovery.Run(t.Context())
		check(t, err)
		last.Start()
		time.Sleep(time.Minute)
		wantFiles(t, last, done.Version, files{"f": "two"})
	})
}

func TestTheNodeOfAnAbandonedRecoveryIsLeftBehindByTheNext(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		abandoned, recovered := c.Nodes[0], c.Nodes[1]
		stopAll(c, c.Publish(files{"f": "one"}))
		restoreRepo := keepFiles(t, c.RepoFile)
		first, err := recoveryOf(c, abandoned).Run(t.Context())
		check(t, err)
		restoreRepo()
		recovery := recoveryOf(c, recovered)
		recovery.AbandonList = 2
		second, err := recovery.Run(t.Context())
		if err != nil || second.Version <= first.Version {
			t.Fatalf("version %d after %d: %v", second.Version, first.Version, err)
		}
		recovered.Start()
		recovered.AwaitVersion(second.Version)

		settings := testrepo.Must(origin.LoadConfig(abandoned.ConfigFile))
		settings.Repo.Mirrors = []string{recovered.URL} // stands for a mirror that follows it
		check(t, settings.Save(abandoned.ConfigFile))
		abandoned.Start()
		awaitProblem(t, abandoned, "left behind")
	})
}

func TestARecoveryNamesTheNodesThatItCouldNotTell(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		c.Nodes[1].Start()
		done, err := recoveryOf(c, c.Nodes[0]).Run(t.Context())
		if err != nil || !slices.Equal(done.Untold, []string{c.Nodes[2].Address}) {
			t.Errorf("%+v, %v", done, err)
		}
	})
}

func TestARecoveryThatMissedARotationStillStopsTheOldNodes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		behind, rotated := c.Nodes[0], c.Nodes[1]
		behind.AwaitVersion(c.Publish(files{"f": "one"}))
		behind.Stop()
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		rotated.AwaitVersion(c.Publish(files{"f": "two"}))
		rotated.Stop()
		c.Nodes[2].Stop()
		restore := keepFiles(t, c.RepoFile, c.RootKey+".lists")
		check(t, os.Remove(c.RootKey+".lists"))
		first, err := recoveryOf(c, behind).Run(t.Context())
		check(t, err)
		behind.Start()
		behind.AwaitVersion(first.Version)
		rotated.Start()
		awaitProblem(t, rotated, "left behind")

		behind.Stop()
		rotated.Stop()
		restore()
		recovery := recoveryOf(c, rotated)
		_, err = recovery.Run(t.Context())
		wantRefusal(t, err, "an earlier recovery has stopped an old node")
		recovery.Without = append(recovery.Without, plan.AcknowledgedVersions)
		if second, err := recovery.Run(t.Context()); err != nil || second.Version <= first.Version {
			t.Errorf("version %d after %d: %v", second.Version, first.Version, err)
		}
	})
}
