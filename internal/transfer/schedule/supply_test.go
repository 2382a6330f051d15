package schedule

import (
	"math"
	"math/rand/v2"
	"testing"
)

// mirror returns a bench with the origin, and one peer.
func mirror(t *testing.T, options ...func(*Options)) (b *bench, peer, origin *Source) {
	b = onLink(t, gigabit, options...)
	peer = b.peer("peer", far)
	return b, peer, b.origin(near)
}

func objectsIn(requests []*Request) (wants []*Want) {
	for _, r := range requests {
		wants = append(wants, r.Wants...)
	}
	return wants
}

func TestAStarvedReadersShareWidensFromARandomPlace(t *testing.T) {
	expectWidening(t, (*bench).want)
}

func TestAStarvedMirrorsShareWidensFromARandomPlace(t *testing.T) {
	expectWidening(t, (*bench).await)
}

func expectWidening(t *testing.T, add func(b *bench, count, size int) *Job) {
	var places []float64
	for seed := range uint64(2) {
		b, _, origin := mirror(t, func(o *Options) { o.Random = rand.New(rand.NewPCG(seed, 0)) })
		add(b, 1000, 100)
		b.expect(len(to(origin, b.pass(patience).Start)) == 0, "it didn't wait")
		asked := objectsIn(to(origin, b.pass(20*ms).Start))
		if len(asked) == 0 || len(asked) > 50 {
			t.Fatalf("it began with %d objects", len(asked))
		}
		places = append(places, asked[0].place)
	}
	if math.Abs(places[0]-places[1]) < 0.02 {
		t.Errorf("they began at %v", places)
	}
}

func TestAPeerThatDeliversPutsTheOriginOff(t *testing.T) {
	b, _, origin := mirror(t)
	b.await(100, 100)
	b.next()
	for range 50 {
		b.await(2, coldRequest)
		started := b.pass(100 * ms).Start
		b.expect(len(to(origin, started)) == 0, "the origin was asked")
		b.answer(started...)
	}
}

func TestTradingAFewObjectsDoesNotStartTheWaitAgain(t *testing.T) {
	b, _, origin := mirror(t)
	b.await(1000, 100)
	b.pass(patience - 100*ms)
	b.await(40, coldRequest)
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
	b, _, _ := mirror(t)
	for range 30 {
		job := b.await(1, 100)
		b.rounds(1, 2*far)
		b.Remove(job, b.now)
	}
	b.Add(Batch{Items: b.items(100, 100), Version: 2}, b.now)
	b.next()
	b.expect(b.untilAsked() >= patience, "the origin was asked at once")
}

func TestTheDeficitOutlastsAJob(t *testing.T) {
	b, _, _ := mirror(t)
	abandoned := b.await(100, 100)
	b.pass(patience)
	b.Remove(abandoned, b.now)
	b.await(100, 100)
	b.next()
	waited := b.untilAsked()
	b.expect(waited < patience/2, "it waited another %v", waited)
}

func TestAStarvedMirrorStillPrefersAReadyPeer(t *testing.T) {
	b, peer, _ := mirror(t)
	b.want(1, 100)
	b.supply.deficit = patience + widening
	b.expect(b.one().Source == peer, "the origin was asked")
}
