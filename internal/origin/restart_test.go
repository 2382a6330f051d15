package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func otherNodes(c *cluster, not *testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == not })
}

// awaitProblem waits for a node's status to list a problem with these words.
func awaitProblem(t *testing.T, n *testcluster.Node, words string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		status, err := n.Reader().Status(t.Context())
		if err == nil && !strings.Contains(strings.Join(status.Problems, "\n"), words) {
			err = fmt.Errorf("the problems are %q, with no %q", status.Problems, words)
		}
		return err
	})
}

// wantNoPublish checks that a publish gets no version within a few seconds.
func wantNoPublish(t *testing.T, c *cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	outcome, err := change{Files: files{"unwanted": "x"}}.Send(ctx, c.Client(c.AdminKey))
	if err == nil {
		t.Fatalf("a publish made version %d", outcome.Version)
	}
}

func TestAStoreThatIsBehindACurrentLogIsRefilledBeforeTheNodeCounts(t *testing.T) {
	for _, lost := range []string{"everything", "packs", "the last version"} {
		t.Run(lost, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				patient := follower(c)
				dir, backup := filepath.Join(patient.Dir, store.DirName), t.TempDir()
				patient.AwaitVersion(c.Publish(files{"f": "one"}))
				patient.Stop()
				check(t, os.CopyFS(backup, os.DirFS(dir)))
				patient.Start()
				want := files{"f": noise(1, 600_000)}
				patient.AwaitVersion(c.Publish(want))
				patient.Stop()
				switch lost {
				case "everything":
					check(t, os.RemoveAll(dir))
				case "packs":
					check(t, os.RemoveAll(filepath.Join(dir, "packs")))
				default:
					check(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))))
				}

				patient.ThrottleAll(50_000)
				patient.Start()
				time.Sleep(2 * time.Second)
				if status, body := get(patient.URL + "/latest"); status != http.StatusServiceUnavailable {
					t.Errorf("while it fetched, /latest gave %d %q", status, body)
				}
				status, err := c.Leader().Reader().Status(t.Context())
				check(t, err)
				for _, m := range status.Members {
					if m.Healthy == (m.Address == patient.Address) {
						t.Errorf("while it fetched, the leader said %+v", m)
					}
				}

				patient.AwaitVersion(0) // proven
				for _, n := range otherNodes(c, patient) {
					n.Wipe()
				}
				wantFiles(t, patient, 2, want)
				wantFiles(t, patient, 1, files{"f": "one"})
			})
		})
	}
}

func TestNodesThatCanTellTheirDisksAreOldUseNoNumberAgain(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, size, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				var restores []func()
				for _, n := range c.Nodes {
					restores = append(restores, backUp(t, n))
				}
				version := c.Publish(files{"f": "two"})
				for _, n := range c.Nodes {
					n.AwaitVersion(version)
				}
				for _, restore := range restores {
					restore()
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				awaitProblem(t, c.Nodes[0], "slipway recover")
				wantError(t, c.Admin.Vouch(t.Context(), c.Nodes[0].Address), fail.ErrUsage)
				wantNoPublish(t, c)
				awaitStatus(t, c.Nodes[0].URL+"/latest", http.StatusServiceUnavailable)
			})
		})
	}
}

func TestPlannedRebootsWithOneNodeDeadResumeAfterAVouch(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Nodes[2].Stop()
		for _, n := range c.Nodes[:2] {
			n.AwaitVersion(c.Publish(files{"before": n.Address}))
			n.Shutdown()
			n.Reboot()
			time.Sleep(time.Minute)
			n.Start()
			awaitProblem(t, n, "slipway member vouch "+n.Address)
			check(t, c.Admin.Vouch(t.Context(), n.Address))
			version := c.Publish(files{"after": n.Address})
			wantFiles(t, n, version, files{"before": n.Address, "after": n.Address})
		}
	})
}

func TestAVouchResumesPublishingAfterAPowerCut(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		publisher := c.Client(c.Grant(credential.Publisher, "p"))
		survivor, rebooted, dead := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		dead.Stop()
		c.Publish(files{"f": "one"})
		rebooted.Reboot()
		rebooted.Start()
		for _, n := range []*testcluster.Node{survivor, rebooted} {
			awaitProblem(t, n, "slipway member vouch "+rebooted.Address)
		}
		wantError(t, publisher.Vouch(t.Context(), rebooted.Address), control.ErrDenied)
		wantError(t, c.Admin.Vouch(t.Context(), dead.Address), fail.ErrUnavailable)
		wantNoPublish(t, c)

		check(t, c.Admin.Vouch(t.Context(), rebooted.Address))
		wantFiles(t, rebooted, c.Publish(files{"g": "two"}), files{"f": "one", "g": "two"})
		check(t, c.Admin.RemoveMember(t.Context(), dead.Address))
	})
}

func TestALeaderThatLostAnUnacknowledgedUploadBlocksNobody(t *testing.T) {
	content := noise(7, 1000)
	losses := map[string]func(t *testing.T, packs string){
		"all packs":       func(t *testing.T, packs string) { check(t, os.RemoveAll(packs)) },
		"the whole store": func(t *testing.T, packs string) { check(t, os.RemoveAll(filepath.Dir(packs))) },
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				version := c.Publish(files{"f": "one"})
				leader, client := c.Leader(), c.Client(c.AdminKey)
				doomed := change{Request: request{ID: begin(t, client)}, Files: files{"g": content}}
				backups := map[*testcluster.Node]string{}
				for _, n := range otherNodes(c, leader) {
					n.AwaitVersion(version)
					synctest.Wait()
					backups[n] = t.TempDir()
					check(t, os.CopyFS(backups[n], os.DirFS(filepath.Join(n.Dir, store.DirName))))
				}
				// This holds the head for a second, in which the followers fetch the tree and die.
				_, err := control.ReadKeys.Do(t.Context(), client, control.KeysQuery{})
				check(t, err)
				sent := make(chan error)
				go func() {
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
					defer cancel()
					_, err := doomed.Send(ctx, client)
					sent <- err
				}()
				time.Sleep(900 * time.Millisecond)
				for n, backup := range backups { // and their stores lose it
					n.Reboot()
					dir := filepath.Join(n.Dir, store.DirName)
					check(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))))
				}
				if <-sent == nil {
					t.Fatal("a leader alone acknowledged a publish")
				}
				leader.Reboot()
				log, err := os.ReadFile(filepath.Join(leader.Dir, "log", "log"))
				if check(t, err); !strings.Contains(string(log), doomed.ID) {
					t.Fatal("the publish did not reach the leader's log")
				}
				lose(t, filepath.Join(leader.Dir, store.DirName, "packs"))
				for _, n := range c.Nodes {
					n.Start()
				}
				wantFiles(t, leader, c.Publish(files{"h": "two"}), files{"f": "one", "g": "", "h": "two"})
			})
		})
	}
}

func TestAnEmptyNodeFetchesEveryRetainedVersion(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const versions = 40 // more than are fetched side by side
		for i := range versions {
			c.Publish(files{"d/f": fmt.Sprint(i + 1)})
		}
		patient := follower(c)
		patient.AwaitVersion(versions)
		patient.Stop()
		check(t, os.RemoveAll(filepath.Join(patient.Dir, store.DirName)))
		patient.Start()
		for version := range uint64(versions) {
			wantFiles(t, patient, version+1, files{"d/f": fmt.Sprint(version + 1)})
		}
	})
}
