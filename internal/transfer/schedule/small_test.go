package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// tiny is the size of a small file. A full job of them is under a twentieth of a long transfer.
const tiny = 1000

func (c *cell) awaitMore(count, size int) *Job {
	return c.Add(Batch{Items: c.items(count, size), Version: 1, More: true}, c.now)
}

func of(job *Job, requests []*Request) []*Request {
	return slices.DeleteFunc(slices.Clone(requests), func(r *Request) bool { return r.Job != job })
}

func TestNodesThatWaitLeaveContentItsLanes(t *testing.T) {
	alone := newCell(t, 0, 0, 0, 0)
	alone.await(200, chunk)
	lanes := len(alone.next())

	c := newCell(t, 0, 0, 0, 0)
	for range 16 {
		c.await(256, 0)
	}
	c.park(c.next()...)
	content := c.await(200, chunk)
	got := len(of(content, c.next()))
	c.expect(got >= lanes*3/4, "content got %d lanes, and has %d with no nodes wanted", got, lanes)
}

func TestManySmallObjectsMakeALongTransfer(t *testing.T) {
	for _, more := range []bool{false, true} {
		c, partner := withPartner(t, 8e6, 4e6)
		var last *Job
		for range 12 {
			last = c.Add(Batch{Items: c.items(1024, tiny), Version: 1, More: more}, c.now)
		}
		c.play(last, time.Minute)
		asked := len(to(partner, c.asked))
		c.expect((asked > 0) == more, "with more to come: %v, the partner was asked %d times", more, asked)
	}
}

func TestTheEndIsNotNearWhileMoreIsToCome(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	for range 7 {
		c.awaitMore(1024, tiny)
	}
	c.play(c.awaitMore(1024, tiny), 500*ms)
	c.expect(!c.ending(), "it is ending")
	c.await(100, tiny)
	c.expect(c.ending(), "it isn't ending after the last batch, with %d bytes left", c.left())
}

func TestAStageDoesNotMakeAVersionLong(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	c.await(10, tiny)
	c.Add(Batch{Items: c.items(1024, tiny), Priority: Staging, More: true}, c.now)
	c.next()
	c.expect(c.left() < longBytes, "%d bytes are left", c.left())
}

func TestEachOfManyHoldersHasTwoLanesForSmallObjects(t *testing.T) {
	c := newCell(t, make([]float64, 16)...)
	c.window.rates = []float64{4e6}
	for range 8 {
		c.awaitMore(1024, tiny)
	}
	started := c.next()
	for _, holder := range c.relays {
		c.expect(len(to(holder, started)) == 2, "holder %s has %d", holder.Name, len(to(holder, started)))
	}
}

func TestALaneAsksForABoundedNumberOfObjects(t *testing.T) {
	c := newCell(t, 0)
	for range 12 {
		c.awaitMore(4096, 100)
	}
	for _, r := range c.next() {
		c.expect(len(r.Wants) <= mostLaneObjects, "a request has %d", len(r.Wants))
	}
}

func TestALongListOfNodesWaitsForARelayThatIsBehind(t *testing.T) {
	c := newCell(t, 0)
	few, many := c.await(32, 0), c.awaitMore(512, 0)
	started := c.next()
	waits := [2]time.Duration{of(few, started)[0].Wait, of(many, started)[0].Wait}
	c.expect(waits[0] < time.Second && waits[1] > 5*time.Second, "a few nodes and many wait for %v", waits)
}

// inStepWith returns a holder among eight others, which have each been giving their share of many small objects.
func inStepWith(t *testing.T) (c *cell, last *Job) {
	c = newCell(t, slices.Repeat([]float64{500e3}, 8)...)
	c.routes.Holders, c.routes.Direct = candidates(8), true
	for range 200 {
		last = c.awaitMore(64, 16*tiny)
	}
	c.play(last, 2*time.Second)
	return c, last
}

func TestAHolderThatIsAFewSecondsBehindIsWaitedFor(t *testing.T) {
	c, last := inStepWith(t)
	c.rates[c.relays[0]] = 0
	for _, r := range to(c.relays[0], c.requests) {
		c.answer(r) // so that it stops between objects
	}
	c.play(last, 4*time.Second)
	c.expect(c.passedOver() == 0, "%d were passed over", c.passedOver())
	c.play(last, 10*time.Second)
	c.expect(c.relays[0].PassedOver > 0, "one that gave nothing for 14 s wasn't")
}

func TestFewHoldersArePassedOverAtOnce(t *testing.T) {
	c, last := inStepWith(t)
	for _, holder := range c.relays[:6] {
		c.rates[holder] = 20e3
	}
	most := 0
	for range 100 {
		c.play(last, 200*ms)
		resting := slices.DeleteFunc(slices.Clone(c.relays), func(holder *Source) bool { return !c.now.Before(holder.stalledUntil) })
		most = max(most, len(resting))
	}
	c.expect(most == mostResting, "at most %d were passed over at once", most)
}

func TestAFrozenHolderIsSoonPassedOverAmongSmallObjects(t *testing.T) {
	c, last := inStepWith(t)
	delete(c.rates, c.relays[0])
	c.answer(to(c.relays[0], c.requests)...)
	c.play(last, 4*time.Second)
	c.expect(c.relays[0].PassedOver == 1, "it was passed over %d times", c.relays[0].PassedOver)
}

func TestAPauseAmongSmallObjectsIsNotHedged(t *testing.T) {
	c, last := inStepWith(t)
	for source := range c.rates {
		c.rates[source] = 0
	}
	c.answer(slices.Clone(c.requests)...)
	hedged := func() bool { return slices.ContainsFunc(c.asked, func(r *Request) bool { return r.state == hedging }) }
	c.play(last, 2500*ms)
	c.expect(!hedged(), "it hedged within 2.5 s")
	c.play(last, 3*time.Second)
	c.expect(hedged(), "it didn't hedge within 5.5 s")
}

func TestARefusalKeepsAHolderFromItsShareOnlyForAMoment(t *testing.T) {
	c := newCell(t, 3e6)
	c.SetRoutes(Routes{Direct: true, Share: 0.5, Relays: func(id object.ID) []string { return []string{"0"}[:id[1]%2] }})
	c.awaitMore(1024, tiny)
	c.end(Rationed, to(c.originNode, c.next())...)
	asked := to(c.originNode, c.pass(600*ms).Start)
	c.expect(len(asked) > 0 && asked[0].InShare, "it asked the origin %d times", len(asked))
}

// The origin rates a relay by its bytes over the time that it was sending.
func TestARelayThatWaitsBetweenSmallObjectsIsNotSending(t *testing.T) {
	for name, size := range map[string]int{"nodes, which are larger than was guessed": 0, "small files that have yet to be read": tiny} {
		c := newCell(t, 0)
		c.awaitMore(32, size)
		r := c.one()
		c.park(r)
		c.bring(r, 2*tiny)
		c.Got(r, r.Wants[0])
		c.pass(200 * ms)
		c.expect(c.relays[0].Sending == 0 && c.relays[0].Waited > 0, "with %s, it was sending for %v of %v", name, c.relays[0].Sending, c.relays[0].Waited)
	}
}

func TestADistantHolderAsksForManySmallObjectsAtATime(t *testing.T) {
	b := onLink(t, fastLink)
	b.origin(far)
	b.SetRoutes(Routes{Direct: true, Share: 0.25})
	b.Add(Batch{Items: b.items(1024, tiny), Version: 1, More: true}, b.now)
	first := b.next()[0]
	b.expect(len(first.Wants) >= 50, "it asked for %d", len(first.Wants))
}
