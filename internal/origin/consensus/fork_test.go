package consensus

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

func (c *cluster) awaitFork(m *machine, subject string) {
	c.Helper()
	c.await("the fork to be found", func() bool { return strings.HasPrefix(m.status().Waiting, subject+" has another history") })
}

// addVoter starts a new member, and waits until the founder has seen it get its vote.
func (c *cluster) addVoter(founder *machine) {
	m := c.addMachine()
	c.start(m)
	_, err := c.onLeader(func(n *Node) error { return n.AddMember(c.Context(), m.Member) })
	c.must(err)
	c.await("its vote", func() bool { s := founder.status().Members[m.ID-1]; return s.Voter && s.Proven })
}

func (m *machine) name() string { return fmt.Sprintf("node %d at %s", m.ID, m.Addr) }

// A founder gets an empty disk and its first config while the others are down, and is wrongly founded again.
func TestAFounderWithAHistoryOfItsOwnIsFoundOut(t *testing.T) {
	for _, test := range []struct {
		name        string
		forkEntries int
		compact     bool
	}{
		{name: "shorter", forkEntries: 1},
		{name: "longer", forkEntries: 50},
		{name: "before the log begins", forkEntries: 1, compact: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			onCluster(t, 1, func(t *testing.T, c *cluster) {
				founder, _ := c.commit("a")
				for range 2 {
					c.addVoter(founder)
				}
				c.commit("b")
				c.expect("a", "b")
				others := c.machines[1:]
				if test.compact {
					for _, m := range others {
						m.node.Load().Compact(m.status().Applied)
					}
					time.Sleep(2 * time.Second)
				}
				c.stop(others...)
				c.reboot(founder)
				c.must(os.RemoveAll(founder.dir))
				listed := c.listed
				c.listed = listed[:1]
				c.start(founder)
				founder.node.Load().Found()
				c.listed = listed
				for range test.forkEntries {
					c.commit("forked")
				}

				c.start(others...)
				c.awaitFork(founder, "this node")
				c.awaitFork(others[0], founder.name())
				leader, _ := c.commit("c")
				if leader == founder || founder.status().Proven {
					t.Fatalf("the founder counts: %+v", founder.status())
				}

				// It makes no majority, and doesn't lead alone again.
				c.stop(others[0])
				c.expectNoQuorum()
				c.stop(c.machines...)
				c.start(founder)
				c.expectNoQuorum()
				if err := founder.node.Load().Vouch(); !errors.Is(err, fail.ErrUsage) {
					t.Errorf("a vouch got %v", err)
				}

				c.stop(founder)
				c.must(os.RemoveAll(founder.dir))
				c.start(c.machines...)
				c.expect("a", "b", "c")
			})
		})
	}
}

func TestOldDisksThatWereVouchedForDoNotMergeWithTheCurrentOne(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		current, restored := c.commit("a")
		c.expect("a")
		backups := map[*machine]string{}
		for _, m := range restored {
			backups[m] = c.TempDir()
			c.must(os.CopyFS(backups[m], os.DirFS(m.dir)))
		}
		c.commit("b")
		c.reboot(c.machines...)
		for _, m := range restored {
			m.dir = backups[m]
			c.start(m)
			c.vouch(m)
		}
		c.commit("c")

		c.start(current)
		c.awaitFork(current, "this node")
		c.awaitFork(restored[0], current.name())
	})
}

func TestANodeStopsIfItsStateMachineFindsASnapshotToBeOfAnotherHistory(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, others := c.commit("a")
		laggard := others[0]
		c.stop(laggard)
		c.commit("b")
		leader.node.Load().Compact(leader.status().Applied)
		time.Sleep(2 * time.Second)
		node, err := Start(c.config(laggard), &list{snapshotErr: ErrForked})
		c.must(err)
		laggard.node.Store(node)
		c.awaitFork(laggard, "this node")
	})
}

func TestARecoveryPrefersAnyLogToAForkedOne(t *testing.T) {
	forked := Log{Node: 1, image: replica.Image{Entries: entries(1, 9, 2), Taint: replica.Taint{Forked: true}}}
	other := Log{Node: 2, image: replica.Image{Entries: entries(1, 3, 1)}}
	for _, logs := range [][]Log{{forked, other}, {other, forked}} {
		if best, _ := choose(logs, ""); best.Node != other.Node {
			t.Errorf("chose the log of node %d", best.Node)
		}
	}
	if best, _ := choose([]Log{forked}, ""); best.Node != forked.Node {
		t.Error("the only log was not chosen")
	}
}
