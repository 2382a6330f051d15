package origin_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFarmOfBuildersLeavesAFixItsLanes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		client, wide := c.Client(c.AdminKey), 0
		for range 50 {
			wide += min(1, testrepo.Must(client.BeginWith(t.Context(), control.Opening{Staged: true})).Lanes)
		}
		if fix := testrepo.Must(client.Begin(t.Context())); wide == 0 || wide > 4 || fix.Lanes == 0 {
			t.Errorf("%d builders may open lanes, and the fix %d of them", wide, fix.Lanes)
		}
	})
}

// The leader dies while it is asked what it lacks, so no bytes have been offered to it.
func TestLanesOpenToANewLeaderBeforeItHasSaidWhatItLacks(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		first := c.Leader()
		client, sent := countingClientAt(t, c, func(address string) time.Duration {
			if address == config.ControlAddr(first.Address) {
				return 0
			}
			return roundTrip
		})
		id := begin(t, client)
		client.ExpectUpload(id, 42_000_000) // a routine change, and a large index
		first.Stop()
		testrepo.Must(client.Missing(t.Context(), id, nil))
		greeted := 0
		for conn := range sent.Range {
			greeted += min(1, int(conn.(*countedConn).written.Load()))
		}
		if greeted < 3*someLanes {
			t.Errorf("only %d connections have begun their handshakes", greeted)
		}
	})
}

func TestANodeThatIsBehindConnectsToAFarOneBeforeThereIsALeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		leader := c.Leader()
		others := otherNodes(c, leader)
		behind := others[0]
		behind.Distance(roundTrip) // which also keeps it from being the successor, with lanes of its own
		time.Sleep(10 * time.Second)
		behind.Cut(leader)
		leader.Cut(behind)
		time.Sleep(3 * time.Second)
		before := behind.Dials.Load()
		c.Publish(files{"f": "second"})
		time.Sleep(time.Second)
		if dials := behind.Dials.Load() - before; dials < 3*someLanes {
			t.Errorf("it made %d connections", dials)
		}
		before = behind.Dials.Load()
		c.Publish(files{"f": "third"})
		time.Sleep(time.Second)
		if dials := behind.Dials.Load() - before; dials > someLanes {
			t.Errorf("it made %d more", dials)
		}
	})
}

func TestALeaderOpensLanesWhileItsFirstCommitWaitsForACatchUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader := c.Leader()
		others := otherNodes(c, leader)
		behind := others[0]
		behind.AwaitVersion(c.Publish(files{"f": "first"}))
		time.Sleep(time.Second) // for all to be proven
		behind.Stop()
		version := c.Publish(files{"g": noise(1, 2_000_000)})
		others[1].Stop()
		leader.Stop()
		leader.Distance(roundTrip)
		behind.ThrottleAll(250_000)
		before := leader.Dials.Load()
		leader.Start()
		behind.Start()
		time.Sleep(5 * time.Second)
		if status, _ := get(fmt.Sprintf("%s/v/%d/", behind.URL, version)); status == http.StatusOK {
			t.Fatal("the follower has caught up already")
		}
		if dials := leader.Dials.Load() - before; dials < 200 {
			t.Errorf("the leader has made %d connections", dials)
		}
	})
}

func TestAnUploadsCallsToANewLeaderMakeNoHandshakes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		time.Sleep(time.Second) // for all to be proven
		first := c.Leader()
		client, sent := countingClientAt(t, c, func(address string) time.Duration {
			if address == config.ControlAddr(first.Address) {
				return 0
			}
			return roundTrip
		})
		id := begin(t, client)
		client.ExpectUpload(id, 10_000_000)
		first.Stop()
		testrepo.Must(client.Missing(t.Context(), id, nil))
		time.Sleep(time.Second)
		before, _, _ := sent.count()
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() { testrepo.Must(client.Missing(t.Context(), id, nil)) })
		}
		calls.Wait()
		if after, _, _ := sent.count(); after > before {
			t.Errorf("four calls made %d more connections", after-before)
		}
	})
}

// Any new draw from a large fleet would have mirrors that the survey during the election didn't ask.
func TestRestartedNodesDoNotWaitAgainForOtherMirrorsOfALargeFleet(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		c.Nodes[0].AwaitVersion(version)
		var frozen atomic.Bool
		const mirrors = 40
		for i := range mirrors {
			newStandIn(t, c, fmt.Sprint("m", i), c.Nodes[0], func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if frozen.Load() {
						<-r.Context().Done()
						return
					}
					next.ServeHTTP(w, r)
				})
			}).checkIn(version)
		}
		time.Sleep(8 * time.Second)
		for _, n := range c.Nodes {
			if list := testrepo.Must(signedList(t.Context(), c, n)); len(list.Mirrors) != mirrors {
				t.Fatalf("%s lists %d mirrors", n.Address, len(list.Mirrors))
			}
		}
		frozen.Store(true)
		for _, n := range c.Nodes {
			n.Reboot()
			n.Distance(75 * time.Millisecond)
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		began := time.Now()
		begin(t, c.Client(c.AdminKey))
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("publishing resumed after %v", took)
		}
	})
}

func TestGrantsThatQueueAtAFarOriginDoNotTimeOut(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		var granting sync.WaitGroup
		for i := range 40 {
			client := testrepo.Must(control.Open(c.Repo, c.AdminKey, 20*roundTrip))
			defer client.Close()
			granting.Go(func() {
				grant := control.Grant{Name: fmt.Sprint("m", i), Role: credential.Mirror, Key: fmt.Sprintf("%064d", i)}
				if _, err := control.AddGrant.Do(t.Context(), client, grant); err != nil {
					t.Error(err)
				}
			})
		}
		granting.Wait()
	})
}

// timeRestartOfTwo has a far follower miss some publishes, and restarts it and the leader without the third node. It returns how long
// the next publish takes. The throttle is what one connection carries at 150 ms and 0.5% loss.
func timeRestartOfTwo(c *cluster, missed ...files) time.Duration {
	leader := c.Leader()
	others := otherNodes(c, leader)
	behind := others[0]
	behind.AwaitVersion(c.Publish(files{"f": "first"}))
	time.Sleep(time.Second) // for all to be proven
	behind.Stop()
	for _, some := range missed {
		c.Publish(some)
	}
	others[1].Stop()
	leader.Stop()
	leader.Distance(75 * time.Millisecond)
	behind.Distance(75 * time.Millisecond)
	behind.Throttle(170_000)
	leader.Start()
	behind.Start()
	began := time.Now()
	c.Publish(files{"fix": "urgent"})
	return time.Since(began)
}

func TestANewLeaderPushesWhatAFarFollowerThatItNeedsHasMissed(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		took := timeRestartOfTwo(c, files{"g": noise(1, 10_000_000)}, files{"h": noise(2, 10_000_000)})
		if took > 5*time.Second {
			t.Errorf("the publish waited %v", took)
		}
	})
}

// Only the largest objects are pushed, and the log's entries have one connection.
func TestKnownAPublishWaitsUnderFiveSecondsForAFarFollowerThatMissedManyFiles(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		var missed []files
		for i := range 36 {
			some := files{}
			for j := range 400 {
				name := fmt.Sprint(i, "/", object.Sum([]byte{byte(i), byte(j), byte(j >> 8)}))
				some[name] = name
			}
			missed = append(missed, some)
		}
		var fault error
		if took := timeRestartOfTwo(c, missed...); took > 5*time.Second {
			fault = fmt.Errorf("it waited %v", took)
		}
		testbug.Known(t, "new-far-failover-waits-over-5s", fault)
	})
}
