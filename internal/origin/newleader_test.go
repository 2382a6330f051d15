package origin_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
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

// The farther follower's own requests would take over a minute.
func TestANewLeaderFinishesTheLastOnesPushToTheFartherFollower(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		followers := otherNodes(c, leader)
		near, far := followers[0], followers[1]
		leader.DelayFrom(far, roundTrip)
		near.DelayFrom(far, roundTrip)
		time.Sleep(30 * time.Second) // for both to notice
		far.Throttle(10_000)
		leader.StallLargeWritesTo(far)
		fix := files{"fix": noise(1, 1_500_000)}
		version := c.Publish(fix)
		time.Sleep(roundTrip) // for the request that names what was pushed
		leader.Stop()
		began := time.Now()
		c.Publish(files{"next": "one"})
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the next publish took %v", took)
		}
		wantFiles(t, far, version, fix)
	})
}

func TestARequestGoesNoSecondTimeToALeaderThatHadAllOfItsUpload(t *testing.T) {
	for _, sentToTheFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(sentToTheFirst), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "first"})
				time.Sleep(time.Second) // for all to be proven
				client := c.Client(c.AdminKey)
				records, changes, err := change{Files: files{"g": "one", "h": "two"}}.Build()
				check(t, err)
				id := begin(t, client)
				if sentToTheFirst {
					check(t, client.Upload(t.Context(), id, records[:1]))
				}
				c.Leader().Stop()
				testrepo.Must(client.Missing(t.Context(), id, []object.ID{records[0].ID}))
				check(t, client.Upload(t.Context(), id, records))
				resent := false
				testrepo.Must(client.Publish(t.Context(), request{ID: id, OnNewLeader: func(context.Context) { resent = true }}, testcluster.Sequence(changes)))
				if resent != sentToTheFirst {
					t.Errorf("resent is %v", resent)
				}
			})
		})
	}
}

func TestANewLeaderPushesNoObjectAgainWhenItIsAskedAboutIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second) // for the successor to open its lanes
		client, lost := c.Client(c.AdminKey), c.Leader()
		id := begin(t, client)
		lost.Stop()
		const size = 1_000_000
		records, _, err := change{Files: files{"g": noise(1, size)}}.Build()
		check(t, err)
		check(t, client.Upload(t.Context(), id, records))
		var ids []object.ID
		for _, record := range records {
			ids = append(ids, record.ID)
		}
		testrepo.Must(client.Missing(t.Context(), id, ids))
		time.Sleep(2 * time.Second)
		for _, n := range otherNodes(c, c.Leader()) {
			if n == lost {
				continue
			}
			if got := testrepo.Must(n.Reader().Status(t.Context())).FetchedBytes; got < size/2 || got > size*3/2 {
				t.Errorf("the follower got %d bytes", got)
			}
		}
	})
}
