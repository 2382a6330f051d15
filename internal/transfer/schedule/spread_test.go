package schedule

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const chunk = 160_000

// cell is a bench whose relays hold every object in turn, and send at rates that a test sets.
type cell struct {
	*bench
	relays     []*Source
	originNode *Source
	rates      map[*Source]float64 // bytes a second; a source with none says nothing
	asked      []*Request
	stuck      *Request // its connection brings nothing more
}

func newCell(t *testing.T, rates ...float64) *cell {
	c := &cell{bench: onLink(t, fastLink), rates: map[*Source]float64{}}
	var names []string
	for i, rate := range rates {
		names = append(names, strconv.Itoa(i))
		c.relays = append(c.relays, c.peer(names[i], 3*near))
		if rate >= 0 {
			c.rates[c.relays[i]] = rate
		}
	}
	c.originNode = c.origin(near)
	c.rates[c.originNode] = fastLink
	c.SetRoutes(Routes{Relays: func(id object.ID) []string {
		first := int(id[1]) % len(names)
		return slices.Concat(names[first:], names[:first])
	}})
	return c
}

// frozen is the rate of a relay that doesn't even begin its replies.
const frozen = -1

// park has requests' replies begin, with nothing in them.
func (b *bench) park(requests ...*Request) {
	for _, r := range requests {
		if !r.replied {
			b.Replied(r, r.Source.RoundTrip(), b.now)
		}
	}
}

// play runs the sources until the job is done or the time is up, and returns how long that took.
func (c *cell) play(job *Job, limit time.Duration) time.Duration {
	const step = 10 * ms
	began := c.now
	for !job.Done() && c.now.Sub(began) < limit {
		plan := c.Next(c.now)
		c.asked = append(c.asked, plan.Start...)
		c.end(Cancelled, plan.Cancel...)
		c.now = c.now.Add(step)
		for source, rate := range c.rates {
			running := slices.DeleteFunc(to(source, c.requests), func(r *Request) bool { return r == c.stuck })
			for _, r := range running {
				c.park(r)
				c.send(r, int(rate*step.Seconds())/len(running))
			}
		}
	}
	if job.Done() {
		c.Remove(job, c.now)
	}
	return c.now.Sub(began)
}

func (c *cell) send(r *Request, bytes int) {
	c.bring(r, min(bytes, r.owed()))
	if r.To > 0 {
		if r.owed() == 0 {
			c.answer(r)
		}
		return
	}
	for r.answered < r.received/r.Wants[0].size {
		c.Got(r, r.Wants[r.answered])
	}
	if r.Complete() {
		c.end(Answered, r)
	}
}

func (c *cell) passedOver() (count int) {
	for _, relay := range c.relays {
		count += relay.PassedOver
	}
	return count
}

func TestEachObjectIsAskedOnlyOfItsHolder(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	c.play(c.await(64, chunk), time.Minute)
	c.expect(len(objectsIn(c.asked)) == 64, "%d objects were asked for", len(objectsIn(c.asked)))
	for _, r := range c.asked {
		holder := c.routes.Relays(r.Wants[0].ID)[0]
		c.expect(r.Source.Name == holder && r.Wait > 0 && r.To == 0, "%+v went to %s, and not to %s", r, r.Source.Name, holder)
	}
}

func TestAHolderAsksTheOriginOnlyForItsShare(t *testing.T) {
	c := newCell(t, fastLink)
	own := func(w *Want) bool { return w.ID[1]%4 == 0 }
	c.SetRoutes(Routes{Direct: true, Share: 0.25, Relays: func(id object.ID) []string {
		if own(&Want{ID: id}) {
			return nil
		}
		return []string{"0"}
	}})
	job := c.await(200, chunk)
	c.play(job, time.Minute)
	c.expect(job.Done(), "it didn't finish")
	for _, r := range c.asked {
		fromOrigin := r.Source == c.originNode
		c.expect(r.InShare == fromOrigin && !slices.ContainsFunc(r.Wants, func(w *Want) bool { return own(w) != fromOrigin }), "%s was asked %+v", r.Source.Name, r)
	}
}

func TestABadHolderIsPassedOverWithinAPublish(t *testing.T) {
	for name, rate := range map[string]float64{"freezes": frozen, "withholds": 0, "trickles": 600e3} {
		c := newCell(t, rate, 4e6, 4e6, 4e6)
		took := c.play(c.await(64, chunk), time.Minute)
		c.expect(took < 1700*ms, "beside one that %s, it took %v", name, took)
		c.expect(c.passedOver() == 1 && c.relays[0].PassedOver == 1, "beside one that %s, %d were passed over", name, c.passedOver())
		c.expect(len(to(c.originNode, c.asked)) == 0, "beside one that %s, the origin was asked", name)
	}
}

func TestALoneHolderThatFreezesIsLeftForASpare(t *testing.T) {
	c := newCell(t, frozen)
	c.rates[c.peer("spare", far)] = fastLink
	took := c.play(c.await(8, chunk), time.Minute)
	c.expect(took < time.Second && len(to(c.originNode, c.asked)) == 0, "it took %v", took)
}

func TestALoneHolderThatOnlyBeginsItsRepliesIsLeftForASpare(t *testing.T) {
	c := newCell(t, 0)
	c.rates[c.peer("spare", far)] = fastLink
	took := c.play(c.await(8, chunk), time.Minute)
	c.expect(took < time.Second && len(to(c.originNode, c.asked)) == 0, "it took %v", took)
}

func TestTheOnlyOtherHolderIsMeasuredAgainstTheOrigin(t *testing.T) {
	c := newCell(t, 600e3)
	c.SetRoutes(Routes{Direct: true, Share: 0.5, Relays: func(id object.ID) []string { return []string{"0"}[:id[1]%2] }})
	took := c.play(c.await(64, chunk), time.Minute)
	c.expect(took < 1500*ms, "it took %v", took)
}

func TestAFleetThatIsSlowAllOverMakesNoMoreRequests(t *testing.T) {
	var requests []int
	for _, rate := range []float64{3e6, 200e3} {
		c := newCell(t, rate, rate, rate, rate)
		c.play(c.await(64, chunk), time.Hour)
		c.expect(c.passedOver() == 0 && len(objectsIn(c.asked)) == 64, "at %v, %d were passed over, and %d objects asked for", rate, c.passedOver(), len(objectsIn(c.asked)))
		requests = append(requests, len(c.asked))
	}
	if requests[1] > requests[0] {
		t.Errorf("%d requests became %d", requests[0], requests[1])
	}
}

func TestAHiccupInALongTransferIsWaitedOut(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	job := c.await(1000, chunk)
	c.play(job, 8*time.Second)
	c.rates[c.relays[0]] = 0
	c.play(job, time.Second)
	c.rates[c.relays[0]] = 3e6
	c.play(job, time.Minute)
	c.expect(c.passedOver() == 0, "it was passed over")
}

func TestALaggardIsTriedAgainLessAndLessOften(t *testing.T) {
	c := newCell(t, 0, 4e6, 4e6, 4e6)
	for range 60 {
		c.play(c.await(64, chunk), time.Minute)
	}
	c.expect(c.passedOver() <= 8, "it was tried %d times", c.passedOver())

	c.rates[c.relays[0]] = 4e6
	c.now = c.now.Add(longestRest)
	c.play(c.await(64, chunk), time.Minute)
	c.expect(c.relays[0].laggingSince.IsZero(), "it wasn't forgiven")
}

func TestARelayThatStaysSlowRestsForFiveMinutes(t *testing.T) {
	c := newCell(t, 600e3, 4e6, 4e6, 4e6)
	askedAfter := func(d time.Duration) bool {
		c.now, c.asked = c.now.Add(d), nil
		c.play(c.await(64, chunk), time.Minute)
		return len(to(c.relays[0], c.asked)) > 0
	}
	askedAfter(0)
	askedAfter(2 * time.Minute)
	c.expect(!askedAfter(time.Minute) && !askedAfter(3*time.Minute+50*time.Second), "it was asked too soon")
	c.expect(askedAfter(10*time.Second), "it was never asked again")
}

func TestARelayThatSaysMissingIsPassedOver(t *testing.T) {
	c := newCell(t, 0, 0)
	c.await(1, chunk)
	refused := c.one()
	c.lack(refused)
	c.await(64, chunk)
	c.expect(len(to(refused.Source, c.next())) == 0, "it was asked again")
}

func TestALiarIsLeftAloneForAnHourUnlessItIsTheOnlyRelay(t *testing.T) {
	for relays, wantAsked := range map[int]bool{1: true, 2: false} {
		c := newCell(t, slices.Repeat([]float64{fastLink}, relays)...)
		job := c.await(1, chunk)
		spoiled := c.one()
		c.end(Lied, spoiled)
		c.play(job, time.Minute)
		askedAfter := func(d time.Duration) bool {
			c.now, c.asked = c.now.Add(d), nil
			c.play(c.await(64, chunk), time.Minute)
			return len(to(spoiled.Source, c.asked)) > 0
		}
		c.expect(askedAfter(50*time.Minute) == wantAsked, "among %d relays, it was asked: %v", relays, !wantAsked)
		c.expect(askedAfter(time.Hour), "among %d relays, it was never asked again", relays)
	}
}

func TestAStarvedMirrorStillPrefersAReadyRelay(t *testing.T) {
	c := newCell(t, fastLink)
	job := c.await(64, chunk)
	c.supply.deficit = patience + widening
	c.play(job, time.Minute)
	c.expect(job.Done() && len(to(c.originNode, c.asked)) == 0, "the origin was asked")
}

func TestWhatARelayLacksIsAskedOfTheNext(t *testing.T) {
	c := newCell(t, 0, 0)
	c.await(1, chunk)
	first := c.one()
	c.lack(first)
	second := c.one()
	c.lack(second)
	c.expect(second.Source != first.Source && second.Source != c.originNode, "it went to %s", second.Source.Name)
	waited := c.untilAsked()
	c.expect(waited >= retryStranded && c.requests[0].Source == first.Source, "it was asked for again after %v", waited)
}

func TestLanesFollowTheLink(t *testing.T) {
	for rate, lanes := range map[float64]int{megabit: 2, 10 * megabit: 3, 100 * megabit: 15, gigabit: 15} {
		b := onLink(t, rate)
		b.peer("relay", 3*near)
		b.await(1000, chunk)
		started := b.next()
		b.expect(len(started) == lanes, "%v bytes a second got %d lanes", rate, len(started))
	}
}

func TestNodesPassFullLanesAndAreParkedBriefly(t *testing.T) {
	c := newCell(t, 0)
	c.await(1000, chunk)
	c.next()
	nodes := c.await(1, 0)
	r := c.one()
	c.expect(r.Job == nodes && r.Wait == parkNodesFor, "%+v", r)
}

func TestAVersionPreemptsAStageAtOnce(t *testing.T) {
	alone := newCell(t, 3e6, 3e6, 3e6, 3e6)
	usual := alone.play(alone.await(64, chunk), time.Minute)

	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	items := c.items(64, chunk)
	stage := c.Add(Batch{Items: c.items(1000, chunk), Priority: Staging}, c.now)
	c.play(stage, 2*time.Second)
	took := c.play(c.Add(Batch{Items: items, Version: 1}, c.now), time.Minute)
	c.expect(took <= usual+50*ms, "the version took %v, and alone %v", took, usual)
	c.play(stage, time.Minute)
	c.expect(stage.Done() && c.passedOver() == 0 && len(to(c.originNode, c.asked)) == 0, "the stage didn't go on as before")
}

func TestAPushPreemptsAStageAtOnce(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	stage := c.Add(Batch{Items: c.items(1000, chunk), Priority: Staging}, c.now)
	c.play(stage, 2*time.Second)
	c.ExpectPush(1, 10e6, time.Second, c.now)
	c.asked = nil
	c.play(stage, time.Second)
	c.expect(len(c.asked)+len(c.requests) == 0, "it made %d requests, and %d ran on", len(c.asked), len(c.requests))
	c.play(stage, time.Minute)
	c.expect(stage.Done() && c.passedOver() == 0 && len(to(c.originNode, c.asked)) == 0, "the stage didn't go on as before")
}

func TestOnlySmallVersionsThatComeOftenSpareAStage(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	stage := c.Add(Batch{Items: c.items(1000, chunk), Priority: Staging}, c.now)
	var version uint64
	spared := func(bytes int, after time.Duration) bool {
		c.play(stage, after)
		version++
		c.ExpectPush(version, bytes, tick, c.now)
		return len(c.next()) > 0 || slices.ContainsFunc(c.requests, func(r *Request) bool { return !r.cancelled })
	}
	c.expect(!spared(100, time.Second), "it went on beside the first version")
	for range 3 {
		spared(100, 200*ms)
	}
	c.expect(spared(100, 300*ms), "it stood aside for the fifth")
	c.expect(!spared(10e6, 200*ms), "it went on beside a large one")
	c.expect(!spared(100, 2*leastStageTurn), "it went on beside one that came after a lull")
}

func TestAStarvedStageDoesNotSendAVersionToTheOrigin(t *testing.T) {
	c := newCell(t, 0, 0)
	c.rates[c.originNode] = 0
	c.play(c.Add(Batch{Items: c.items(64, chunk), Priority: Staging}, c.now), 10*time.Second)
	c.asked = nil
	c.play(c.await(64, chunk), patience)
	c.expect(len(c.asked) > 0 && len(to(c.originNode, c.asked)) == 0, "the origin was asked")
}

func TestTheQuickerFeederTakesMore(t *testing.T) {
	c := newCell(t, 2e6, 8e6)
	c.routes.Feeders = []string{"0", "1"}
	took := c.play(c.await(1000, chunk), time.Minute)
	c.expect(took < 17*time.Second, "16 s of bytes took %v", took)
}

func TestTheStandbyHelpsALoneHolderOnlyIfThatIsSlow(t *testing.T) {
	for rate, helps := range map[float64]bool{1e6: true, 8e6: false} {
		c := newCell(t, rate)
		standby := c.peer("standby", 3*near)
		c.rates[standby] = 8e6
		c.routes.Standby = []string{"standby"}
		took := c.play(c.await(64, chunk), time.Minute)
		c.expect(took < 2500*ms && (len(to(standby, c.asked)) > 0) == helps, "at %v it took %v, and the standby got %d requests", rate, took, len(to(standby, c.asked)))
	}
}

func TestTheStandbyHelpsAtOnceAfterAPushHasStalled(t *testing.T) {
	c := newCell(t, 1e6)
	standby := c.peer("standby", 3*near)
	c.routes.Standby = []string{"standby"}
	c.PushStalled(c.now)
	c.await(64, chunk)
	c.expect(len(to(standby, c.next())) > 0, "it was not asked")
}

func TestASlowStartDoesNotCallTheStandby(t *testing.T) {
	c := newCell(t, 1e6)
	standby := c.peer("standby", far)
	c.routes.Standby = []string{"standby"}
	job := c.await(64, chunk)
	c.play(job, 400*ms)
	c.rates[c.relays[0]] = fastLink
	c.play(job, time.Minute)
	c.expect(len(to(standby, c.asked)) == 0, "it was called")
}

func TestARequestThatIsNearlyDoneLeavesARelayThatFreezes(t *testing.T) {
	c := newCell(t, 4e6, 4e6)
	job := c.await(64, chunk)
	c.play(job, 500*ms)
	delete(c.rates, c.relays[0])
	stuck := to(c.relays[0], c.requests)[0]
	c.bring(stuck, stuck.owed()-1)
	took := c.play(job, time.Minute)
	c.expect(took < 2*time.Second, "the rest took %v", took)
}

func TestAHolderLeavesAFrozenOriginNodeAtOnceAndForAWhile(t *testing.T) {
	c := newCell(t)
	c.SetRoutes(Routes{Direct: true, Share: 1})
	node := c.source("frozen", LastResort, near)
	job := c.await(640, chunk)
	c.play(job, 300*ms)
	c.expect(len(to(node, c.asked)) > 0, "it was never asked")
	for _, r := range to(node, c.asked) {
		c.expect(r.state == released, "its objects weren't asked for again")
	}
	c.play(job, time.Minute)
	c.asked = nil
	c.now = c.now.Add(5 * time.Second)
	c.play(c.await(64, chunk), time.Minute)
	c.expect(len(to(node, c.asked)) == 0, "it was asked for the next version")
}

func TestARescueBeginsWithLittle(t *testing.T) {
	c := newCell(t, 0, 0)
	c.rates[c.originNode] = 0
	job := c.await(64, chunk)
	c.play(job, 5*time.Second)
	c.expect(c.originOwes == chunk, "the origin was asked for %d bytes", c.originOwes)
	c.rates[c.originNode] = fastLink
	took := c.play(job, time.Minute)
	c.expect(took < 2*time.Second, "the rest took %v", took)
}

func TestAJobFailsWhenTheOriginIsGoneAndNoRelayGetsItsObjects(t *testing.T) {
	c := newCell(t, 0, 0, 0)
	c.await(64, chunk)
	for began := c.now; c.now.Sub(began) < 10*time.Second; {
		plan := c.pass(5 * ms)
		if len(plan.Failed) > 0 {
			return
		}
		for _, r := range plan.Start {
			switch {
			case r.Source == c.originNode:
				c.end(Failed, r)
			case r.Wait == 0:
				c.lack(r)
			default:
				c.park(r)
			}
		}
		c.end(Cancelled, plan.Cancel...)
	}
	t.Error("it is still waiting")
}

func TestAMirrorThatMovesUpAsksAgainForWhatIsParked(t *testing.T) {
	c := newCell(t, 0)
	job := c.Add(Batch{Items: []Item{{ID: object.ID{1}, Size: chunk}}, Version: 1}, c.now)
	c.play(job, 100*ms)
	for rank, want := range []int{1, 2} {
		routes := c.routes
		routes.Rank = rank
		c.SetRoutes(routes)
		if c.play(job, 100*ms); len(c.asked) != want {
			t.Fatalf("at rank %d it has made %d requests, want %d", rank, len(c.asked), want)
		}
	}
}

// A stage goes last at every server, so its pace says nothing of the link or of the relays.
func TestAVersionIsNoSlowerAfterAStageThatCrawled(t *testing.T) {
	rates := []float64{3e6, 3e6, 3e6, 3e6}
	alone := newCell(t, rates...)
	alone.await(64, chunk)
	usual := alone.next()

	c := newCell(t, frozen, 300e3, 300e3, 300e3)
	c.play(c.Add(Batch{Items: c.items(1000, chunk), Priority: Staging}, c.now), 15*time.Second)
	c.expect(c.Rate() == fastLink, "the link is taken to carry %.0f bytes a second", c.Rate())
	for i, relay := range c.relays {
		c.rates[relay] = rates[i]
	}
	c.asked = nil
	c.play(c.await(64, chunk), 20*ms)
	c.expect(len(c.asked) >= len(usual)-len(rates), "it made %d requests, and alone %d", len(c.asked), len(usual))
	c.expect(len(to(c.relays[0], c.asked)) > 0, "a relay that had kept the stage waiting wasn't asked")
}

func TestAHolderLeavesRemoteOriginNodesAloneWhileANearOneWorks(t *testing.T) {
	c := newCell(t)
	c.SetRoutes(Routes{Direct: true, Share: 1})
	remote := c.source("remote", LastResort, 150*ms)
	c.rates[remote] = fastLink
	c.play(c.await(640, chunk), time.Minute)
	c.expect(len(to(remote, c.asked)) == 0, "the remote node was asked %d times", len(to(remote, c.asked)))
	nearFeed := c.FeedConnections()

	c.originNode.Failed(c.now)
	delete(c.rates, c.originNode)
	c.expect(!c.Remote(remote) && c.FeedConnections() > nearFeed, "the feed stayed at the node that is down")
	job := c.await(64, chunk)
	c.play(job, 2*time.Second)
	c.expect(job.Done(), "the remote node didn't take over")
}

func TestAnObjectIsRankedOnceForEachPlan(t *testing.T) {
	c := newCell(t, 3e6, frozen, 3e6)
	routes, ranked := c.routes, 0
	c.SetRoutes(Routes{Relays: func(id object.ID) []string {
		ranked++
		return routes.Relays(id)
	}})
	var same []Spec
	for _, source := range c.sources {
		same = append(same, source.Spec)
	}
	job := c.await(200, chunk)
	c.play(job, time.Second)
	c.SetSources(same, c.now)
	c.play(job, time.Minute)
	c.expect(job.Done() && c.passedOver() > 0 && ranked == 200, "200 objects were ranked %d times", ranked)
}
