package schedule

import (
	"strconv"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// crowd adds so many far peers that their limits allow more than any window.
func (b *bench) crowd() *bench {
	for i := range 40 {
		b.peer(strconv.Itoa(i), far)
	}
	return b
}

func opening(b *bench) int {
	b.want(1000, object.MaxSize)
	return len(b.next())
}

func TestTheWindowFollowsTheLink(t *testing.T) {
	for rate, bounds := range map[float64][2]int{1e3: {2, 2}, 12.5e6: {50, 120}, 10 * gigabit: {maxRequests, maxRequests}} {
		n := opening(onLink(t, rate).crowd())
		if n < bounds[0] || n > bounds[1] {
			t.Errorf("%d requests at a rate of %v", n, rate)
		}
	}
}

func TestTinyRepliesDoNotCloseTheWindow(t *testing.T) {
	b := onLink(t, 100).crowd()
	for range 10 {
		b.want(1, 100)
	}
	b.expect(len(b.next()) == 10, "small jobs wait for each other")
}

func TestTheDownloadLimitNarrowsTheWindow(t *testing.T) {
	n := opening(onLink(t, gigabit, func(o *Options) { o.Limit = megabit }).crowd())
	if n > minRequests {
		t.Errorf("%d requests", n)
	}
}

func TestAClientStartsWide(t *testing.T) {
	mirror := opening(newBench(t).crowd())
	client := opening(newBench(t, func(o *Options) { o.Eager = true }).crowd())
	if client < 2*mirror {
		t.Errorf("%d requests, against a mirror's %d", client, mirror)
	}
}

func TestTheWindowWidensUntilEveryReplyQueues(t *testing.T) {
	b := onLink(t, 2e6).crowd()
	b.want(100, object.MaxSize)
	started := b.next()
	reply := func(queue func(i int) time.Duration) int {
		for i := range 4 * len(started) {
			b.window.sawReply(started[0], queue(i))
		}
		return b.Window()
	}
	narrow := b.Window()
	wide := reply(func(int) time.Duration { return 0 })
	b.expect(wide > 2*narrow, "prompt replies made it %d, from %d", wide, narrow)
	mixed := reply(func(i int) time.Duration { return time.Duration(min(i%4, 1)) * time.Second })
	b.expect(mixed >= wide, "some busy sources made it %d, from %d", mixed, wide)
	queued := reply(func(int) time.Duration { return time.Second })
	b.expect(queued < mixed*3/4, "a queue made it %d, from %d", queued, mixed)
}

// trickle has the oldest request bring bytes at a rate, as pass calls it.
func (b *bench) trickle(rate float64) func() {
	return func() { b.bring(b.requests[0], int(rate*0.005)) }
}

func TestASampleLowersTheRateOnlyIfMoreWasToBeHad(t *testing.T) {
	for objects, falls := range map[int]bool{1: false, 100: true} {
		b := onLink(t, gigabit)
		b.peer("far", far)
		b.want(objects, partSize*3)
		for range 300 {
			b.pass(20*ms, func() {
				if len(b.requests) > 0 {
					b.bring(b.requests[0], 100)
				}
			})
			if objects == 1 {
				b.answer(b.requests[0])
				b.want(1, partSize*3)
			}
		}
		b.expect((b.Rate() < gigabit) == falls, "with %d objects wanted, the rate is %v", objects, b.Rate())
	}
}

func TestASlowLinkCorrectsTheFirstGuess(t *testing.T) {
	b := newBench(t)
	b.peer("near", near)
	b.want(1, coldRequest)
	b.next()
	b.pass(2*time.Second, b.trickle(4e3))
	b.expect(b.Rate() > 0 && b.Rate() < 8e3, "the rate is %v", b.Rate())
}

func TestABurstOnASlowLinkIsNotItsRate(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("near", near)
	b.window.nominal = shortSample
	b.want(100, object.MaxSize)
	r := b.next()[0]
	b.bring(r, 1)
	b.bring(r, 40_000)
	b.pass(longSample)
	b.expect(b.Rate() <= megabit, "the rate is %v", b.Rate())
}

func TestOnlyAnIdleLinkRaisesARoundTrip(t *testing.T) {
	b := onLink(t, gigabit)
	source := b.peer("near", near)
	b.want(1, 100)
	b.one()
	b.want(1, 100)
	b.now = b.now.Add(ms)
	queued := b.one()
	for range 3 {
		b.now = b.now.Add(2 * roundTripLife)
		b.Replied(queued, time.Second, b.now)
	}
	b.expect(source.RoundTrip() == near, "it became %v", source.RoundTrip())
}

func TestAPauseStopsRequests(t *testing.T) {
	b := newBench(t)
	b.peer("near", near)
	b.want(1, 100)
	b.Pause(true)
	b.expect(len(b.pass(time.Second).Start) == 0, "one started")
	b.Pause(false)
	b.one()
}

func TestALinkThatHasSlowedDropsTheRequestsThatWereReplaced(t *testing.T) {
	b := onLink(t, gigabit)
	for _, name := range candidates(3) {
		b.peer(name, near)
	}
	b.want(40, object.MaxSize)
	b.next()
	cancelled := b.pass(10*longSample, b.trickle(megabit)).Cancel
	b.expect(len(cancelled) >= firstLimit, "%d of %d were cancelled", len(cancelled), len(b.requests))
}

func TestALinkThatHasSlowedDropsEvenAFewOversizedRequests(t *testing.T) {
	b := onLink(t, gigabit)
	source := b.peer("only", near)
	source.grownRequest = object.MaxSize
	source.lastAnswered = b.now
	b.want(400, 256<<10)
	b.answer(b.next()[2:]...)
	b.Pause(true) // so that two requests are all there is
	b.window.rates = []float64{megabit}
	cancelled := b.pass(19 * time.Second).Cancel
	b.expect(len(cancelled) > 0, "none of %d requests was cancelled", len(b.requests))
}
