package origin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
)

func TestAFullLeaderKeepsAPublishWaitingWhileAMemberRestarts(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		restarting := follower(c)
		restarting.Stop()
		full := diskOf(c.Leader())
		full.noNewPacks.Store(true)
		defer full.noNewPacks.Store(false)

		var publishing sync.WaitGroup
		publishing.Go(func() {
			if _, err := (change{Files: files{"g": "two"}}).Send(t.Context(), c.Client(c.AdminKey)); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(3 * time.Second)
		restarting.Start()
		publishing.Wait()
	})
}

func TestALeaderGivesWayToFollowersWithSomewhatMoreRoom(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		small := c.Leader()
		for _, n := range c.Nodes {
			limit(n, 52_000_000)
		}
		limit(small, 42_000_000)
		client := c.Client(c.AdminKey)
		id := begin(t, client)
		for i := range 220 {
			check(t, client.Upload(t.Context(), id, []object.Record{object.New([]byte(noise(byte(i), 100_000))).Record}))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestALeaderThatLosesFullPacketsGivesWay(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		narrow := c.Leader()
		narrow.LosesLargeWrites.Store(true)
		time.Sleep(time.Minute)
		if c.Leader() == narrow {
			t.Error("it still leads")
		}
	})
}
