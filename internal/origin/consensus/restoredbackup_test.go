package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Each trial adds entries to the backup, so it may end up with fewer than the mark, or with more.
func TestABackupThatWasTriedOnAnotherMachineWaitsForAVouch(t *testing.T) {
	for _, since := range []int{1, 10} {
		t.Run(fmt.Sprintf("%d entries since", since), func(t *testing.T) {
			onTrustingNode(t, func(_ *testing.T, c *cluster) {
				m, _ := c.commit("a")
				backup, ownMarks := c.copyFolder(m), m.markDir
				c.commit(slices.Repeat([]string{"b"}, since)...)
				c.stop(m)

				m.dir, m.markDir = backup, c.TempDir()
				c.start(m)
				c.awaitProven(m)
				c.stop(m)

				m.markDir = ownMarks
				for range 2 {
					c.start(m)
					c.expectNoQuorum()
					c.reboot(m)
				}
				c.start(m)
				c.vouch(m)
				c.commit("c")
				c.expect("a", "c")
			})
		})
	}
}

func TestASoleVoterThatComesBackFromAnotherMachineNeedsAVouch(t *testing.T) {
	onTrustingNode(t, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		home := m.markDir
		c.stop(m)
		m.markDir = c.TempDir()
		c.start(m)
		c.commit("b")

		c.stop(m)
		m.markDir = home
		c.start(m)
		c.expectNoQuorum()
		c.vouch(m)
		c.commit("b")
		c.expect("a", "b", "b")
	})
}

// The node and its backup both go on from a stop, so they use the same term.
func TestATriedBackupWithTheSameTermAsTheMarkWaitsForAVouch(t *testing.T) {
	for name, next := range map[string]struct {
		own, tried int // commits
		reboot     bool
	}{
		"as long":                {own: 1},
		"longer":                 {own: 2, tried: 5},
		"longer, after a reboot": {own: 1, tried: 5, reboot: true},
	} {
		t.Run(name, func(t *testing.T) {
			onTrustingNode(t, func(_ *testing.T, c *cluster) {
				m, _ := c.commit("a")
				c.stop(m)
				backup, ownMarks := c.copyFolder(m), m.markDir
				if next.reboot {
					c.reboot(m)
				}
				c.start(m)
				c.commit(slices.Repeat([]string{"b"}, next.own)...)
				c.stop(m)

				m.dir, m.markDir = backup, c.TempDir()
				c.start(m)
				c.awaitProven(m)
				c.commit(slices.Repeat([]string{"tried"}, next.tried)...)
				c.stop(m)

				m.markDir = ownMarks
				c.start(m)
				c.expectNoQuorum()
				c.vouch(m)
				c.commit("c")
			})
		})
	}
}

func TestATriedBackupThatWasCompactedPastTheMarkWaitsForAVouch(t *testing.T) {
	onTrustingNode(t, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		backup, ownMarks := c.copyFolder(m), m.markDir
		c.commit("b")
		c.stop(m)

		m.dir, m.markDir = backup, c.TempDir()
		c.start(m)
		c.commit("tried")
		m.node.Load().Compact(m.status().Applied)
		time.Sleep(2 * time.Second)
		c.stop(m)

		m.markDir = ownMarks
		c.start(m)
		c.expectNoQuorum()
		c.vouch(m)
		c.expect("a", "tried")
	})
}
