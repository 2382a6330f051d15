package origin_test

import (
	"sync"
	"testing"
	"time"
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
