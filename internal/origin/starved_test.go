package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// publishFor publishes every 2 s, and returns how often the leader changed.
func publishFor(c *cluster, span time.Duration) (moves int) {
	leader := c.Leader()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(2 * time.Second) {
		c.Publish(files{"f": time.Now().String()})
		if now := c.Leader(); now != leader {
			leader, moves = now, moves+1
		}
	}
	return moves
}

func TestAStarvedLeaderHandsTheLeadToAFollowerThatIsNot(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		others := otherNodes(c, c.Leader())
		c.Leader().StolenPercent.Store(60)
		others[0].StolenPercent.Store(50)
		if moves := publishFor(c, 16*time.Second); moves != 1 || c.Leader() != others[1] {
			t.Errorf("after %d moves %s leads, and not %s", moves, c.Leader().Address, others[1].Address)
		}
	})
}

func TestStarvationThatIsBriefOrSharedMovesNoLead(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		leader, moves := c.Leader(), 0
		for _, percent := range []int64{90, 0, 90, 0, 90, 0} {
			leader.StolenPercent.Store(percent)
			moves += publishFor(c, 4*time.Second)
		}
		for _, n := range c.Nodes {
			n.StolenPercent.Store(70)
		}
		leader.StolenPercent.Store(80)
		if moves += publishFor(c, 16*time.Second); moves > 0 {
			t.Errorf("the lead moved %d times", moves)
		}
	})
}

func TestStarvationThatFollowsTheLeadDoesNotKeepItMoving(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		starveLeader := func(span time.Duration) int {
			for _, n := range c.Nodes {
				n.StolenPercent.Store(0)
			}
			c.Leader().StolenPercent.Store(80)
			return publishFor(c, span)
		}
		for range 2 * len(c.Nodes) {
			starveLeader(12 * time.Second)
		}
		if starveLeader(20*time.Second) > 0 {
			t.Error("a node gave the lead away for the third time in two minutes")
		}
	})
}

func TestPublishersDoNotDrawTheLeadToAStarvedNode(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "first"})
		for _, n := range c.Nodes {
			n.Distance(roundTrip / 2)
		}
		time.Sleep(20 * time.Second) // for the nodes to notice
		first, near := c.Leader(), follower(c)
		near.StolenPercent.Store(70)
		for i := range 4 {
			client := clientAt(t, c, func(address string) time.Duration {
				if address == config.ControlAddr(near.Address) {
					return time.Millisecond
				}
				return roundTrip
			})
			testrepo.Must(change{Files: files{fmt.Sprint("g", i): "x"}}.Send(t.Context(), client))
		}
		if time.Sleep(5 * time.Second); c.Leader() != first {
			t.Fatal("the lead moved to the starved node")
		}
		near.StolenPercent.Store(0)
		if time.Sleep(15 * time.Second); c.Leader() != near {
			t.Error("the lead didn't move once that node had recovered")
		}
	})
}
