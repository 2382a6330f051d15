package origin_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func headAt(t *testing.T, c *cluster, at time.Time) (uint64, error) {
	reader := testrepo.Must(session.Open(session.Options{Repo: c.Repo, StateDir: t.TempDir(), Timeout: time.Minute}))
	defer reader.Close()
	return reader.HeadAt(t.Context(), at)
}

func wantHeadAt(t *testing.T, c *cluster, at time.Time, want uint64) {
	t.Helper()
	if got, err := headAt(t, c, at); err != nil || got != want {
		t.Errorf("got version %d and %v, want %d", got, err, want)
	}
}

// publishTwice returns the first version, and a time at which it was the head.
func publishTwice(c *cluster) (version uint64, at time.Time) {
	version = c.Publish(files{"f": "two"})
	time.Sleep(3 * time.Second)
	at = time.Now()
	time.Sleep(3 * time.Second)
	c.Publish(files{"f": "three"})
	return version, at
}

func TestOneSlowClockDatesNoVersionAndEndsNoKey(t *testing.T) {
	for name, slowDown := range map[string]func(*testing.T, *cluster) (mend func()){
		"a slightly slow leader": func(_ *testing.T, c *cluster) func() {
			c.Leader().ClockError.Store(int64(-50 * time.Second))
			return func() {}
		},
		"beside a dead node": func(_ *testing.T, c *cluster) func() {
			others := otherNodes(c, c.Leader())
			for _, n := range c.Nodes {
				n.Stop()
			}
			others[0].ClockError.Store(int64(-2 * time.Hour))
			for _, n := range otherNodes(c, others[1]) {
				n.Start()
			}
			return others[1].Start
		},
		"of a removed node": func(t *testing.T, c *cluster) func() {
			leader := c.Leader()
			for _, n := range otherNodes(c, leader) {
				n.ClockError.Store(int64(-2 * time.Hour))
				time.Sleep(10 * time.Second)
				check(t, c.Admin.RemoveMember(t.Context(), n.Address))
			}
			c.Repo.Origins = []string{leader.Address}
			c.Admin = testrepo.Must(admin.Open(c.RepoFile, c.AdminKey, time.Minute))
			t.Cleanup(c.Admin.Close)
			return func() { leader.Stop(); leader.Start() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				time.Sleep(2 * time.Second)
				mend := slowDown(t, c)
				time.Sleep(10 * time.Second)
				version, at := publishTwice(c)
				key := c.GrantWith(credential.Publisher, "job", admin.Limits{TTL: new(time.Hour)})
				mend()
				time.Sleep(10 * time.Second)
				wantHeadAt(t, c, at, version)
				begin(t, c.Client(key))
			})
		})
	}
}

func TestAVersionIsNotDatedBeforeTheOutageThatHeldItUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		first := c.Publish(files{"f": "one", "g": "one"})
		time.Sleep(2 * time.Second)
		client, others := c.Client(c.AdminKey), otherNodes(c, c.Leader())
		id := begin(t, client)
		_, changes, err := change{Delete: []string{"f"}}.Build()
		check(t, err)
		others[0].Stop()
		others[1].Stop()
		time.AfterFunc(8*time.Second, others[0].Start)
		at := time.Now().Add(4 * time.Second)
		testrepo.Must(client.Publish(t.Context(), request{ID: id, Overwrite: true}, testcluster.Sequence(changes)))
		time.Sleep(3 * time.Second)
		if got, err := headAt(t, c, at); err == nil && got != first {
			t.Errorf("got version %d", got)
		}
	})
}

func TestDatesOutlastARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		const burst = 20
		for i := range burst {
			c.Publish(files{"f": fmt.Sprint(i)})
		}
		at := time.Now().Add(time.Second)
		time.Sleep(3 * time.Second)
		c.Nodes[0].Stop()
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		c.Nodes[0].Start()
		wantHeadAt(t, c, at, burst)
	})
}

func TestAHeldVersionKeepsItsTimeOnceItsSuccessorHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		version, at := publishTwice(c)
		c.Publish(files{"f": "four"})
		for range 15 {
			get(fmt.Sprintf("%s/v/%d/f", c.Leader().URL, version))
			time.Sleep(time.Second)
		}
		wantHeadAt(t, c, at, version)
	})
}

func TestALeaderThatReadsNoOtherClockEndsNoKey(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.GrantWith(credential.Publisher, "ci", lasting(time.Hour)))
		time.Sleep(2 * time.Second)
		wrong := c.Leader()
		others := otherNodes(c, wrong)
		others[0].Stop()
		c.Publish(files{"f": "one"}) // so that only the wrong node can be elected
		others[1].Stop()
		wrong.Stop()
		wrong.ClockError.Store(int64(year))
		others[0].ClockHangs.Store(true)
		wrong.Start()
		others[0].Start()
		time.Sleep(time.Minute)
		others[0].ClockHangs.Store(false)
		time.Sleep(10 * time.Second)
		begin(t, client)
	})
}

// The clock's jump stands for the time that the commit took.
func TestASecondHasOneVersionJustAfterALateCommit(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		const took = 5 * time.Second
		c.Publish(files{"f": "one"})
		time.Sleep(3 * took)
		c.Nodes[0].ClockError.Store(int64(-took))
		c.Publish(files{"f": "two"})
		c.Nodes[0].ClockError.Store(0)
		at := time.Now().Add(-took + time.Second)
		atOnce, err := headAt(t, c, at)
		check(t, err)
		time.Sleep(took)
		wantHeadAt(t, c, at, atOnce)
	})
}

func TestAnAskerWhoseClockIsAheadWaitsForTheOrigins(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const ahead = 10 * time.Second
		for _, n := range c.Nodes {
			n.ClockError.Store(int64(-ahead))
		}
		time.Sleep(2 * ahead)
		first := c.Publish(files{"f": "one"})
		at := time.Now()
		var asking sync.WaitGroup
		asking.Go(func() { wantHeadAt(t, c, at, first+1) })
		time.Sleep(ahead / 2)
		c.Publish(files{"f": "two"})
		asking.Wait()
	})
}
