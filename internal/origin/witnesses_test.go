package origin_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// listedFleet returns mirrors m0, m1 and so on, which the origin lists at version 1. Their addresses are dead while cut is set.
func listedFleet(t *testing.T, c *cluster, size int, cut *atomic.Bool) (mirrors []standIn) {
	c.Publish(files{"f": "one"})
	for i := range size {
		mirrors = append(mirrors, newStandIn(t, c, fmt.Sprint("m", i), c.Leader(), abortingWhile(cut)))
	}
	checkInWith(mirrors, 30*time.Second)
	if list := testrepo.Must(signedList(t.Context(), c, c.Leader())); len(list.Mirrors) != size {
		t.Fatalf("%d of %d mirrors are listed", len(list.Mirrors), size)
	}
	return mirrors
}

// checkInWith lets some time pass, in which only these mirrors check in.
func checkInWith(mirrors []standIn, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(5 * time.Second) {
		for _, m := range mirrors {
			m.checkIn(1)
		}
	}
}

func TestOnlyAChangeThatCouldComeBackSkipsTheWaitForASilentNode(t *testing.T) {
	for _, test := range []struct {
		mirrors  int
		absence  time.Duration
		stage    string
		takesOut bool
		waits    bool
	}{
		{0, 50 * time.Second, "", false, false},
		{0, 70 * time.Second, "", false, true},
		{1, 5 * time.Minute, "", false, false},
		{1, 50 * time.Second, "s", false, false},
		{0, 70 * time.Second, "s", false, true},
		{1, 50 * time.Second, "s", true, true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				mirrors := listedFleet(t, c, test.mirrors, new(atomic.Bool))
				silent := follower(c)
				silent.Stop()
				defer testcluster.Network.ListenAt(silent.Address).Close()
				checkInWith(mirrors, test.absence)
				client := c.Client(c.AdminKey)
				begin(t, client) // which finds the leader
				began := time.Now()
				testrepo.Must(change{Request: request{Stage: test.stage, Intent: &control.Intent{TakesOut: test.takesOut}}, Files: files{"g": "two"}}.Send(t.Context(), client))
				if took := time.Since(began); (took > time.Second) != test.waits {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestPublishingOutlastsAVoterAndMostMirrors(t *testing.T) {
	for _, test := range []struct{ size, alive int }{{1, 0}, {9, 0}, {27, 18}, {20, 2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				mirrors := listedFleet(t, c, test.size, new(atomic.Bool))
				follower(c).Stop()
				checkInWith(mirrors[:test.alive], 2*time.Minute)
				c.Publish(files{"f": "two"})
			})
		})
	}
}

func TestAMajorityThatMissesAVoterPublishesOnlyWithATenthOfALargeFleet(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		mirrors := listedFleet(t, c, 20, new(atomic.Bool))
		c.Grant(credential.Publisher, "thief")
		absent := follower(c)
		absent.Stop()
		checkInWith(mirrors[:2], 2*time.Minute) // after which only those are listed
		c.Publish(files{"f": "two"})

		checkInWith(mirrors[:1], 40*time.Second)
		awaitProblem(t, c.Leader(), "19 of 20 mirrors")
		for _, n := range otherNodes(c, absent) {
			n.Stop()
			n.Start()
		}
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"f": "lost"}), "slipway member remove "+absent.Address)
		check(t, c.Admin.Revoke(t.Context(), "thief"))
		check(t, c.Admin.RemoveMember(t.Context(), absent.Address))
		c.Publish(files{"f": "three"})
	})
}

func TestAMirrorThatIsAccountedForIsNoSignOfACut(t *testing.T) {
	for name, account := range map[string]func(*testing.T, *cluster, standIn) (stillThere []standIn){
		"revoked": func(t *testing.T, c *cluster, _ standIn) []standIn {
			check(t, c.Admin.Revoke(t.Context(), "m0"))
			return nil
		},
		"stopped": func(t *testing.T, _ *cluster, m standIn) []standIn {
			testrepo.Must(m.client.CheckIn(t.Context(), fleet.Report{URL: m.url, Version: 1, Leaving: true}))
			return nil
		},
		"moved": func(t *testing.T, c *cluster, m standIn) []standIn {
			m.url = newStandIn(t, c, "unused", c.Leader(), honestly).url
			return []standIn{m}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				var dead atomic.Bool
				mirrors := listedFleet(t, c, 10, &dead)
				follower(c).Stop()
				checkInWith(mirrors[:1], time.Minute)
				dead.Store(true)
				checkInWith(account(t, c, mirrors[0]), time.Minute)
				c.Publish(files{"f": "two"})
			})
		})
	}
}

func TestTheNextLeaderDoesNotWaitForMirrorsThatStoppedCleanly(t *testing.T) {
	simulate(t, 5, func(t *testing.T, c *cluster) {
		mirrors := listedFleet(t, c, 10, new(atomic.Bool))
		follower(c).Stop()
		checkInWith(mirrors, 10*time.Second)
		for _, m := range mirrors {
			testrepo.Must(m.client.CheckIn(t.Context(), fleet.Report{URL: m.url, Version: 1, Leaving: true}))
		}
		time.Sleep(40 * time.Second)
		c.Publish(files{"f": "two"})
		c.Leader().Stop()
		c.Publish(files{"f": "three"})
	})
}

func TestAMajorityThatIsCutOffReplacesNoKeyAndWarnsTheAdmin(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		var dead atomic.Bool
		listedFleet(t, c, 1, &dead)
		check(t, c.Admin.CheckInTouch(t.Context()))
		follower(c).Stop()
		dead.Store(true)
		time.Sleep(40 * time.Second)
		_, err := c.Admin.Rotate(t.Context(), c.RootKey)
		wantRefusal(t, err, "may have been recovered")
		wantError(t, c.Admin.CheckInTouch(t.Context()), fail.ErrUnavailable)

		check(t, c.Admin.Revoke(t.Context(), "m0"))
		check(t, c.Admin.CheckInTouch(t.Context()))
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
	})
}

func TestACheckInGetsTheHeartbeatAndCanBringARecovery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		var dead atomic.Bool
		mirror := listedFleet(t, c, 1, &dead)[0]
		testrepo.Must(testrepo.Must(c.Repo.Chain()).OpenHeartbeat(mirror.checkIn(1).Heartbeat))
		dead.Store(true)
		stopAll(c, 1)
		options := recoveryOf(c, c.Nodes[0])
		options.Without = append(options.Without, "silent-mirrors")
		testrepo.Must(options.Run(t.Context()))
		var saved struct{ Lists [][]byte }
		check(t, durable.ReadJSON(c.RootKey+".lists", &saved))
		meet(c.Nodes[1:]...)
		mirror.checkIn(1)

		_, err := control.CheckIn.Do(t.Context(), mirror.client, fleet.Report{URL: mirror.url, Version: 1, Recovery: saved.Lists[1]})
		wantRefusal(t, err, "left behind")
		wantNoPublish(t, c)
	})
}

func TestARestartForgetsNoMirrorThatStoppedCleanly(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		mirrors := listedFleet(t, c, 10, new(atomic.Bool))
		dead := follower(c)
		dead.Stop()
		checkInWith(mirrors, 10*time.Second)
		for _, m := range mirrors {
			testrepo.Must(m.client.CheckIn(t.Context(), fleet.Report{URL: m.url, Version: 1, Leaving: true}))
		}
		time.Sleep(40 * time.Second)
		for _, n := range othersThan(c, dead) {
			n.Shutdown()
		}
		meet(othersThan(c, dead)...)
		c.Publish(files{"f": "two"})
	})
}
