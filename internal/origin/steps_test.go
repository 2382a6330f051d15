package origin_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// toldToMirrors returns the newest version that a node announces to a mirror.
func toldToMirrors(t *testing.T, n *testcluster.Node) uint64 {
	a := testrepo.Must(n.Reader().Watch(t.Context(), wire.Watch{Nodes: true, Wait: time.Millisecond}))
	return testrepo.Must(trust.ParseRoot(a.Root)).Version
}

// steps returns the bundles that have come with their keys.
func (p *tap) steps() (steps []trust.Bundle) {
	for _, note := range p.heard() {
		if !note.IsSealed() && !slices.Contains(steps, note.Bundle) {
			steps = append(steps, note.Bundle)
		}
	}
	return steps
}

// publishUntilHeld returns the head, once the leader keeps that from mirrors.
func publishUntilHeld(t *testing.T, c *cluster) (head uint64) {
	for i := range 100 {
		if head = c.Publish(files{fmt.Sprint("held-", i): "x"}); toldToMirrors(t, c.Leader()) < head {
			return head
		}
	}
	t.Fatal("each version of a burst was announced")
	return 0
}

func TestABurstIsPushedInAFewStepsThatAllNodesAgreeOn(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		first := c.Publish(files{"f": "published"})
		taps, began := tapAll(t, c), time.Now()
		const publishers, each = 4, 20
		content := func(who, n int) string { return noise(byte(who*each+n), 100) }
		var publishing sync.WaitGroup
		for who := range publishers {
			publishing.Go(func() {
				client := c.Client(c.AdminKey)
				for n := range each {
					testrepo.Must(change{Files: files{fmt.Sprint(who, "-", n): content(who, n)}}.Send(t.Context(), client))
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		publishing.Wait()
		time.Sleep(300 * time.Millisecond)
		most := 4 + int(time.Since(began)/(250*time.Millisecond))
		for i, p := range taps {
			if told := toldToMirrors(t, c.Nodes[i]); told != first+publishers*each {
				t.Errorf("node %d has told mirrors only of version %d", i, told)
			}
			if steps := p.steps(); len(steps) > most || !slices.Equal(steps, taps[0].steps()) {
				t.Errorf("node %d pushed %d bundles of at most %d, and the first node %d", i, len(steps), most, len(taps[0].steps()))
			}
			for n := range publishers * each {
				if !p.discloses(content(0, n)) {
					t.Errorf("node %d left out file %d", i, n)
				}
			}
		}
	})
}

func TestAStepLeavesOutWhatItsOwnVersionsReplace(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		p, began := tapAll(t, c)[0], time.Now()
		const size = 4_000_000
		var head uint64
		for i := range byte(8) {
			head = c.Publish(files{"f": noise(i, size)})
			time.Sleep(100 * time.Millisecond)
		}
		took := time.Since(began)
		time.Sleep(2 * time.Second)
		var pushed uint64
		steps := p.steps()
		for _, step := range steps {
			pushed += step.Size
		}
		if most := 2.1*size + 8e6*took.Seconds(); float64(pushed) > most || steps[len(steps)-1].Version != head {
			t.Errorf("it pushed %d bytes of at most %.0f, up to version %d of %d", pushed, most, steps[len(steps)-1].Version, head)
		}
	})
}

func TestAFixBehindALoneLargeChangeWaitsForNoStep(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		tapAll(t, c)
		for _, content := range []string{noise(1, 10_000_000), "a fix"} {
			if head := c.Publish(files{"f": content}); toldToMirrors(t, c.Nodes[0]) != head {
				t.Errorf("a change of %d bytes was held", len(content))
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestOnlyMirrorsWaitForAStepAndATakedownDoesNot(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "malware"})
		head, node := publishUntilHeld(t, c), c.Nodes[0]
		a := testrepo.Must(node.Reader().Watch(t.Context(), wire.Watch{Wait: time.Millisecond}))
		if root := testrepo.Must(trust.ParseRoot(a.Root)); root.Version != head {
			t.Errorf("a reader was told of version %d, not %d", root.Version, head)
		}
		var taking sync.WaitGroup
		defer taking.Wait()
		taking.Go(func() { testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "bad", Reason: "malware"})) })
		testrepo.Must(node.Reader().Watch(t.Context(), wire.Watch{After: head, Takedowns: 1}))
		if a := testrepo.Must(node.Reader().Watch(t.Context(), wire.Watch{Nodes: true, Wait: time.Millisecond})); a.Takedowns == 0 {
			t.Error("a mirror was not told of the order")
		}
	})
}

func TestAStepEndsThoughItsLeaderIsLost(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		head, leader := publishUntilHeld(t, c), c.Leader()
		leader.Stop()
		time.Sleep(5 * time.Second)
		for i, n := range c.Nodes {
			if n != leader && toldToMirrors(t, n) != head {
				t.Errorf("node %d still keeps version %d from mirrors", i, head)
			}
		}
	})
}
