package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// refusing lets time pass while the origin refuses all that it may, and peers lack everything.
// It stops at the first request that the origin may not refuse.
func (b *bench) refusing(d time.Duration) (refused int, insisted bool) {
	for end := b.now.Add(d); b.now.Before(end); {
		plan := b.pass(tick)
		b.expect(len(plan.Failed) == 0, "the job failed")
		for _, r := range plan.Start {
			switch {
			case r.Source.failures > 0:
				b.end(Failed, r)
			case r.Source.Role == Peer:
				b.bring(r, 100)
				b.lack(r)
			case !r.Refusable:
				return refused, true
			default:
				b.end(Rationed, r)
				refused++
			}
		}
	}
	return refused, false
}

func TestARationedMirrorWaitsAndAsksAgain(t *testing.T) {
	b, _, origin := mirror(t)
	b.await(1, 100)
	refused, insisted := b.refusing(cutOffAfter - time.Second)
	b.expect(refused >= 7 && refused <= 18 && !insisted, "it asked %d times; insisted: %v", refused, insisted)
	b.expect(origin.Failures() == 0 && !origin.Cramped(b.now), "the origin was blamed")
}

func TestAMirrorWhosePeersOnlySayNoInsists(t *testing.T) {
	b, _, _ := mirror(t)
	b.await(1, 100)
	_, insisted := b.refusing(3*cutOffAfter + time.Second)
	b.expect(insisted, "it is still waiting")
}

func TestAMirrorWhosePeersAreSlowNeverInsists(t *testing.T) {
	b, peer, _ := mirror(t)
	b.await(1, 100)
	for range 20 {
		_, insisted := b.refusing(10 * time.Second)
		b.expect(!insisted, "it insisted")
		b.await(1, 100)
		started := b.next()
		b.answer(to(peer, started)...)
		b.end(Rationed, slices.DeleteFunc(started, func(r *Request) bool { return r.Source == peer })...)
	}
}

func TestAMirrorWithNoWorkingPeerInsistsAtOnce(t *testing.T) {
	b, peer, _ := mirror(t)
	peer.Failed(b.now)
	b.await(1, 100)
	refused, insisted := b.refusing(patience + widening + tick)
	b.expect(refused == 0 && insisted, "it was refused %d times; insisted: %v", refused, insisted)
}

func TestAMirrorWhosePeersAreFrozenInsistsSoon(t *testing.T) {
	b, _, origin := mirror(t)
	b.await(1, 100)
	insists := func(r *Request) bool { return r.Source == origin && !r.Refusable }
	refuse := func() { b.end(Rationed, slices.DeleteFunc(to(origin, b.requests), insists)...) }
	b.expect(slices.ContainsFunc(b.pass(frozenAfter+2*tick, refuse).Start, insists), "it is still waiting")
}

func TestARationedObjectIsAskedForWhole(t *testing.T) {
	b, peer, origin := mirror(t)
	b.await(1, 1<<20)
	alive := func() { b.park(to(peer, b.requests)...) }
	b.end(Rationed, b.pass(patience+widening+tick, alive).Start...)
	asked := to(origin, b.pass(2*rationPause, alive).Start)
	b.expect(len(asked) > 0 && asked[0].To == 0, "it asked for parts, or for nothing")
}

func TestAMirrorSaysWhetherItsPeersHaveFedIt(t *testing.T) {
	for _, fed := range []bool{false, true} {
		b, peer, origin := mirror(t)
		b.await(1, 100) // an earlier version doesn't count
		b.answer(b.next()...)
		b.Remove(b.jobs[0], b.now)

		b.await(1, 100)
		b.next()
		if fed {
			b.await(1, 100)
			b.answer(to(peer, b.next())...)
		}
		asked := to(origin, b.pass(patience+widening+maxCredit, func() { b.park(to(peer, b.requests)...) }).Start)
		b.expect(len(asked) > 0 && asked[0].Unfed != fed, "fed: %v; it asked %+v", fed, asked)
	}
}

func TestAHolderInsistsOnItsShareOnlyOnceItsPeersHaveGivenMostOfAJob(t *testing.T) {
	for objects, want := range map[byte]bool{2: false, 8: true} {
		c := newCell(t, fastLink)
		delete(c.rates, c.originNode)
		c.SetRoutes(Routes{Direct: true, Share: 0.125, Relays: func(id object.ID) []string { return []string{"0"}[:min(id[0], 1)] }})
		var items []Item
		for i := range objects {
			items = append(items, Item{ID: object.ID{i}, Size: chunk})
		}
		job := c.Add(Batch{Items: items, Version: 1}, c.now)
		c.play(job, 500*ms)
		c.end(Rationed, to(c.originNode, c.requests)...)
		_, insisted := c.refusing(5 * time.Second)
		c.expect(insisted == want, "with one of %d objects left, it insisted: %v", objects, insisted)
	}
}

func TestTheSecondInRankClaimsAFrozenHoldersShare(t *testing.T) {
	c := newCell(t, frozen, fastLink)
	c.SetRoutes(Routes{Direct: true, Share: 0.125, Relays: func(id object.ID) []string { return []string{c.relays[min(id[0], 1)].Name} }})
	var items []Item
	for i := range byte(8) {
		items = append(items, Item{ID: object.ID{i}, Size: chunk})
	}
	c.play(c.Add(Batch{Items: items, Version: 1}, c.now), 2*time.Second)
	asked := to(c.originNode, c.asked)
	c.expect(len(asked) > 0 && asked[0].InShare, "it made %d requests of the origin, and the first not as a holder", len(asked))
}

func TestTheNextInRankClaimsDeadHoldersSharesAtOnce(t *testing.T) {
	for dead, claims := range map[int]bool{1: true, 2: true, 3: false} {
		c := newCell(t, fastLink, fastLink, fastLink, fastLink)
		var ahead []string
		for _, relay := range c.relays[:dead] {
			relay.Failed(c.now)
			ahead = append(ahead, relay.Name)
		}
		c.SetRoutes(Routes{Direct: true, Share: 0.125, Relays: func(object.ID) []string { return ahead }})
		c.Add(Batch{Items: []Item{{ID: object.ID{1}, Size: chunk}}, Version: 1}, c.now)
		asked := to(c.originNode, c.next())
		c.expect(len(asked) > 0 && asked[0].InShare == claims, "behind %d dead holders it made %d requests, or claimed wrongly", dead, len(asked))
	}
}

func TestAMirrorThatYieldsLeavesTheOriginAloneOnlyForAWhile(t *testing.T) {
	b, _, _ := mirror(t)
	b.YieldOrigin(b.now)
	b.await(1, 100)
	refused, insisted := b.refusing(yieldFor - time.Second)
	b.expect(refused == 0 && !insisted, "it asked %d times; insisted: %v", refused, insisted)
	refused, _ = b.refusing(2 * time.Second)
	b.expect(refused > 0, "it is still waiting")
}

func TestAMirrorWhosePeersAreWaitingThemselvesInsistsLater(t *testing.T) {
	b, peer, origin := mirror(t)
	b.await(1, 100)
	insists := func(r *Request) bool { return r.Source == origin && !r.Refusable }
	wait := func() {
		b.park(to(peer, b.requests)...)
		b.end(Rationed, slices.DeleteFunc(to(origin, b.requests), insists)...)
	}
	b.expect(!slices.ContainsFunc(b.pass(3*cutOffAfter, wait).Start, insists), "it insisted")
	b.expect(slices.ContainsFunc(b.pass(mostCrawl+time.Second, wait).Start, insists), "it is still waiting")
}

func TestAMirrorTellsTheOriginOfAPushThatHasJustStalled(t *testing.T) {
	for since, want := range map[time.Duration]bool{0: true, time.Minute: false} {
		b, peer, origin := mirror(t)
		b.PushStalled(b.now.Add(-since))
		b.await(1, 100)
		asked := to(origin, b.pass(patience+widening+tick, func() { b.park(to(peer, b.requests)...) }).Start)
		b.expect(len(asked) > 0 && asked[0].Pushed == want, "%v after a stall it asked %+v", since, asked)
	}
}
