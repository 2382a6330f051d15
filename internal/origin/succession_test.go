package origin_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// onFive runs a test on a cluster at version 1, with its followers in the order of the chain.
func onFive(t *testing.T, test func(t *testing.T, c *cluster, leader *testcluster.Node, followers []*testcluster.Node)) {
	onDisks(t, 5, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		for _, n := range c.Nodes {
			n.AwaitVersion(version)
			t.Cleanup(diskOf(n).mend) // or it couldn't stop cleanly
		}
		leader := c.Leader()
		test(t, c, leader, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == leader }))
	})
}

func (d *disk) fill() {
	d.room.Store(0)
	d.onWrite(func() error { return syscall.ENOSPC })
}

// The log has its quorum throughout and no entry waits, so nothing else would move the lead.
func TestALeaderWhoseQuorumNeedsAFullDiskGivesWay(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(leader, follower *testcluster.Node){
		"unheard":   func(leader, follower *testcluster.Node) { follower.Cut(leader) },
		"unreached": (*testcluster.Node).Cut,
	} {
		t.Run(name, func(t *testing.T) {
			onFive(t, func(t *testing.T, c *cluster, leader *testcluster.Node, followers []*testcluster.Node) {
				diskOf(followers[2]).room.Store(0)
				cut(leader, followers[0])
				cut(leader, followers[1])
				testcluster.Eventually(t, func() error {
					if c.Leader() == leader {
						return errors.New("it still leads")
					}
					return nil
				})
				diskOf(followers[2]).fill()
				want := files{"g": noise(1, 600_000)}
				wantFiles(t, followers[3], c.Publish(want), want)
			})
		})
	}
}

func TestAPublishOutlastsAFullDiskAndTwoCutLinks(t *testing.T) {
	t.Parallel()
	const limit = 5 * time.Second
	for name, spoil := range map[string]func(*disk){
		"full": (*disk).fill,
		// It misses only the fetch ahead, so the leader stays, and must stop waiting for the other two.
		"full for a second": func(d *disk) {
			d.onWrite(func() error { return syscall.ENOSPC })
			time.AfterFunc(time.Second, d.mend)
		},
		"failing": func(d *disk) { d.onWrite(func() error { return syscall.EIO }) },
	} {
		t.Run(name, func(t *testing.T) {
			onFive(t, func(t *testing.T, c *cluster, leader *testcluster.Node, followers []*testcluster.Node) {
				spoil(diskOf(followers[2]))
				followers[0].Cut(leader)
				followers[1].Cut(leader)
				want, began := files{"g": "two"}, time.Now()
				version := c.Publish(want)
				if took := time.Since(began); took > limit {
					t.Errorf("the publish took %v", took)
				}
				wantFiles(t, followers[3], version, want)
			})
		})
	}
}

func TestTheLeadStaysWhereNobodyWouldDoBetter(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(followers []*testcluster.Node){
		"one full and two down": func(followers []*testcluster.Node) {
			followers[0].Stop()
			followers[1].Stop()
			diskOf(followers[2]).room.Store(0)
		},
		"three full": func(followers []*testcluster.Node) {
			for _, n := range followers[:3] {
				diskOf(n).room.Store(0)
			}
		},
		"a long transfer": func(followers []*testcluster.Node) {
			for _, n := range followers {
				n.Throttle(50_000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onFive(t, func(t *testing.T, c *cluster, leader *testcluster.Node, followers []*testcluster.Node) {
				spoil(followers)
				c.Publish(files{"g": noise(1, 600_000)})
				for range 20 { // several of the leader's reviews
					if time.Sleep(100 * time.Millisecond); c.Leader() != leader {
						t.Fatal("the lead has moved")
					}
				}
			})
		})
	}
}

// A leader that finds too little room gives way if it can, and otherwise calls its followers before each entry.
func TestLateAnswersDoNotCountAsALackOfRoom(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		time.Sleep(2 * time.Second) // for every connection to open
		leader := c.Leader()
		leader.Delay(1200 * time.Millisecond)
		for range 10 {
			if time.Sleep(time.Second); c.Leader() != leader {
				t.Fatal("the lead has moved")
			}
		}
		began := time.Now()
		c.Publish(files{"f": "two"})
		if took := time.Since(began); took > time.Second || c.Leader() != leader {
			t.Errorf("a publish took %v, or the lead has moved", took)
		}
	})
}
