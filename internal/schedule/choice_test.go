package schedule

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
)

func TestWorkIsSpreadAmongEquals(t *testing.T) {
	b := onLink(t, gigabit)
	first := b.peer("first", far)
	b.peer("second", far)
	b.want(6, coldRequest)
	n := len(to(first, b.next()))
	b.expect(n == 3, "the first got %d of 6", n)
}

func TestAMuchSlowerSourceIsUsedOnlyWhileMuchIsLeft(t *testing.T) {
	for objects, used := range map[int]bool{20: false, 1000: true} {
		b := onLink(t, gigabit)
		b.peer("near", near)
		slow := b.peer("far", far)
		b.want(objects, object.MaxSize)
		b.expect((len(to(slow, b.next())) > 0) == used, "with %d objects it is the other way", objects)
	}
}

func TestAStandbyWaitsItsTurn(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("peer", near)
	standby := b.source("standby", Standby, near)
	b.want(100, object.MaxSize)
	b.expect(len(to(standby, b.next())) == 0, "it was asked")
}

func TestANewJobDoesNotWaitForAnothersRequests(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("only", far)
	b.want(firstLimit, coldRequest)
	b.next()
	b.want(1, 100)
	b.one()
}

func TestManifestNodesDoNotWaitBehindContent(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("only", far)
	b.want(100, coldRequest)
	nodes := b.want(10, 0)
	b.expect(b.next()[0].Job == nodes, "content went first")
}

func TestAnOfferIsRememberedUntilItsObjectIsWanted(t *testing.T) {
	b := onLink(t, gigabit)
	peer := b.peer("peer", near)
	items := b.items(2, 100)
	b.Offer(peer, 0, []object.Hint{items[0].ID.Hint()})
	b.Add(Batch{Items: items, Version: 1}, b.now)
	wants := b.one().Wants
	b.expect(len(wants) == 1 && wants[0].ID == items[0].ID, "it was asked for %d objects", len(wants))
}

func TestAPeersOffersTakeBoundedMemory(t *testing.T) {
	b := newBench(t)
	peer := b.peer("peer", near)
	for _, item := range b.items(5*rememberedOffers, 1) {
		b.Offer(peer, 0, []object.Hint{item.ID.Hint()})
	}
	n := len(peer.offers.newer) + len(peer.offers.older)
	b.expect(n <= 2*rememberedOffers, "%d are kept", n)
}

func TestAPeerThatLacksWhatItOfferedIsPassedOverAndNotBelievedAgain(t *testing.T) {
	b := onLink(t, gigabit)
	boaster := b.peer("boaster", near)
	job := b.await(1, 100)
	b.Offer(boaster, 0, hints(job))
	b.lack(b.one())
	b.Offer(boaster, 1, hints(job))
	b.expect(len(b.next()) == 0, "it was asked again")

	b.Offer(b.peer("honest", far), 1, nil)
	b.await(1, 100)
	b.expect(len(to(boaster, b.next())) == 0, "it was asked for the next object")
}

func TestAProbeFindsAPeerThatHoldsWhatItNeverOffered(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("peer", far)
	b.await(6, coldRequest)
	probes := b.pass(probeHunger + 10*ms).Start
	b.expect(len(probes) == 1, "%d probes", len(probes))
	b.answer(probes...)
	b.expect(len(b.next()) == 5, "it wasn't asked for the rest")
}

func TestReceiversStartAtDifferentObjects(t *testing.T) {
	b := onLink(t, gigabit)
	b.Offer(b.peer("peer", far), 1, nil)
	job := b.await(1000, coldRequest)
	b.expect(b.next()[0].Wants[0] != job.wants[0], "it began at the first")
}

func TestBackoffDoublesAndIsShortForTheOrigin(t *testing.T) {
	b := newBench(t)
	peer, origin := b.peer("peer", near), b.origin(near)
	for range 12 {
		b.now = b.now.Add(maxBackoff)
		peer.Failed(b.now)
		origin.Failed(b.now)
	}
	b.now = b.now.Add(10 * time.Second)
	b.expect(peer.BackedOff(b.now) && !origin.BackedOff(b.now), "after 10 s: %v and %v", peer.BackedOff(b.now), origin.BackedOff(b.now))
}

func TestALiarIsBannedEvenIfItLeavesAndReturns(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("liar", near)
	b.want(1, 100)
	b.end(Lied, b.one())
	b.SetSources(nil, b.now)
	b.now = b.now.Add(time.Minute)
	b.SetSources(b.specs, b.now)
	b.Source("liar").Reset(b.now)
	b.expect(b.Source("liar").Banned(b.now), "it is not")
}

func TestSlownessIsForgotten(t *testing.T) {
	b := newBench(t)
	peer := b.peer("peer", near)
	peer.sawSlowness(20, b.now)
	slowness := peer.Slowness(b.now.Add(2 * time.Minute))
	b.expect(slowness < 1.1, "it is still %v", slowness)
}

func candidates(n int) (names []string) {
	for i := range n {
		names = append(names, strconv.Itoa(i))
	}
	return names
}

func TestASlowLinkHasFewPeers(t *testing.T) {
	var p Peers
	slow, fast := p.Choose(candidates(24), megabit), p.Choose(candidates(24), gigabit)
	if len(slow) != fewPeers || len(fast) != manyPeers {
		t.Errorf("%v and %v", slow, fast)
	}
}

func TestPeersThatFailLieOrAreSlowLoseTheirPlacesForAWhile(t *testing.T) {
	b := newBench(t)
	for i, name := range candidates(manyPeers) {
		b.peer(name, near+time.Duration(i/(manyPeers-3))*time.Duration(i)*far) // the last three are slow
	}
	b.Source("0").Lied(b.now)
	b.Source("1").Failed(b.now.Add(-time.Second))
	b.Source("1").Failed(b.now)
	var p Peers
	p.Review(b.Standings(b.now), b.now)
	for _, step := range []struct {
		after  time.Duration
		rested []string
	}{{0, []string{"0", "1", "8"}}, {time.Minute, []string{"0", "8"}}, {10 * time.Minute, []string{"0"}}, {2 * time.Hour, nil}} {
		p.Review(nil, b.now.Add(step.after))
		chosen := p.Choose(candidates(24), gigabit)
		rested := slices.DeleteFunc(candidates(manyPeers), func(name string) bool { return slices.Contains(chosen, name) })
		b.expect(slices.Equal(rested, step.rested), "after %v, %v are resting", step.after, rested)
	}
}
