package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/store/disk"
)

// onSoleVoter runs a test on a cluster of one that has committed "a".
func onSoleVoter(t *testing.T, test func(*testing.T, *cluster, *machine)) {
	if !disk.KeepsCreation(t.TempDir()) {
		t.Skip("this file system keeps no times of creation")
	}
	onTrustingNode(t, func(t *testing.T, c *cluster) {
		m, _ := c.commit("a")
		time.Sleep(time.Second) // for its last write
		test(t, c, m)
	})
}

// copyFiles copies a node's folder as cp does.
func (c *cluster) copyFiles(m *machine) string {
	// File systems date files by a coarse clock, which is not the simulated one.
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(nil, 20)
	}
	dir := c.TempDir()
	c.must(os.CopyFS(dir, os.DirFS(m.dir)))
	return dir
}

func (c *cluster) expectWaitOnCopy(m *machine) {
	c.Helper()
	c.expectNoQuorum()
	if status := m.status(); !strings.Contains(status.Waiting, "is a copy") || len(status.Vouchable) != 1 {
		c.Fatalf("its status is %+v", status)
	}
}

func TestASoleVoterDoesNotLeadFromACopiedBackupAfterAReboot(t *testing.T) {
	onSoleVoter(t, func(_ *testing.T, c *cluster, m *machine) {
		own, backup := m.dir, c.copyFiles(m)
		c.commit("b")
		m.dir = backup
		for range 2 {
			c.reboot(m)
			c.start(m)
			c.expectWaitOnCopy(m)
		}
		c.stop(m)
		m.dir = own
		c.start(m)
		c.expect("a", "b")
	})
}

func TestABackupOfARunningNodeThatIsWrittenOverItsFolderIsACopy(t *testing.T) {
	onSoleVoter(t, func(_ *testing.T, c *cluster, m *machine) {
		backup := c.copyFiles(m)
		time.Sleep(renewIdentityAfter)
		c.commit("b")
		c.reboot(m)
		for _, name := range []string{"log", IdentityFile} {
			data, err := os.ReadFile(filepath.Join(backup, name))
			c.must(err)
			c.must(os.WriteFile(filepath.Join(m.dir, name), data, 0o600))
		}
		c.start(m)
		c.expectWaitOnCopy(m)
	})
}

func TestAMovedFolderNeedsAMarkOrOneVouch(t *testing.T) {
	for name, rebooted := range map[string]bool{"mark": false, "vouch": true} {
		t.Run(name, func(t *testing.T) {
			onSoleVoter(t, func(_ *testing.T, c *cluster, m *machine) {
				c.stop(m)
				m.dir = c.copyFiles(m)
				if rebooted {
					c.reboot(m)
				}
				c.start(m)
				if rebooted {
					c.expectWaitOnCopy(m)
					c.vouch(m)
				}
				c.commit("b")
				c.reboot(m)
				c.start(m)
				c.expect("a", "b")
			})
		})
	}
}

func TestAFolderThatWasRenamedOrHasNoIdentityNeedsNoVouch(t *testing.T) {
	onSoleVoter(t, func(_ *testing.T, c *cluster, m *machine) {
		c.reboot(m)
		c.must(os.Rename(m.dir, m.dir+".moved"))
		m.dir += ".moved"
		c.must(os.Chmod(filepath.Join(m.dir, IdentityFile), 0o600))
		c.start(m)
		c.commit("b")

		c.reboot(m)
		c.must(os.Remove(filepath.Join(m.dir, IdentityFile))) // as release 0.4.0 leaves it
		c.start(m)
		c.expect("a", "b")
	})
}

func TestACopyWithoutItsLogOffersNoVouch(t *testing.T) {
	onSoleVoter(t, func(_ *testing.T, c *cluster, m *machine) {
		c.reboot(m)
		m.dir = c.copyFiles(m)
		c.must(os.Remove(filepath.Join(m.dir, "log")))
		c.start(m)
		c.expectNoQuorum()
		if status := m.status(); !strings.Contains(status.Waiting, "slipway recover") || len(status.Vouchable) > 0 {
			c.Fatalf("its status is %+v", status)
		}
	})
}

func TestAFounderThatHearsNobodyDoesNotLeadFromACopiedBackup(t *testing.T) {
	onSoleVoter(t, func(_ *testing.T, c *cluster, founder *machine) {
		backup := c.copyFiles(founder)
		newcomer := c.addMachine()
		c.must(founder.node.Load().AddMember(c.Context(), newcomer.Member))
		c.start(newcomer)
		c.awaitProven(newcomer)
		c.commit("b")
		c.stop(newcomer)
		c.reboot(founder)

		founder.dir, c.listed = backup, c.listed[:1]
		c.start(founder)
		c.expectWaitOnCopy(founder)
	})
}
