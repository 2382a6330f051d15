package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// asHolder makes the cell's mirror the holder of the objects that its first relay doesn't have.
func (c *cell) asHolder() {
	c.SetRoutes(Routes{Direct: true, Share: 0.5, Relays: func(id object.ID) []string { return []string{"0"}[:id[1]%2] }})
}

func TestAQuickSpareIsFoundAmongRelaysThatAllTrickle(t *testing.T) {
	c := newCell(t, 100e3, 100e3, 100e3, 100e3)
	for _, name := range []string{"a", "b", "c", "d", "e", "quick"} {
		c.rates[c.peer(name, 3*near)] = 100e3
	}
	c.rates[c.Source("quick")] = fastLink
	delete(c.rates, c.originNode)
	took := c.play(c.await(64, chunk), time.Minute)
	c.expect(took < 3*time.Second, "it took %v", took)
}

func TestSlowSparesAreTriedLessAndLessOften(t *testing.T) {
	c := newCell(t, 100e3)
	spare := c.peer("spare", 3*near)
	c.rates[spare] = 0
	c.routes.Standby = []string{"0"}
	delete(c.rates, c.originNode)
	c.play(c.await(64, chunk), time.Minute)
	hedges := to(spare, c.asked)
	c.expect(len(hedges) > 0 && len(hedges) <= 6, "it was tried %d times in a minute", len(hedges))
}

func TestWhatAHedgeLacksIsStillAwaitedInItsLane(t *testing.T) {
	c := newCell(t, 0, 0)
	job := c.await(1, chunk)
	lane := c.one()
	c.park(lane)
	for c.now.Sub(job.added) < patience {
		c.lack(slices.DeleteFunc(c.pass(5*ms).Start, func(r *Request) bool { return r.state != hedging })...)
	}
	c.expect(job.requests > 2 && job.wants[0].refused == 0, "after %d requests, it was refused by %b", job.requests, job.wants[0].refused)
}

func TestAHolderClaimsWhatNoQuickPeerHas(t *testing.T) {
	c := newCell(t, fastLink)
	c.asHolder()
	job := c.await(64, chunk)
	c.play(job, 200*ms)
	c.rates[c.relays[0]] = 450e3 // which almost feeds it
	c.rates[c.originNode] = 450e3
	c.asked = nil
	c.play(job, 2*time.Second)
	reserved := func(r *Request) bool { return r.InShare && r.Wants[0].ID[1]%2 == 1 }
	c.expect(slices.ContainsFunc(c.asked, reserved), "it didn't")
}

func TestAnObjectOnAStuckConnectionIsAskedForAgainAtTheEnd(t *testing.T) {
	for _, feeders := range [][]string{nil, {"0", "1", "2", "3"}} {
		c := newCell(t, 3e6, 3e6, 3e6, 3e6)
		c.routes.Feeders = feeders
		job := c.await(64, chunk)
		c.play(job, 500*ms)
		c.stuck = c.requests[0]
		took := 500*ms + c.play(job, time.Minute)
		c.expect(took < 1350*ms && c.passedOver() == 0, "with feeders %v it took %v, and %d were passed over", feeders, took, c.passedOver())
	}
}

func TestAHolderThatIsPassedOverMayStillBeTheQuicker(t *testing.T) {
	c := newCell(t, 0, 4e6)
	job := c.await(64, chunk)
	for c.passedOver() == 0 {
		c.play(job, 10*ms)
	}
	parked := to(c.relays[0], c.requests)
	c.rates[c.relays[0]], c.rates[c.relays[1]] = fastLink, 0
	c.play(job, 600*ms)
	c.expect(len(parked) > 0 && !slices.ContainsFunc(parked, func(r *Request) bool { return !r.Complete() }), "its requests didn't run on")
	c.expect(!c.now.Before(c.relays[0].stalledUntil), "it is still resting")
}

func TestAHolderThatAwaitsItsShareDoesNotBlameTheOthersForWaiting(t *testing.T) {
	c := newCell(t, 0, 4e6)
	c.rates[c.originNode] = 1e6
	c.SetRoutes(Routes{Direct: true, Share: 0.3, Relays: func(id object.ID) []string { return [][]string{nil, {"0", "1"}, {"1", "0"}}[id[1]%3] }})
	c.play(c.await(64, chunk), 1400*ms)
	c.expect(c.passedOver() == 0, "one was passed over")
}

func TestARefusalOfAnotherHoldersShareDoesNotHoldUpTheMirrorsOwn(t *testing.T) {
	c := newCell(t, 0)
	c.asHolder()
	c.Add(Batch{Items: []Item{{ID: object.ID{0, 1}, Size: chunk}}, Version: 1}, c.now)
	c.lack(c.one())
	c.end(Rationed, to(c.originNode, c.next())...)
	c.Add(Batch{Items: []Item{{ID: object.ID{0, 0}, Size: chunk}}, Version: 1}, c.now)
	asked := to(c.originNode, c.next())
	c.expect(c.now.Before(c.originNode.rationedUntil) && len(asked) > 0 && asked[0].InShare, "it made %d requests", len(asked))
}

func TestTheOnlyOtherHoldersShareIsClaimedAsSoonAsItFreezes(t *testing.T) {
	c := newCell(t, frozen)
	c.asHolder()
	c.rates[c.originNode] = 3e6
	c.play(c.await(64, chunk), time.Minute)
	c.expect(!slices.ContainsFunc(to(c.originNode, c.asked), func(r *Request) bool { return !r.InShare }), "it didn't ask as a holder")
}

func TestAnObjectOnACrawlingConnectionIsAskedOfAnotherFeederWhileTheLinkIsBusy(t *testing.T) {
	c := newCell(t, 6e6, 6e6)
	c.routes.Feeders = []string{"0", "1"}
	job := c.await(64, chunk)
	c.play(job, 200*ms)
	c.stuck = c.requests[0]
	took := 200 * ms
	for !job.Done() && took < time.Minute {
		if slices.Contains(c.requests, c.stuck) {
			c.send(c.stuck, 1000)
		}
		took += c.play(job, 10*ms)
	}
	c.expect(took < time.Second, "0.85 s of bytes took %v", took)
}
