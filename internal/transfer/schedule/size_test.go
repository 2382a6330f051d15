package schedule

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestALargeObjectComesFromFarInEvenParts(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("far", far)
	b.want(1, 10*partSize)
	started := b.next()
	b.expect(len(started) > 2, "%d requests", len(started))
	for _, r := range started {
		b.expect(r.To-r.From > 1 && r.bytes <= coldRequest, "parts %d up to %d", r.From, r.To)
	}
}

func TestSmallObjectsGoTogether(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("far", far)
	b.want(40, 1000)
	b.expect(len(b.one().Wants) == 40, "some were left out")
}

func TestANearSourceIsAskedForMoreUnlessTheLinkIsSlow(t *testing.T) {
	for rate, larger := range map[float64]bool{gigabit: true, megabit: false} {
		b := onLink(t, rate)
		b.peer("near", near)
		b.want(10, object.MaxSize)
		size := b.next()[0].bytes
		b.expect((size > 2*coldRequest) == larger, "%d bytes at a rate of %v", size, rate)
	}
}

func TestADistantHolderAsksForItsShareInOneRoundTrip(t *testing.T) {
	b := onLink(t, gigabit)
	b.origin(far)
	b.SetRoutes(Routes{Direct: true, Share: 1})
	b.await(1, 6*partSize)
	started := b.next()
	b.expect(len(started) == 6, "%d requests", len(started))
}

// grown returns a bench whose one far source has answered promptly for a while, and
// the size of its last request.
func grown(t *testing.T, rate float64) (*bench, int) {
	b := onLink(t, rate)
	b.peer("far", far)
	b.want(1000, object.MaxSize)
	return b, b.rounds(5, 10*ms)[0].bytes
}

func TestRequestsGrowToAShareOfTheWindowAndOfWhatIsLeft(t *testing.T) {
	b, size := grown(t, gigabit)
	b.expect(size > 4*coldRequest, "they grew to %d", size)
	_, size = grown(t, 8*megabit)
	b.expect(size <= coldRequest, "on a slow link they grew to %d", size)
	b = onLink(t, gigabit)
	b.peer("far", far)
	b.origin(far)
	b.source("standby", Standby, far)
	b.want(8, object.MaxSize)
	size = b.rounds(2, 10*ms)[0].bytes
	b.expect(size <= coldRequest, "near the end they grew to %d", size)
}

func TestALoneSourceIsAskedForWhatIsLeftInOneFlight(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("far", far)
	b.want(8, object.MaxSize)
	size := b.rounds(2, 10*ms)[0].bytes
	b.expect(size > coldRequest, "they grew to only %d", size)
}

func TestRequestsShrinkAfterARest(t *testing.T) {
	b, _ := grown(t, gigabit)
	b.now = b.now.Add(time.Minute)
	b.expect(b.next()[0].bytes <= coldRequest, "TCP is back in slow start, and the request is not")
}

func TestRequestsShrinkWhenLate(t *testing.T) {
	b, _ := grown(t, gigabit)
	first := b.next()
	for range 10 {
		b.pass(100 * ms)
		b.bring(first[0], 1)
	}
	b.answer(first[1:]...)
	b.end(Cancelled, first[0])
	size := b.next()[0].bytes
	b.expect(size < first[0].bytes, "%d bytes after %d", size, first[0].bytes)
}

func TestACrampedSourceIsAskedForMoreAtOnce(t *testing.T) {
	b := onLink(t, 8*megabit)
	b.peer("capped", near)
	b.want(20, object.MaxSize)
	started := b.next()
	b.end(Busy, started[1:]...)
	b.answer(started[0])
	size := b.rounds(5, near)[0].bytes
	b.expect(size > 4*coldRequest, "%d bytes", size)
}
