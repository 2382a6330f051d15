package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

func TestCommitsAndRestarts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint("nodes=", size), func(t *testing.T) {
			simulate(t, size, func(_ *testing.T, c *cluster) {
				c.start(c.machines...)
				large := strings.Repeat("x", 300<<10)
				c.commit("a", "", large)
				c.expect("a", "", large)
				c.reboot(c.machines...)
				c.start(c.machines...)
				c.commit("b")
				c.expect("a", "", large, "b")
			})
		})
	}
}

func TestRefusedProposalsSayWhy(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, others := c.commit("a")
		c.expect("a")
		_, err := others[0].node.Load().Propose(t.Context(), nil)
		if e, ok := errors.AsType[*NotLeaderError](err); !ok || e.Leader != leader.Member || !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("a follower said %v, want the leader's name", err)
		}
		node := leader.node.Load()
		if _, err := node.Propose(t.Context(), make([]byte, MaxEntrySize+1)); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("an oversized entry got %v", err)
		}
		c.stop(others...)
		if _, err := node.Propose(t.Context(), []byte("b")); !errors.Is(err, fail.ErrUnknownOutcome) {
			t.Errorf("a leader that lost its quorum said %v", err)
		}
		c.stop(leader)
		if _, err := node.Propose(t.Context(), nil); !errors.Is(err, ErrStopped) {
			t.Errorf("a stopped node said %v", err)
		}
	})
}

func TestCrashWithMarkCostsNoAvailability(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		_, others := c.commit("a")
		c.stop(c.machines...)
		c.start(others[0])
		synctest.Wait() // which lets no time pass
		if !others[0].status().Proven {
			t.Error("a node that matches its mark is not proven at once")
		}
		c.start(others[1])
		c.commit("b")
		c.expect("a", "b")
	})
}

func TestOldDiskWaitsForTheMissingNode(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, others := c.commit("a")
		laggard, restored := others[0], others[1]
		c.expect("a")
		c.stop(laggard)
		path := filepath.Join(restored.dir, "log")
		backup, err := os.ReadFile(path)
		c.must(err)
		c.commit("b")
		c.stop(leader, restored)
		c.must(os.WriteFile(path, backup, 0o600))
		c.start(laggard, restored)
		if mark, found := restored.node.Load().mark.read(); found && !mark.Void {
			t.Error("the mark survived a mismatch")
		}
		if err := restored.node.Load().Vouch(); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("vouching for a disk that is known to be old gave %v", err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		err = laggard.node.Load().ReadBarrier(ctx)
		if !errors.Is(err, fail.ErrUnavailable) || !strings.Contains(err.Error(), fmt.Sprintf("node %d at %s", leader.ID, leader.Addr)) {
			t.Fatalf("read got %v, want it to name the missing node", err)
		}
		c.start(leader)
		c.expect("a", "b")
	})
}

func TestEmptyAndDamagedDisksHeal(t *testing.T) {
	onCluster(t, 5, func(t *testing.T, c *cluster) {
		leader, others := c.commit("a", "b")
		c.expect("a", "b")
		leader.node.Load().Compact(leader.status().Applied)
		c.stop(others[0], others[1])
		c.must(os.RemoveAll(others[0].dir))
		path := filepath.Join(others[1].dir, "log")
		data, err := os.ReadFile(path)
		c.must(err)
		data[len(data)/2] ^= 1
		c.must(os.WriteFile(path, data, 0o600))
		c.commit("c")
		c.start(others[0], others[1])
		c.expect("a", "b", "c")
		if _, err := os.Stat(path + ".damaged"); err != nil {
			t.Errorf("the damaged log was not kept: %v", err)
		}
	})
}

func TestFailedWriteIsNotAcknowledged(t *testing.T) {
	onTrustingNode(t, func(t *testing.T, c *cluster) {
		m, _ := c.commit("a")
		node := m.node.Load()
		// Without its directory the log can't be replaced, which a snapshot asks for.
		c.must(os.Rename(m.dir, m.dir+".away"))
		node.Compact(0)
		c.await("the write to fail", func() bool { return strings.Contains(m.status().Waiting, "can't write the log") })
		if _, err := node.Propose(t.Context(), []byte("lost")); !errors.Is(err, fail.ErrUnavailable) || !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("got %v, want the disk's error", err)
		}
		c.must(os.Rename(m.dir+".away", m.dir))
		c.await("the node to recover", func() bool { return m.status().Waiting == "" })
		c.commit("b")
		c.reboot(m)
		c.start(m)
		c.expect("a", "b")
	})
}

func TestLogStaysWritableOnAFullDisk(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		small := t.TempDir()
		if err := syscall.Mount("tmpfs", small, "tmpfs", 0, "size=12m"); err != nil {
			testhost.Lacks(t, "can't mount a small file system: ", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(small, syscall.MNT_DETACH) })
		m := c.machines[0]
		m.dir = filepath.Join(small, "raft")
		var want []string
		for round := range 4 {
			c.start(m) // which writes the log anew
			c.commit(fmt.Sprint("before ", round))
			err := os.WriteFile(filepath.Join(small, fmt.Sprint(round)), make([]byte, 12<<20), 0o600)
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("filling the disk gave %v", err)
			}
			large := strings.Repeat("x", 20<<10)
			c.commit(large)
			want = append(want, fmt.Sprint("before ", round), large)
			c.expect(want...)
			c.stop(m)
		}
	})
}

func TestEntryWaitsForItsObjects(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		began, release := make(chan string, 8), make(chan struct{})
		for _, m := range c.machines {
			m.fetch = func(ctx context.Context, data string) error {
				began <- data
				select {
				case <-release:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		c.start(c.machines...)
		c.awaitProven(c.machines...)
		leader, _ := c.onLeader(func(*Node) error { return nil })
		node := leader.node.Load()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := node.Propose(ctx, []byte("big")); !errors.Is(err, fail.ErrUnknownOutcome) {
			t.Fatalf("got %v before any follower had the objects", err)
		}
		c.expect() // reads go on meanwhile
		if pending, _ := node.Unapplied(); len(pending) != 1 || string(pending[0]) != "big" {
			t.Errorf("unapplied entries are %q", pending)
		}
		close(release)
		c.await("the entry", func() bool { return len(leader.state.all()) == 1 })
		c.expect("big")
		if len(began) != 2 {
			t.Errorf("%d fetches began, want one for each follower", len(began))
		}
	})
}

func TestGrowAndReplaceTheFounder(t *testing.T) {
	onCluster(t, 1, func(t *testing.T, c *cluster) {
		founder, _ := c.commit("a")
		for range 2 {
			c.addVoter(founder)
		}
		_, err := c.onLeader(func(n *Node) error { return n.RemoveMember(t.Context(), founder.ID) })
		c.must(err)
		c.await("the founder to hear", func() bool { return founder.status().Removed })
		if _, err := c.onLeader(func(n *Node) error { return n.AddMember(t.Context(), founder.Member) }); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("adding a removed ID got %v", err)
		}
		c.stop(founder)
		c.commit("b")
		c.expect("a", "b")
	})
}

func TestRecoverFencesTheOldCluster(t *testing.T) {
	onCluster(t, 3, func(t *testing.T, c *cluster) {
		survivor, others := c.commit("a", "b")
		if err := Recover(c.config(survivor), Survivors{}, new(list), nil); err == nil {
			t.Fatal("recovered a running node")
		}
		c.stop(survivor, others[0])
		if err := Recover(c.config(survivor), Survivors{}, new(list), nil); !errors.Is(err, fail.ErrUsage) {
			t.Fatalf("recovering under the old name got %v", err)
		}
		c.name = "recovered"
		c.must(Recover(c.config(survivor), Survivors{}, new(list), func(Choice) ([]byte, error) { return []byte("fresh"), nil }))
		if _, err := Start(c.config(others[0]), new(list)); !errors.Is(err, ErrOtherCluster) {
			t.Fatalf("an old disk got %v", err)
		}
		c.must(os.RemoveAll(others[0].dir))
		c.start(survivor, others[0])
		c.await("the new nodes to meet", func() bool { return survivor.status().Members[others[0].ID-1].Reachable })
		if survivor.status().Members[others[1].ID-1].Reachable {
			t.Error("a node of the old cluster was heard")
		}
		c.stop(others[1])
		c.must(os.RemoveAll(others[1].dir))
		c.start(others[1])
		c.commit("c")
		c.expect("a", "b", "fresh", "c")
	})
}

func TestStartRefusesBadSetUps(t *testing.T) {
	simulate(t, 2, func(t *testing.T, c *cluster) {
		shared := t.TempDir()
		c.must(os.Chmod(shared, 0o777))
		for want, spoil := range map[string]func(*Config){
			"not among the members": func(cfg *Config) { cfg.ID = 9 },
			"listed twice":          func(cfg *Config) { cfg.Members = []Member{c.listed[0], c.listed[0]} },
			"needs an address":      func(cfg *Config) { cfg.Members = []Member{{ID: 1}} },
			"needs a cluster name":  func(cfg *Config) { cfg.Cluster = "" },
			"others can't write":    func(cfg *Config) { cfg.MarkDir = shared },
		} {
			cfg := c.config(c.machines[0])
			spoil(&cfg)
			if _, err := Start(cfg, new(list)); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}
