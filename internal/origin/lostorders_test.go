package origin_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
)

func wantUnavailableForAWhile(t *testing.T, url string) {
	t.Helper()
	for range 30 {
		time.Sleep(time.Second)
		if status, body := get(url); status != http.StatusServiceUnavailable {
			t.Fatalf("got %d %q", status, body)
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
		takeDownBad(t, c)
		awaitStatus(t, node.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
	})
}

// To the origin, an order that it has lost is the same as one that was made with a stolen key.
func TestARotationFreesASoleVoterFromAMirrorsOrder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := startOnBackupWithoutAnOrder(t, c)
		awaitProblem(t, node, "a mirror has a takedown order")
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

func TestKnownALoneNodeHeedsAnOrderThatAMirrorShowsLater(t *testing.T) {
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
		time.Sleep(2 * time.Minute)
		var fault error
		if status, _ := get(node.URL + "/v/1/bad"); status == http.StatusOK {
			fault = errors.New("it gives the file")
		}
		testbug.Known(t, "new-empty-peer-hides-takedown", fault)
	})
}
