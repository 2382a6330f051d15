package schedule

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// rivals returns a bench with two equal peers, and a request to the first.
func rivals(t *testing.T) (*bench, *Request) {
	b := onLink(t, gigabit)
	b.peer("first", far)
	b.want(1, coldRequest)
	r := b.one()
	b.peer("second", far)
	return b, r
}

func TestWhatIsLateIsAskedOfAnotherAndTheLoserIsCancelled(t *testing.T) {
	b, first := rivals(t)
	b.expect(len(b.pass(2*far).Start) == 0, "it was asked for again before it was due")
	again := b.pass(2 * far).Start
	if len(again) != 1 || again[0].Source == first.Source {
		t.Fatalf("%d more requests, or one to the same source", len(again))
	}
	b.answer(again...)
	b.expect(len(b.Next(b.now).Cancel) == 1, "the loser runs on")
	b.end(Cancelled, first)
	b.expect(first.Source.Slowness(b.now) > 1.2, "the loser's slowness is %v", first.Source.Slowness(b.now))
}

func TestASlowSourceGetsLongerButNotForEver(t *testing.T) {
	patience := func(slowness float64) time.Duration {
		b := onLink(t, gigabit)
		source := b.peer("only", far)
		source.slowness = slowness
		source.slownessAt = b.now
		b.want(1, coldRequest)
		b.one()
		return b.untilAsked()
	}
	usual, slow, crawling := patience(1), patience(2), patience(1000)
	if slow < usual*3/2 || crawling > 4*usual {
		t.Errorf("%v, %v and %v", usual, slow, crawling)
	}
}

func TestTimeInTheCallerIsNotTheSourcesFault(t *testing.T) {
	b, r := rivals(t)
	origin := b.origin(near)
	since := b.now
	plan := b.pass(time.Minute, func() { b.Progress(r, Progress{HeldSince: since}, b.now) })
	b.expect(len(plan.Start)+len(plan.Cancel) == 0, "%+v", plan)
	b.want(100, coldRequest)
	b.expect(len(to(origin, b.next())) == 0, "the origin was asked")
}

func TestASourceMayTakeTheWaitThatItWasGiven(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("first", near)
	b.Add(Batch{Items: b.items(1, 100), Wait: time.Second}, b.now)
	b.one()
	b.expect(b.untilAsked() > time.Second, "it was asked again sooner")
}

func TestLateRequestsAreReleasedOneAtATimeWhileTheLinkCouldExplainThem(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("first", near)
	b.want(2, coldRequest)
	b.expect(len(b.next()) == 2, "both should start")
	b.peer("second", near)
	due := b.deadline(b.requests[0], b.now).Sub(b.now)
	again := b.pass(due + 50*ms).Start
	b.expect(len(again) == 1, "%d were asked for again at once", len(again))
}

func TestARequestThatIsFinishingIsLeftAlone(t *testing.T) {
	b, r := rivals(t)
	b.bring(r, r.bytes*9/10)
	again := b.pass(time.Second, func() { b.bring(r, 10) }).Start
	b.expect(len(again) == 0, "%d more requests", len(again))
}

func TestACrawlingSourceIsNotAskedTwiceForOneObject(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("only", far)
	b.want(1, coldRequest)
	r := b.one()
	again := b.pass(2*time.Second, func() { b.bring(r, 10) }).Start
	b.expect(len(again) == 0, "%d more requests", len(again))
}

func TestASilentSourceIsPassedOver(t *testing.T) {
	b, first := rivals(t)
	b.pass(4 * far)
	b.want(6, coldRequest)
	b.expect(len(to(first.Source, b.next())) == 0, "it was given more")
}

func TestAnIdleRequestEndsItsSourcesOthers(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("only", far)
	job := b.want(2, coldRequest)
	started := b.next()
	plan := b.pass(b.idleTimeout+ms, func() { b.bring(started[1], 1) })
	if len(plan.Cancel) != 1 {
		t.Fatalf("%d were cancelled", len(plan.Cancel))
	}
	b.end(Cancelled, plan.Cancel...)
	b.end(Cancelled, b.Next(b.now).Cancel...)
	failed := b.Next(b.now).Failed
	b.expect(len(failed) == 1 && failed[0] == job, "the job goes on, with %d requests", len(b.requests))
}

func TestAFarRequestGivesWayToANearSourceUnlessItIsNearlyDue(t *testing.T) {
	for after, givesWay := range map[time.Duration]bool{20 * ms: true, 2 * far: false} {
		b := onLink(t, gigabit)
		b.peer("far", far)
		b.want(1, coldRequest)
		b.one()
		b.pass(after)
		quick := b.peer("near", near)
		b.expect((len(to(quick, b.next())) > 0) == givesWay, "after %v it is the other way", after)
	}
}

func TestASourcesLimitRisesWhenPromptAndFallsWhenLate(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("only", far)
	b.want(1000, coldRequest)
	first := len(b.rounds(1, 10*ms))
	risen := b.rounds(5, 10*ms)
	b.expect(len(risen) > first, "it stayed at %d", len(risen))
	slow := b.next()
	b.pass(time.Second)
	b.answer(slow...)
	fallen := len(b.next())
	b.expect(fallen < first, "it fell to %d", fallen)
}

func TestARefusalBesideOtherRequestsIsACap(t *testing.T) {
	b := onLink(t, gigabit)
	source := b.peer("capped", far)
	b.want(1000, object.MaxSize)
	started := b.next()
	b.end(Busy, started[3:]...)
	b.answer(started[:3]...)
	n := len(b.rounds(10, 10*ms))
	b.expect(n == 3 && source.Cramped(b.now) && source.Failures() == 0, "%d requests at once, and %d failures", n, source.Failures())
}

func TestALoneRefusalIsAPauseAndManyAreAFailure(t *testing.T) {
	b := onLink(t, gigabit)
	source := b.peer("busy", far)
	b.want(1, 100)
	b.one()
	for try := range maxRefusals + 1 {
		b.expect(source.Failures() == 0, "it failed after %d", try)
		b.end(Busy, b.requests[0])
		pause := b.untilAsked()
		b.expect(pause >= busyPause<<try, "refusal %d brought a pause of %v", try, pause)
	}
	b.expect(source.Failures() == 1, "it never failed")
}

func TestAJobSitsThroughOneOutageAndNotTwo(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("only", far)
	b.want(8, coldRequest)
	b.end(Failed, b.next()...)
	again := b.next()
	b.expect(len(again) > 0, "one outage ended it")
	b.end(Failed, again...)
	b.expect(len(b.Next(b.now).Failed) == 1, "two didn't")
}

func TestAServerWithoutPartsIsAskedForWholeObjectsThatNobodyElseIsSending(t *testing.T) {
	b := onLink(t, gigabit)
	old := b.peer("old", far)
	b.want(1, object.MaxSize)
	b.end(NoParts, b.next()...)
	whole := b.one()
	b.expect(whole.To == 0, "it was asked for parts again")
	b.end(Cancelled, whole)

	b.peer("new", far/2)
	started := b.next()
	b.expect(len(started) > 0 && len(to(old, started)) == 0, "it was asked for the whole beside another's parts")
}

func TestAnObjectWhosePartsDidNotFitIsAskedForWholeAndFirst(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("only", far)
	b.want(10, 2*coldRequest)
	started := b.next()
	spoiled := started[0].Wants[0]
	b.Mismatched(spoiled)
	b.end(Answered, started...)
	r := b.next()[0]
	b.expect(r.Wants[0] == spoiled && r.To == 0, "parts %d up to %d of another were", r.From, r.To)
}
