package origin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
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
		small, client := c.Leader(), c.Client(c.AdminKey)
		id := begin(t, client)
		upload := func(seed byte) {
			check(t, client.Upload(t.Context(), id, []object.Record{object.New([]byte(noise(seed, 100_000))).Record}))
			time.Sleep(100 * time.Millisecond)
		}
		for seed := range byte(40) {
			upload(seed)
		}
		for _, n := range c.Nodes {
			diskOf(n).room.Store(7_000_000) // too little for all of the upload a second time
		}
		diskOf(small).room.Store(0)
		upload(40)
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
