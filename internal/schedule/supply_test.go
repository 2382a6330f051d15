package schedule

import (
	"math/rand/v2"
	"testing"
	"time"
)

// mirror returns a bench with the origin, and a peer that is never probed.
func mirror(t *testing.T, options ...func(*Options)) (b *bench, peer, origin *Source) {
	b = onLink(t, gigabit, options...)
	peer = b.peer("peer", far)
	peer.nextProbe = b.now.Add(time.Hour)
	return b, peer, b.origin(near)
}

func objectsIn(requests []*Request) (wants []*Want) {
	for _, r := range requests {
		wants = append(wants, r.Wants...)
	}
	return wants
}

func TestASeedAsksTheOriginOnlyForItsShare(t *testing.T) {
	b, _, origin := mirror(t)
	share := Arc{Start: 0.9, Width: 0.25}
	b.SetShare(share)
	b.Offer(origin, 1, hints(b.await(1000, 100)))
	asked := objectsIn(b.next())
	b.expect(len(asked) > 200, "%d objects", len(asked))
	for _, w := range asked {
		if !share.covers(w.place) {
			t.Fatalf("it asked for an object at %v", w.place)
		}
	}
}

func TestAStarvedShareWidensFromARandomPlace(t *testing.T) {
	var places []float64
	for seed := range uint64(2) {
		b, _, _ := mirror(t, func(o *Options) { o.Random = rand.New(rand.NewPCG(seed, 0)) })
		b.await(1000, 100)
		b.expect(len(b.pass(patience).Start) == 0, "it didn't wait")
		asked := objectsIn(b.pass(20 * ms).Start)
		if len(asked) == 0 || len(asked) > 50 {
			t.Fatalf("it began with %d objects", len(asked))
		}
		places = append(places, asked[0].place)
	}
	if (Arc{Start: places[0] - 0.02, Width: 0.04}).covers(places[1]) {
		t.Errorf("they began at %v", places)
	}
}

func TestASeedWidensItsShareSooner(t *testing.T) {
	b, _, _ := mirror(t)
	b.SetShare(Arc{Width: 1e-9})
	b.await(1000, 100)
	waited := b.untilAsked()
	b.expect(waited < patience/2, "it waited %v", waited)
}

func TestAPeerThatDeliversPutsTheOriginOff(t *testing.T) {
	b, peer, origin := mirror(t)
	b.await(100, 100)
	for range 50 {
		b.Offer(peer, 0, hints(b.await(2, coldRequest)))
		started := b.pass(100 * ms).Start
		b.expect(len(to(origin, started)) == 0, "the origin was asked")
		b.answer(started...)
	}
}

func TestTradingAFewObjectsDoesNotStartTheWaitAgain(t *testing.T) {
	b, peer, origin := mirror(t)
	b.await(1000, 100)
	b.pass(patience - 100*ms)
	b.Offer(peer, 0, hints(b.await(40, coldRequest)))
	for started := b.next(); len(started) > 0; started = b.next() {
		b.answer(started...)
	}
	var asked []*Request
	for range 20 {
		asked = append(asked, to(origin, b.pass(50*ms).Start)...)
	}
	b.expect(len(asked) > 0, "the origin wasn't asked within a second of the burst")
}

func TestSmallJobsFromFarStarveNobody(t *testing.T) {
	b, peer, _ := mirror(t)
	b.Offer(peer, 1, nil)
	for range 30 {
		job := b.await(1, 100)
		b.rounds(1, 2*far)
		b.Remove(job, b.now)
	}
	b.Add(Batch{Items: b.items(100, 100), Version: 2}, b.now)
	b.expect(b.untilAsked() >= patience, "the origin was asked at once")
}

func TestHungerOutlastsAJob(t *testing.T) {
	b, _, _ := mirror(t)
	abandoned := b.await(100, 100)
	b.pass(patience)
	b.Remove(abandoned, b.now)
	b.await(100, 100)
	waited := b.untilAsked()
	b.expect(waited < patience/2, "it waited another %v", waited)
}

func TestAStarvedMirrorStillPrefersAReadyPeer(t *testing.T) {
	b, peer, _ := mirror(t)
	b.Offer(peer, 0, hints(b.await(1, 100)))
	b.supply.hunger = patience + widening
	b.expect(b.one().Source == peer, "the origin was asked")
}
