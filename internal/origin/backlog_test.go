package origin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// withShortRetention is onDisks for three nodes whose versions last ten seconds.
func withShortRetention(t *testing.T, test func(*testing.T, *cluster)) {
	t.Parallel()
	options := withDisks(3)
	options.Retention = 10 * time.Second
	testcluster.Simulate(t, options, test)
}

// stuckFollower returns a follower that holds the head, and from now on can store no objects.
func stuckFollower(c *cluster) *testcluster.Node {
	stuck := follower(c)
	stuck.AwaitVersion(c.Publish(nil))
	diskOf(stuck).noNewPacks.Store(true)
	return stuck
}

func TestAFollowerThatIsStuckOnAnEntryTakesTakedowns(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "malware"})
		stuck := stuckFollower(c)
		c.Publish(files{"g": "g"})
		takeDownBad(t, c)
		time.Sleep(3 * time.Second)
		if status, _ := get(stuck.URL + "/v/1/bad"); status != http.StatusUnavailableForLegalReasons {
			t.Errorf("it answers %d", status)
		}
	})
}

func TestANodeThatWasDownDuringATakedownNeverGivesTheFile(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"bad": "malware"})
		absent := follower(c)
		absent.AwaitVersion(version)
		absent.Stop()
		takeDownBad(t, c)
		absent.Throttle(20_000)
		absent.Start()
		testcluster.Eventually(t, func() error {
			status, _ := get(absent.URL + "/v/1/bad")
			if status == http.StatusOK {
				t.Fatal("it gives the file")
			}
			if status != http.StatusUnavailableForLegalReasons {
				return fmt.Errorf("it answers %d", status)
			}
			return nil
		})
	})
}

func TestAFollowerThatIsStuckOnAnEntryFreesWhatHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		for _, content := range []string{"one", "two", "three"} {
			c.Publish(files{"f": content})
		}
		stuck := stuckFollower(c)
		head := c.Publish(files{"f": "four"})
		for range 15 { // past the retention, with version 1 held by a reader of the leader
			time.Sleep(time.Second)
			wantFiles(t, c.Leader(), 1, files{"f": "one"})
		}
		for path, want := range map[string]int{"/v/1/f": http.StatusOK, "/v/2/f": http.StatusGone, "/v/3/f": http.StatusOK} {
			if status, _ := get(stuck.URL + path); status != want {
				t.Errorf("%s gives %d, not %d", path, status, want)
			}
		}
		awaitStatus(t, stuck.URL+"/v/1/f", http.StatusGone)
		diskOf(stuck).noNewPacks.Store(false)
		wantFiles(t, stuck, head, files{"f": "four"})
	})
}

func TestStatusShowsAStuckFollower(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stuck := stuckFollower(c)
		c.Publish(files{"f": "two"})
		time.Sleep(2 * time.Second)
		status := testrepo.Must(admin.ReadStatus(t.Context(), c.Repo, time.Second))
		if !slices.ContainsFunc(status.Problems, func(p string) bool { return strings.HasPrefix(p, stuck.Address) && strings.Contains(p, "no space") }) {
			t.Errorf("the problems are %q", status.Problems)
		}
		for _, m := range status.Members {
			if behind := m.Address == stuck.Address; m.Healthy == behind || m.Version == 0 || (m.Version == 1) != behind {
				t.Errorf("%+v", m)
			}
		}
	})
}

func TestAPublishThatNoMajorityCanStoreBlocksNothing(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		leader, stuck := c.Leader(), stuckFollower(c)
		for _, n := range otherNodes(c, leader) {
			if n != stuck {
				n.Stop()
			}
		}
		stuck.Throttle(100_000) // so that each try shows progress before it fails
		impatient := testrepo.Must(control.Open(c.Repo, c.AdminKey, 5*time.Second))
		defer impatient.Close()
		_, err := change{Files: files{"g": noise(1, 600_000)}}.Send(t.Context(), impatient)
		if !errors.Is(err, fail.ErrUnavailable) || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Errorf("got %v", err)
		}
		// The record is due too, and fits no better.
		awaitStatus(t, leader.URL+"/roots/1", http.StatusGone)
		testrepo.Must(leader.Reader().Head(t.Context(), true))
		diskOf(stuck).noNewPacks.Store(false)
		c.Publish(files{"g": "small"})
	})
}

func TestAFollowerThatIsStuckOnAnEntryPassesHoldsOn(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stuck := stuckFollower(c)
		c.Publish(files{"f": "two"})
		for range 30 { // for one and a half retentions
			time.Sleep(500 * time.Millisecond)
			get(stuck.URL + "/v/1/f")
		}
		wantFiles(t, c.Leader(), 1, files{"f": "one"})
	})
}

func TestAFollowerNeedsNoRoomForItsExpiredVersionBesideTheHead(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		old := noise(1, 50_000)
		c.Publish(files{"f": old, "shared": "kept"})
		stuck := stuckFollower(c)
		diskOf(stuck).room.Store(0)
		c.Publish(files{"f": "new"})
		time.Sleep(time.Minute)
		awaitStatus(t, c.Leader().URL+"/v/1/f", http.StatusGone)
		if status, _ := get(fmt.Sprint(stuck.URL, "/objects/", object.Sum([]byte(old)))); status == http.StatusOK {
			t.Error("a full follower keeps its last version, which has expired")
		}
		for range 2 {
			awaitStatus(t, stuck.URL+"/v/1/f", http.StatusGone)
			awaitStatus(t, stuck.URL+"/latest", http.StatusServiceUnavailable)
			stuck.Stop()
			stuck.Start()
		}
		diskOf(stuck).noNewPacks.Store(false)
		diskOf(stuck).room.Store(1 << 40)
		wantFiles(t, stuck, 2, files{"f": "new", "shared": "kept"})
	})
}

func TestAFollowerThatDiesAfterItsFetchLeavesTheLogOpen(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		leader, stuck, client := c.Leader(), stuckFollower(c), c.Client(c.AdminKey)
		sound := slices.DeleteFunc(otherNodes(c, leader), func(n *testcluster.Node) bool { return n == stuck })[0]
		testrepo.Must(control.ReadKeys.Do(t.Context(), client, control.KeysQuery{})) // which holds the head for a second
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		time.AfterFunc(900*time.Millisecond, sound.Stop)
		_, err := change{Files: files{"f2": "two"}}.Send(ctx, client)
		wantError(t, err, nil)
		ctx, cancel = context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, _, fault := client.Settle(ctx, "0.other") // which needs the log, and no room
		testbug.Known(t, "077-unfetchable-entry-blocks-log", fault)
	})
}

func TestAStuckFollowerSaysThatAnUntaggedVersionHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		testrepo.Must(client.Tag(t.Context(), control.Tagging{Name: "old", Version: c.Publish(files{"f": "one"})}))
		c.Publish(files{"f": "two"})
		time.Sleep(30 * time.Second)
		stuck := stuckFollower(c)
		c.Publish(files{"f": "three"})
		testrepo.Must(client.Tag(t.Context(), control.Tagging{Name: "old", Delete: true}))
		time.Sleep(40 * time.Second)
		if status, _ := get(stuck.URL + "/v/1/f"); status != http.StatusGone {
			t.Errorf("it answers %d", status)
		}
	})
}

func TestStatusNamesTheVouchBesideAStuckFollower(t *testing.T) {
	onDisks(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		time.Sleep(2 * time.Second)
		stuck := stuckFollower(c)
		c.Publish(files{"f": "two"})
		rebooted := slices.DeleteFunc(otherNodes(c, c.Leader()), func(n *testcluster.Node) bool { return n == stuck })[0]
		rebooted.Reboot()
		rebooted.Start()
		time.Sleep(20 * time.Second)
		awaitProblem(t, rebooted, "member vouch")
	})
}
