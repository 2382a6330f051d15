package schedule

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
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

func TestAStandbyTakesOverFromAPeerThatFreezesJustAfterAnAnswer(t *testing.T) {
	b := onLink(t, gigabit)
	peer := b.peer("peer", near)
	standby := b.source("standby", Standby, near)
	b.want(100, object.MaxSize)
	started := b.next()
	b.now = b.now.Add(near)
	b.answer(started[0])
	peer.limit = peer.running // as after a late request
	asked := to(standby, b.pass(3*time.Second).Start)
	b.expect(len(asked) > 0, "it was not asked")
}
