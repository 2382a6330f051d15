package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// forkWithAnOrder has two nodes go on from old disks, while the third is down with its own.
// That one has taken down the file "bad", which the two know nothing of. All are left running.
func forkWithAnOrder(t *testing.T, c *cluster) (forked *testcluster.Node, others []*testcluster.Node) {
	c.Publish(files{"bad": "backdoor", "worse": "worm"})
	forked, others = c.Nodes[0], c.Nodes[1:]
	var restores []func()
	for _, n := range others {
		n.AwaitVersion(1)
		restores = append(restores, backUp(t, n))
	}
	takeDownBad(t, c)
	awaitStatus(t, forked.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
	forked.Stop()
	for i, n := range others {
		restores[i]()
		n.Reboot()
	}
	for _, n := range others {
		n.Start()
		check(t, c.Admin.Vouch(t.Context(), n.Address))
	}
	c.Publish(files{"g": "g"})
	forked.Start()
	awaitProblem(t, forked, "this node has another history")
	return forked, others
}

// Orders are known by their serial, so one from a fork would stand in for the cluster's next.
func TestNodesTakeNoOrdersFromAnotherHistory(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		_, others := forkWithAnOrder(t, c)
		time.Sleep(10 * time.Second)
		testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "worse", Reason: "malware"}))
		time.Sleep(10 * time.Second)
		for _, n := range others {
			for path, want := range map[string]int{"/v/1/bad": http.StatusOK, "/v/1/worse": http.StatusUnavailableForLegalReasons} {
				if status, _ := get(n.URL + path); status != want {
					t.Errorf("%s gives %d, not %d", path, status, want)
				}
			}
		}
	})
}

func TestANodeWithAnotherHistoryTellsMirrorsAndClientsNothingOfIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		forked, _ := forkWithAnOrder(t, c)
		if news, err := forked.Reader().Watch(t.Context(), wire.Watch{Wait: time.Millisecond}); err == nil {
			t.Errorf("it announces orders %d and %q", news.Takedowns, news.Root)
		}
		if _, err := forked.Reader().Takedowns(t.Context()); err == nil {
			t.Error("it gives its orders")
		}
		response, err := http.Get(forked.URL + "/latest")
		check(t, err)
		defer response.Body.Close()
		if serial := response.Header.Get(wire.HeaderTakedowns); serial != "" {
			t.Errorf("it tells of orders %s", serial)
		}
	})
}

func TestAFollowerThatNobodyCanCallTakesTakedowns(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := follower(c)
		node.AwaitVersion(c.Publish(files{"bad": "backdoor"}))
		for _, other := range otherNodes(c, node) {
			other.Cut(node)
		}
		time.Sleep(5 * time.Second)
		takeDownBad(t, c)
		time.Sleep(8 * time.Second)
		if status, _ := get(node.URL + "/v/1/bad"); status != http.StatusUnavailableForLegalReasons {
			t.Errorf("it answers %d", status)
		}
	})
}

// restartAlone stops a follower, calls meanwhile, and starts it again once the other
// nodes have stopped. One listed mirror stays up, with the documents that they had last.
func restartAlone(t *testing.T, c *cluster, meanwhile func()) (node *testcluster.Node) {
	version := c.Publish(files{"bad": "backdoor"})
	freeze := listMirror(t, c, version, 2*time.Second)
	node = c.Nodes[2]
	node.AwaitVersion(version)
	time.Sleep(time.Minute) // for the list to be saved
	node.Stop()
	meanwhile()
	time.Sleep(2 * time.Second)
	freeze()
	for _, other := range otherNodes(c, node) {
		other.Stop()
	}
	node.Start()
	return node
}

func TestANodeThatStartsAloneHeedsOrdersThatAMirrorHas(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		t.Run(fmt.Sprint("rotated ", rotated), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				node := restartAlone(t, c, func() {
					if rotated {
						testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
					}
					takeDownBad(t, c)
				})
				for range 30 {
					time.Sleep(time.Second)
					if status, body := get(node.URL + "/v/1/bad"); status != http.StatusServiceUnavailable {
						t.Fatalf("got %d %q", status, body)
					}
				}
				c.Nodes[0].Start()
				awaitStatus(t, node.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
			})
		})
	}
}

func TestANodeThatStartsAloneServesIfItHasMissedNoOrder(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		node := restartAlone(t, c, func() { testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey)) })
		awaitStatus(t, node.URL+"/v/1/bad", http.StatusOK)
	})
}

func TestAStartingNodeIsNotHeldUpByAPeersOrdersUnderARetiredKey(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "backdoor", "good": "good"})
		takeDownBad(t, c)
		node, laggard := c.Nodes[0], c.Nodes[1]
		awaitStatus(t, laggard.URL+"/v/1/bad", http.StatusUnavailableForLegalReasons)
		laggard.Stop()
		testrepo.Must(c.Admin.Rotate(t.Context(), c.RootKey))
		awaitStatus(t, node.URL+"/keys/2", http.StatusOK)
		c.Nodes[2].Stop()
		node.Stop()
		laggard.Cut(node) // so that it stays behind, and still answers
		laggard.Start()
		node.Start()
		awaitStatus(t, node.URL+"/v/1/good", http.StatusOK)
		if status, _ := get(laggard.URL + "/keys/2"); status == http.StatusOK {
			t.Error("the peer has caught up")
		}
	})
}

func TestARecoveryReadsFromASurvivorThatWaitsForOrders(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		restored := c.Nodes[0]
		restore := backUp(t, restored)
		version := c.Publish(files{"f": "only on the survivor"})
		survivor := restartAlone(t, c, func() { takeDownBad(t, c) })
		restore()
		time.Sleep(10 * time.Second)
		awaitStatus(t, survivor.URL+"/latest", http.StatusServiceUnavailable)
		recovery := recoveryOf(c, restored)
		recovery.Without = append(recovery.Without, "silent-mirrors") // the stand-in has only a few documents
		_, err := recovery.Run(t.Context())
		check(t, err)
		restored.Start()
		wantFiles(t, restored, version, files{"f": "only on the survivor"})
	})
}
