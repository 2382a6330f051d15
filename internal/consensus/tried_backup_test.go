package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// Each trial adds entries to the backup, so it may end up with fewer than the mark, or with more.
func TestABackupThatWasTriedOnAnotherMachineWaitsForAVouch(t *testing.T) {
	for _, since := range []int{1, 10} {
		t.Run(fmt.Sprintf("%d entries since", since), func(t *testing.T) {
			onCluster(t, 1, func(_ *testing.T, c *cluster) {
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
				c.must(m.node.Load().Vouch())
				c.commit("c")
				c.expect("a", "c")
			})
		})
	}
}

func TestASoleVoterThatComesBackFromAnotherMachineNeedsNoVouch(t *testing.T) {
	onCluster(t, 1, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		for _, marks := range []string{c.TempDir(), m.markDir} {
			c.stop(m)
			m.markDir = marks
			c.start(m)
			c.commit("b")
		}
		c.expect("a", "b", "b")
	})
}
