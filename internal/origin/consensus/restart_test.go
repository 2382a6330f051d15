package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// expectNoQuorum checks that no running node answers a read or leads.
func (c *cluster) expectNoQuorum() {
	c.Helper()
	for _, m := range c.machines {
		if node := m.node.Load(); node != nil {
			ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
			err := node.ReadBarrier(ctx)
			cancel()
			if err == nil || node.Status().Leading {
				c.Fatalf("node %d has a quorum, with %q", m.ID, m.state.all())
			}
		}
	}
}

// move starts a stopped node on a copy of its folder, and returns the old one.
func (c *cluster) move(m *machine) (old string) {
	old = m.dir
	m.dir = c.copyFolder(m)
	c.start(m)
	c.awaitProven(m)
	return old
}

// vouch tries for as long as the node says that it is too early, and returns how long that was.
func (c *cluster) vouch(m *machine) time.Duration {
	c.Helper()
	for began := time.Now(); ; time.Sleep(tickInterval) {
		if err := m.node.Load().Vouch(); !errors.Is(err, fail.ErrUnavailable) {
			c.must(err)
			return time.Since(began)
		}
	}
}

func TestAMarkLastsWhileItsProcessRunsAndAMinuteMore(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		_, others := c.commit("a")
		m := others[0]
		c.stop(others[1])
		time.Sleep(2 * replica.MarkLifetime) // with nothing to write
		c.stop(m)
		time.Sleep(time.Minute)
		c.start(m)
		c.commit("b")

		c.stop(m)
		time.Sleep(replica.MarkLifetime + time.Second)
		c.start(m)
		c.expectNoQuorum()
		if waited := c.vouch(m); waited > 0 {
			t.Errorf("a node that has not moved took %v over its vouch", waited)
		}
		c.expect("a", "b")
	})
}

func TestANodeThatWasVouchedForElsewhereDoesNotCountOnTheMachineThatItLeft(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, others := c.commit("a")
		laggard, moved := others[0], others[1]
		c.expect("a")
		c.stop(laggard, moved)
		oldDir, oldMarks := moved.dir, moved.markDir
		moved.dir, moved.markDir = c.copyFolder(moved), c.TempDir() // block by block
		c.start(moved)
		c.vouch(moved)
		c.commit("b")

		c.stop(leader, moved)
		moved.dir, moved.markDir = oldDir, oldMarks
		c.start(laggard, moved)
		c.expectNoQuorum()
		c.start(leader)
		c.expect("a", "b")
	})
}

func TestAVouchOnACloneOfTheMachineOutwaitsTheOriginalsMark(t *testing.T) {
	onCluster(t, 1, func(t *testing.T, c *cluster) {
		m, _ := c.commit("a")
		c.reboot(m)
		c.editPlace(m, func(last *place) { last.Boot = "the original's" })
		c.start(m)
		if waited := c.vouch(m); waited <= replica.MarkLifetime {
			t.Errorf("the vouch took %v", waited)
		}
		c.expect("a")
	})
}

func (c *cluster) editPlace(m *machine, edit func(*place)) {
	log := &logFile{path: filepath.Join(m.dir, "log")}
	last := log.readPlace()
	edit(&last)
	c.must(log.recordPlace(last))
}

func TestARecoveredLogNeedsNoVouchOnlyAtItsFirstStartBeforeAReboot(t *testing.T) {
	for _, fault := range []string{"rolled back", "rolled back and rebooted"} {
		t.Run(fault, func(t *testing.T) {
			onCluster(t, 1, func(_ *testing.T, c *cluster) {
				m, _ := c.commit("a")
				c.stop(m)
				c.name = "recovered"
				c.must(Recover(c.config(m), Survivors{}, new(list), func(Choice) ([]byte, error) { return []byte("r"), nil }))
				snapshot := c.copyFolder(m)
				time.Sleep(time.Hour)
				c.start(m)
				c.commit("b")

				c.stop(m)
				m.dir = snapshot
				if fault == "rolled back and rebooted" {
					c.reboot(m)
					c.editPlace(m, func(last *place) { last.Boot = "an earlier one" })
				}
				c.start(m)
				c.expectNoQuorum()
			})
		})
	}
}

func TestTheFolderThatANodeLeftIsAnOldDisk(t *testing.T) {
	for _, to := range []string{"another disk", "another machine"} {
		t.Run(to, func(t *testing.T) {
			onCluster(t, 3, func(_ *testing.T, c *cluster) {
				leader, others := c.commit("a")
				laggard, moved := others[0], others[1]
				c.expect("a")
				c.stop(moved)
				oldMarks := moved.markDir
				if to == "another machine" {
					moved.markDir = c.TempDir()
				}
				oldDir := c.move(moved)
				c.stop(laggard)
				c.commit("b")

				c.stop(leader, moved)
				moved.dir = oldDir
				moved.markDir = oldMarks
				c.start(laggard, moved)
				c.expectNoQuorum()
				c.start(leader)
				c.expect("a", "b")
			})
		})
	}
}

func TestAFounderOnTheMachineThatItLeftWaitsForTheNodesThatItLists(t *testing.T) {
	onCluster(t, 1, func(_ *testing.T, c *cluster) {
		founder, _ := c.commit("a")
		c.stop(founder)
		oldMarks := founder.markDir
		founder.markDir = c.TempDir()
		oldDir := founder.dir
		founder.dir = c.copyFolder(founder)
		c.start(founder)
		c.vouch(founder)
		for range 2 {
			m := c.addMachine()
			_, err := c.onLeader(func(n *Node) error { return n.AddMember(c.Context(), m.Member) })
			c.must(err)
			c.start(m)
			c.await("its vote", func() bool { return founder.status().Members[m.ID-1].Voter })
		}
		c.commit("b")

		c.stop(c.machines...)
		founder.dir, founder.markDir = oldDir, oldMarks
		c.start(founder)
		c.expectNoQuorum()
		c.start(c.machines[1:]...)
		c.expect("a", "b")
	})
}

func TestASoleVoterWontLeadFromABackupAtAnotherPath(t *testing.T) {
	onTrustingNode(t, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		c.stop(m)
		backup := c.copyFolder(m)
		c.start(m)
		c.commit("b")
		c.stop(m)
		m.dir = backup
		c.start(m)
		c.expectNoQuorum()

		c.reboot(m) // it doesn't forget what it has found out
		c.start(m)
		c.expectNoQuorum()
	})
}

func TestANodeRunsOnceOnAMachine(t *testing.T) {
	onTrustingNode(t, func(t *testing.T, c *cluster) {
		cfg := c.config(c.machines[0])
		cfg.Dir = t.TempDir()
		second, err := Start(cfg, new(list))
		if err == nil {
			err = second.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "already running") {
			t.Errorf("a second process got %v", err)
		}
	})
}

func TestADeletedMarkIsWrittenAgain(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		c.commit("a")
		c.expect("a")
		for _, m := range c.machines {
			c.must(os.RemoveAll(m.markDir))
		}
		c.commit("b")
		c.expect("a", "b")
		c.stop(c.machines...)
		c.start(c.machines[:2]...)
		c.commit("c")
	})
}

func TestAVouchIsRefusedUntilADamagedLogHasCaughtUp(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		c.commit("a", "spoilt")
		c.expect("a", "spoilt") // so that every log has the next entry in a later record
		_, others := c.commit("c")
		c.expect("a", "spoilt", "c")
		c.reboot(c.machines...)
		patient := others[0]
		path := filepath.Join(patient.dir, "log")
		log, err := os.ReadFile(path)
		c.must(err)
		log[strings.Index(string(log), "spoilt")] ^= 1
		c.must(os.WriteFile(path, log, 0o600))
		for start := range 3 {
			c.start(patient)
			if err := patient.node.Load().Vouch(); !errors.Is(err, fail.ErrUsage) {
				t.Fatalf("at start %d a vouch got %v", start, err)
			}
			c.reboot(patient)
		}

		c.start(c.machines...)
		c.expect("a", "spoilt", "c")
		c.reboot(c.machines...)
		c.start(patient)
		c.must(patient.node.Load().Vouch())
	})
}

func TestNoNodeOffersAVouchForAPeerThatWouldRefuseIt(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, others := c.commit("a")
		c.expect("a")
		restored := others[0]
		c.stop(others[1])
		backup := c.copyFolder(restored)
		c.commit("b")
		c.stop(restored)
		restored.dir = backup
		c.start(restored)
		c.expectNoQuorum()
		if restored.node.Load().Vouch() == nil {
			t.Fatal("it took a vouch")
		}
		if offered := leader.status().Vouchable; len(offered) > 0 {
			t.Errorf("the status offers a vouch for %v", offered)
		}
	})
}
