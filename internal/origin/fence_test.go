package origin_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestARecoveryOnANodeThatWasLeftBehindReusesNoNumber(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, leftBehind := c.Nodes[0], c.Nodes[1]
		stopAll(c, c.Publish(files{"f": "one"}))
		leftBehind.Start()
		restoreRepo := keepFiles(t, c.RepoFile)
		first, err := recoveryOf(c, recovered).Run(t.Context())
		check(t, err)

		leftBehind.Stop()
		restoreRepo()
		check(t, os.Remove(c.RootKey+".lists"))
		second, err := recoveryOf(c, leftBehind).Run(t.Context())
		if err != nil || second.Version <= first.Version {
			t.Errorf("version %d after %d: %v", second.Version, first.Version, err)
		}
	})
}

func TestANodeThatWasLeftBehindGivesNoVoteAndTakesNoEntry(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, survivor, returning := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				stopAll(c, c.Publish(files{"f": "one"}))
				survivor.Start()
				_, err := recoveryOf(c, recovered).Run(t.Context())
				check(t, err)
				if restarts {
					survivor.Stop()
					survivor.Start()
				}
				time.Sleep(time.Minute)
				log := filepath.Join(survivor.Dir, "log", "log")
				before := testrepo.Must(os.ReadFile(log))

				returning.Start()
				time.Sleep(time.Minute)
				if !bytes.Equal(before, testrepo.Must(os.ReadFile(log))) {
					t.Error("it has made a majority with a node that came back")
				}
				_, err = change{Files: files{"g": "lost"}}.Send(t.Context(), c.Client(c.AdminKey))
				wantRefusal(t, err, "left behind")
			})
		})
	}
}

func TestANodeThatIsLeftBehindWhileItFollowsTakesNoMoreEntries(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		recovered := c.Nodes[0]
		stopAll(c, 1)
		_, err := recoveryOf(c, recovered).Run(t.Context())
		check(t, err)
		var saved struct{ Lists [][]byte }
		check(t, durable.ReadJSON(c.RootKey+".lists", &saved))
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		c.Publish(files{"f": "two"})
		client := c.Client(c.AdminKey)
		id := begin(t, client)

		onlyFollower := c.Repo
		onlyFollower.Origins = []string{othersThan(c, c.Leader())[1].Address}
		teller := testrepo.Must(control.Open(onlyFollower, c.AdminKey, time.Minute))
		defer teller.Close()
		testrepo.Must(control.Fence.Do(t.Context(), teller, saved.Lists[1]))
		if _, err := control.Settle.Do(t.Context(), client, id); err == nil {
			t.Error("the leader committed an entry with its help")
		}
	})
}
