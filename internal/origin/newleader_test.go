package origin_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// The upload begins while the client still takes the lost node for the leader, as one that is in flight does.
func TestLanesFollowANewLeader(t *testing.T) {
	for _, firstDistance := range []time.Duration{0, roundTrip} {
		t.Run(fmt.Sprint(firstDistance), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "first"})
				time.Sleep(time.Second) // for all to be proven
				first := c.Leader()
				var toOthers atomic.Int64
				client, sent := countingClientAt(t, c, func(address string) time.Duration {
					if address == config.ControlAddr(first.Address) {
						return firstDistance
					}
					toOthers.Add(1)
					return roundTrip
				})
				want := files{"g": noise(1, 3_000_000)}
				records, changes, err := change{Files: want}.Build()
				check(t, err)
				id := begin(t, client)
				first.Stop()
				check(t, client.UploadInAnyOrder(t.Context(), id, records))
				if toOthers.Load() < 3*someLanes {
					t.Errorf("it made only %d connections to the other nodes", toOthers.Load())
				}
				sent.wantOnceOverLanes(t, 3_000_000)
				outcome := testrepo.Must(client.Publish(t.Context(), request{ID: id}, testcluster.Sequence(changes)))
				wantFiles(t, c.Leader(), outcome.Version, want)
			})
		})
	}
}

// Lost echoes stand for those that a starved host is too slow to answer.
func TestALeaderWithUnevenHeartbeatsIsSlowToBlameItsLinks(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		time.Sleep(time.Second) // for all to be proven
		leader, slow := c.Leader(), follower(c)
		leader.LosesLargeWrites.Store(true)
		stutter := func(times int) {
			for range times {
				slow.Distance(600 * time.Millisecond)
				time.Sleep(time.Second)
				slow.Distance(time.Microsecond)
				time.Sleep(9 * time.Second)
			}
		}
		if stutter(6); c.Leader() != leader {
			t.Fatal("it gave way within a minute")
		}
		if stutter(6); c.Leader() == leader {
			t.Error("it still leads behind a black hole")
		}
	})
}
