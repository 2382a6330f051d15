package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/store/disk"
)

// copyFolder returns a copy of what a node's folder holds now. Like a volume's snapshot, it can't be told to be one.
func (c *cluster) copyFolder(m *machine) string {
	dir := c.TempDir()
	c.must(os.CopyFS(dir, os.DirFS(m.dir)))
	c.must(disk.WriteIdentity(filepath.Join(dir, IdentityFile)))
	return dir
}

func TestAStartOnACopyDoesNotLockASoleVoterOutOfItsFolder(t *testing.T) {
	for _, since := range []int{1, 10} {
		for _, restartedSince := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d entries since, restarted %v", since, restartedSince), func(t *testing.T) {
				onCluster(t, 1, func(t *testing.T, c *cluster) {
					m, _ := c.commit("a")
					own, copied := m.dir, c.copyFolder(m)
					if restartedSince {
						c.stop(m)
						c.start(m)
					}
					later := slices.Repeat([]string{"b"}, since)
					c.commit(later...)
					m.dir = copied
					for range 3 {
						c.reboot(m)
						c.start(m)
						c.expectNoQuorum()
					}

					c.stop(m)
					m.dir = own
					c.start(m)
					c.expectNoQuorum()
					if offered := m.status().Vouchable; len(offered) != 1 {
						t.Errorf("the status offers a vouch for %v", offered)
					}
					c.vouch(m)
					c.commit("c")
					c.stop(m)
					c.start(m)
					c.expect(slices.Concat([]string{"a"}, later, []string{"c"})...)
				})
			})
		}
	}
}

// Either folder may then have numbers that the other has given out too.
func TestOnceACopyHasGoneOnTheOriginalNeedsARecovery(t *testing.T) {
	onTrustingNode(t, func(t *testing.T, c *cluster) {
		m, _ := c.commit("a")
		own, copied := m.dir, c.copyFolder(m)
		c.commit("b")
		c.reboot(m)
		m.dir = copied
		c.start(m)
		c.commit("other")

		c.stop(m)
		m.dir = own
		c.start(m)
		c.expectNoQuorum()
		if err := m.node.Load().Vouch(); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("a vouch got %v", err)
		}
		c.stop(m)
		c.name = "recovered"
		c.must(Recover(c.config(m), Survivors{}, new(list), func(Choice) ([]byte, error) { return []byte("r"), nil }))
		c.start(m)
		c.expect("a", "b", "r")
	})
}

// To the node this looks the same as a return to the right folder.
func TestABackupThatWasOnceStartedDoesNotLeadEvenAfterAReboot(t *testing.T) {
	onTrustingNode(t, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		own, backup := m.dir, c.copyFolder(m)
		for _, dir := range []string{backup, own} {
			c.reboot(m)
			m.dir = dir
			c.start(m)
			c.awaitProven(m)
		}
		c.commit("b")
		c.stop(m)
		m.dir = backup
		for range 2 {
			c.start(m)
			c.expectNoQuorum()
			c.reboot(m)
		}
	})
}

func TestAPlainBackupIsNoBranchAndTakesNoVouch(t *testing.T) {
	onTrustingNode(t, func(t *testing.T, c *cluster) {
		var backups []string
		m := c.machines[0]
		for _, end := range []func(...*machine){c.stop, c.reboot, c.stop, c.reboot} {
			backups = append(backups, c.copyFolder(m))
			c.commit("a")
			backups = append(backups, c.copyFolder(m))
			end(m)
			c.start(m)
			c.awaitProven(m)
		}
		c.commit("b")
		for i, backup := range backups {
			c.stop(m)
			m.dir = backup
			c.start(m)
			c.expectNoQuorum()
			if m.node.Load().Vouch() == nil {
				t.Fatalf("vouched for backup %d", i)
			}
		}
	})
}
