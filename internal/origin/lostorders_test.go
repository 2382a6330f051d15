package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func wantUnavailableForAWhile(t *testing.T, urls ...string) {
	t.Helper()
	for range 30 {
		time.Sleep(time.Second)
		for _, url := range urls {
			if status, body := get(url); status != http.StatusServiceUnavailable {
				t.Fatalf("%s gave %d %q", url, status, body)
			}
		}
	}
}

func TestAPeerOnAnEmptyDiskIsNoSignThatNothingWasTakenDown(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := restartAlone(t, c, func() { takeDownBad(t, c) })
		node.Stop()
		c.Nodes[1].Wipe()
		c.Nodes[1].Start()
		time.Sleep(time.Second)
		node.Start()
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad")
		c.Nodes[0].Start()
		awaitStatus(t, node.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
	})
}

// startOnBackupWithoutAnOrder reboots a one-node origin onto a backup from before a takedown, which its mirror has.
func startOnBackupWithoutAnOrder(t *testing.T, c *cluster) *testcluster.Node {
	node := c.Nodes[0]
	freeze := listMirror(t, c, c.Publish(files{"bad": "backdoor", "good": "good"}), 0)
	time.Sleep(time.Minute) // for the list to be saved
	restore := backUp(t, node)
	takeDownBad(t, c)
	freeze()
	restore()
	node.Reboot()
	node.Start()
	return node
}

func TestASoleVoterOnABackupHeedsOrdersThatAMirrorHas(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad")
		awaitProblem(t, node, "a mirror has a takedown order")
		node.Stop()
		recovery := recoveryOf(c, node)
		recovery.Without = []string{"silent-mirrors"} // the stand-in shows orders, but no versions
		_, err := recovery.Run(t.Context())
		check(t, err)
		node.Start()
		awaitStatus(t, node.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
	})
}

// wantNoChange checks that the origin refuses a publish and a takedown, and gives the reason.
func wantNoChange(t *testing.T, c *cluster) {
	t.Helper()
	_, publishErr := change{Files: files{"again": "backdoor"}}.Send(t.Context(), c.Client(c.AdminKey))
	_, takedownErr := c.Admin.TakeDown(t.Context(), control.Takedown{Path: "good", Reason: "later"})
	for _, err := range []error{publishErr, takedownErr} {
		if err == nil || !strings.Contains(err.Error(), "a mirror has a takedown order") {
			t.Errorf("a change ended with %v", err)
		}
	}
}

func TestAnOriginThatLacksAnOrderTakesNoChange(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		wantNoChange(t, c)
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad")
	})
}

func TestAnOriginRemembersThatItLacksAnOrder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		freeze := listMirror(t, c, c.Publish(files{"bad": "backdoor", "good": "good"}), 0)
		time.Sleep(time.Minute)
		restore := backUp(t, node)
		takeDownBad(t, c)
		freeze()
		restore()
		node.Reboot()
		node.Start()
		awaitProblem(t, node, "a mirror has a takedown order")
		freeze() // the mirror shows no order from here on
		node.Stop()
		node.Start()
		wantNoChange(t, c)
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad")
	})
}

// The mirror would ignore the next order, which would have the lift's serial.
func TestAnOriginThatLacksALiftServesButTakesNoChange(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		freeze := listMirror(t, c, c.Publish(files{"bad": "worm", "good": "good"}), 0)
		time.Sleep(time.Minute)
		order := takeDownBad(t, c)
		restore := backUp(t, node)
		testrepo.Must(control.LiftTakedown.Do(t.Context(), c.Client(c.AdminKey), order))
		freeze()
		restore()
		node.Reboot()
		node.Start()
		wantNoChange(t, c)
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
	})
}

func TestAClusterOnOldDisksHeedsOrdersThatAMirrorHas(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		freeze := listMirror(t, c, c.Publish(files{"bad": "backdoor", "good": "good"}), 0)
		time.Sleep(time.Minute) // for the list to be saved
		var restores []func()
		for _, n := range c.Nodes {
			restores = append(restores, backUp(t, n))
		}
		takeDownBad(t, c)
		awaitStatus(t, c.Nodes[0].URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
		freeze()
		for i, n := range c.Nodes {
			restores[i]()
			n.Reboot()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		wantNoChange(t, c)
		var urls []string
		for _, n := range c.Nodes {
			urls = append(urls, n.URL+"/v/1/bad")
		}
		wantUnavailableForAWhile(t, urls...)
	})
}

// To the origin, an order that it has lost is the same as one that was made with a stolen key.
func TestARotationFreesASoleVoterFromAMirrorsOrder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		awaitProblem(t, node, "a mirror has a takedown order")
		check(t, os.Remove(c.AdminKey+".notes")) // where a thief's order would not be noted
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
	})
}

func TestASoleVoterIsNotHeldUpByAnOrderThatItHasLifted(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		freeze := listMirror(t, c, c.Publish(files{"bad": "backdoor", "good": "good"}), 0)
		time.Sleep(time.Minute)
		order := takeDownBad(t, c)
		freeze()
		testrepo.Must(control.LiftTakedown.Do(t.Context(), c.Client(c.AdminKey), order))
		node.Stop()
		node.Start()
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
	})
}

func TestALoneNodeHeedsAnOrderThatAMirrorShowsLater(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"bad": "backdoor"})
		freeze := listMirror(t, c, version, 0)
		node := c.Nodes[2]
		node.AwaitVersion(version)
		time.Sleep(time.Minute) // for the list to be saved
		freeze()
		node.Stop()
		takeDownBad(t, c)
		for _, other := range otherNodes(c, node) {
			node.Cut(other)
			other.Cut(node)
		}
		node.Start()
		time.Sleep(10 * time.Second)
		freeze() // now with the order
		time.Sleep(time.Minute)
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad", node.URL+wire.PathObject+object.Sum([]byte("backdoor")).String())
	})
}

func TestANodeThatReachesNobodyGivesNoTakenDownFile(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := c.Nodes[2]
		node.AwaitVersion(c.Publish(files{"bad": "backdoor"}))
		node.Stop()
		takeDownBad(t, c)
		heal := c.Isolate(node)
		node.Start()
		time.Sleep(time.Minute)
		wantUnavailableForAWhile(t, node.URL+"/v/1/bad", node.URL+wire.PathObject+object.Sum([]byte("backdoor")).String())
		heal()
		testcluster.Eventually(t, func() error {
			status, body := get(node.URL + "/v/1/bad")
			if status == http.StatusOK {
				t.Fatalf("it gave %q", body)
			}
			if status != http.StatusUnavailableForLegalReasons {
				return fmt.Errorf("it answers %d", status)
			}
			return nil
		})
	})
}
