package origin_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// These would stop a simulated clock: their disks hang under the store's locks,
// or their publishers never wait. So they run on real sockets and timers, apart
// from the other tests, and hold however long a step takes and wherever the lead goes.
func TestOnRealTimers(t *testing.T) {
	t.Run("a leader with a hung disk gives way", aLeaderWithAHungDiskGivesWay)
	t.Run("a hung disk is no progress", aHungDiskIsNoProgress)
	t.Run("publishes land once through rotations and the loss of leaders", publishesLandOnce)
}

// hang blocks every write until the test ends.
func (d *disk) hang(t *testing.T) {
	d.onWrite(func() error { <-t.Context().Done(); return nil })
}

func aLeaderWithAHungDiskGivesWay(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withDisks(3))
	c.Publish(files{"f": "one"})
	diskOf(c.Leader()).hang(t)
	c.Publish(files{"g": noise(1, 600_000)})
}

func aHungDiskIsNoProgress(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withDisks(1))
	c.Publish(files{"f": "one", "g": "two"})
	diskOf(c.Nodes[0]).hang(t)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	// Unavailable says that the timeout was too short for this machine even to send the publish.
	err := fail.ErrUnavailable
	for timeout := 2 * time.Second; errors.Is(err, fail.ErrUnavailable); timeout *= 2 {
		client, openErr := control.Open(c.Repo, c.AdminKey, timeout)
		check(t, openErr)
		_, err = change{Request: request{Overwrite: true}, Delete: []string{"f"}}.Send(ctx, client)
		client.Close()
	}
	if wantError(t, err, fail.ErrUnknownOutcome); ctx.Err() != nil {
		t.Fatal("the client's timeout never fired")
	}
}

func publishesLandOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3})
	client := c.Client(c.AdminKey)
	var mu sync.Mutex
	acknowledged := files{}
	count := func() int { mu.Lock(); defer mu.Unlock(); return len(acknowledged) }
	var publishing sync.WaitGroup
	var stop atomic.Bool
	for p := range 3 {
		publishing.Go(func() {
			for i := 0; !stop.Load(); i++ {
				path := fmt.Sprintf("%d/%d", p, i)
				if outcome, err := (change{Files: files{path: path}}).Send(t.Context(), client); err != nil || !outcome.Made {
					t.Errorf("%s: %+v, %v", path, outcome, err)
					return
				}
				mu.Lock()
				acknowledged[path] = path
				mu.Unlock()
			}
		})
	}
	for range 3 {
		_, err := c.Admin.Rotate(t.Context(), c.RootKey) // the publishes never let up
		check(t, err)
		leader := c.Leader()
		leader.Stop()
		target := count() + 6
		testcluster.Eventually(t, func() error {
			if count() < target {
				return errors.New("publishing has not resumed")
			}
			return nil
		})
		leader.Start()
	}
	stop.Store(true)
	publishing.Wait()
	if head := c.Publish(nil); head != uint64(count()) {
		t.Fatalf("%d publishes made %d versions", count(), head)
	}
	for _, n := range c.Nodes {
		wantFiles(t, n, uint64(count()), acknowledged)
	}
}
