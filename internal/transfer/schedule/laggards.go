package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// A relay is passed over if it is silent, or if it is slow beside another and would hold up the
// transfer. So a fleet that is slow all over stays as it is. The judgement is often wrong, since
// a relay may only be waiting for a lost packet. So its requests run on, and race with the new ones.
const (
	// A relay is judged once it has been at work for leastGrace and a few round trips. That grows
	// to a quarter of the transfer's length, up to mostGrace: a long transfer has long hiccups.
	leastGrace = 250 * time.Millisecond
	hopGrace   = 80 * time.Millisecond
	mostGrace  = 3 * time.Second
	// stallGraces is how many times as long a relay may wait for objects itself.
	stallGraces = 2
	// slowFactor is how much slower than the best a laggard is, and how much longer it would take than all together.
	slowFactor = 2
	// Each move that doesn't help doubles the grace, up to so many times.
	maxDoublings = 4
	// A relay is passed over for stallTime, or for silentRest if it was silent: a freeze lasts longer than a
	// busy spell. If it lags again, that grows to restFactor times as long as it has been lagging, up to longestRest.
	silentRest  = 8 * time.Second
	restFactor  = 3
	longestRest = 5 * time.Minute
	// laneTick is how often relays are judged.
	laneTick = 100 * time.Millisecond
)

// effort is what a relay has done in the transfer under way.
type effort struct {
	// bytes came in seconds at work. Both fade while it is at work, and not once it has finished.
	bytes, seconds float64
	worked         time.Duration // since it was last passed over; time in which it was waiting counts less
	silent         time.Duration // with requests, and no sign of life on any of them
	stalledFor     time.Duration // with requests, and no bytes on any of them
	passedOver     bool
	owed           int           // the most that it owed when it was passed over
	given          int           // all that it has sent in lanes
	sending        time.Duration // with an object on its way in a lane
}

func (e effort) rate() float64 { return e.bytes / (e.seconds + slack.Seconds()) }

func (e *effort) fade(elapsed, memory time.Duration) {
	kept := math.Exp(-min(elapsed, 2*laneTick).Seconds() / memory.Seconds())
	e.bytes *= kept
	e.seconds *= kept
}

// transfer is a stretch of time in which some tree is spreading.
type transfer struct {
	age time.Duration
	// enlisted says that the relays together have given under a third of the link's usual rate, so the standby helps them.
	enlisted bool
	// moves counts the times that relays have been passed over since the link was last busy. Each
	// doubles the grace: if moving doesn't help, it only costs connections.
	moves       int
	recent      effort // of all sources together, in the last moments
	flowed      bool   // that has been a good part of the link's rate
	slowReplies bool   // they took overloadDelay to begin, while the mirror was starved
	more        bool   // see [Batch.More], of the latest content
	wasLong     bool   // see [Scheduler.long]
	origin      effort // of its nodes together
	search      search
	judgedAt    time.Time // zero between transfers
}

// endTransfer forgets the relays' efforts, and forgives those that did their part.
func (s *Scheduler) endTransfer() {
	s.transfer = transfer{}
	for _, relay := range s.sources {
		if relay.effort.given > relay.effort.owed {
			relay.laggingSince = time.Time{}
		}
		relay.effort, relay.help = effort{}, help{}
	}
}

// shortGrace is how long a relay that works may take over its first bytes.
func (s *Scheduler) shortGrace(relay *Source) time.Duration {
	return s.upstreamGrace() + 2*max(relay.nearest-s.replyDelay, 0)
}

// upstreamGrace is that of a relay at no distance, which must get the bytes from the origin first.
// If replies have been starting late, as on busy hosts, that is allowed for too.
func (s *Scheduler) upstreamGrace() time.Duration {
	return leastGrace + time.Duration(s.routes.Hops)*hopGrace + s.originDistance() + 2*s.replyDelay
}

func (s *Scheduler) grace(relay *Source) time.Duration {
	if s.versionJobs == 0 { // a stage pauses at every version
		return max(s.shortGrace(relay), mostGrace)
	}
	length := max(s.transfer.age, timeFor(s.left(), s.fairRate()))
	most := mostGrace
	if s.transfer.flowed && !s.flowing() { // a hiccup is waited out only while the others keep the link busy
		most = 2 * s.shortGrace(relay)
	}
	return max(s.shortGrace(relay), min(length/4, most))
}

// clock adds the time since the last call to the efforts of the relays at work.
func (s *Scheduler) clock(now time.Time) {
	// Time in which this process wasn't run counts against nobody.
	elapsed := min(now.Sub(s.clockedAt), 2*laneTick)
	s.clockedAt = now
	if s.transfer.judgedAt.IsZero() {
		return
	}
	s.transfer.age += elapsed
	s.transfer.recent.seconds += elapsed.Seconds()
	if s.originOwes > 0 {
		s.transfer.origin.seconds += elapsed.Seconds()
	}
	var asked, sending, inLanes sourceSet
	for _, r := range s.requests {
		if r.state >= inLane && r.Job.Priority != Staging {
			if asked |= r.Source.bit; r.midObject() {
				sending |= r.Source.bit
			}
		}
		if r.state == inLane && r.midObject() {
			inLanes |= r.Source.bit
			r.sending += elapsed
		}
	}
	witness := s.versionJobs > 0 && !s.deaf(now)
	for _, relay := range s.sources {
		if witness && sending&relay.bit != 0 {
			relay.Sending += elapsed
		}
		if witness && asked&relay.bit != 0 {
			relay.Waited += elapsed
		}
		if relay.lanes > 0 {
			switch {
			case inLanes&relay.bit != 0:
				relay.effort.worked += elapsed
				relay.effort.sending += elapsed
			case !s.awaitsShare():
				relay.effort.worked += elapsed / stallGraces
			}
			relay.effort.silent += elapsed
			relay.effort.stalledFor += elapsed
			relay.effort.seconds += elapsed.Seconds()
		}
	}
}

// deaf reports whether no source at all has lately been heard, though the mirror is hedging. Its own link
// is then the likeliest to have stopped, so the time says nothing of its relays.
func (s *Scheduler) deaf(now time.Time) bool {
	heard := func(source *Source) bool { return now.Sub(later(source.lastByte, source.lastReply)) < 2*leastGrace }
	return s.planStalled() && !slices.ContainsFunc(s.sources, heard)
}

// awaitsShare reports whether a holder has yet to get its own share. The others are then likely to lack theirs.
func (s *Scheduler) awaitsShare() bool { return s.routes.Direct && s.originOwes > 0 }

// judge passes over the laggards.
func (s *Scheduler) judge(now time.Time) {
	elapsed := now.Sub(s.transfer.judgedAt)
	if s.transfer.judgedAt.IsZero() || elapsed < laneTick/2 {
		return
	}
	s.transfer.judgedAt = now
	if s.flowing() {
		s.transfer.flowed, s.transfer.moves = true, 0
	}
	s.transfer.wasLong = s.transfer.wasLong || s.long()
	moves := s.transfer.moves
	s.transfer.recent.fade(elapsed, leastGrace)
	s.watchPlan(elapsed, now)
	s.noteParked(elapsed)
	best, all := s.rates()
	if all < mostFedRate { // a slow link is shared so unevenly that only next to nothing stands out
		best /= 8
	}
	for _, relay := range s.sources {
		if relay.lanes == 0 {
			continue
		}
		e := &relay.effort
		silence := s.grace(relay) << min(moves, maxDoublings)
		grace := max(silence, s.ifInStep(stepGrace))
		lags := e.worked >= grace && slowFactor*e.rate() < best && s.holdsUp(relay, min(all, s.fairRate()))
		// The standby may be far, and would then end long after a relay that only began slowly.
		if e.worked >= 2*grace && 3*all < s.fairRate() && float64(s.left()) > 3*all*grace.Seconds() {
			s.transfer.enlisted = true
		}
		// A relay may freeze after its replies have begun. Only a holder needs another to compare it with, since it turns to the origin.
		stuck := !s.routes.Direct && e.stalledFor >= stallGraces*grace
		slow := (lags || stuck) && !s.indispensable(relay, now)
		if (slow || e.silent >= silence) && s.waiting() {
			s.passOver(relay, now)
			s.transfer.moves = moves + 1
		}
		keepsPace := e.worked >= laneTick && e.stalledFor < laneTick && slowFactor*e.rate() >= best
		if e.passedOver && keepsPace && s.flowing() {
			relay.stalledUntil, relay.stagesStalledUntil, relay.laggingSince = time.Time{}, time.Time{}, time.Time{}
		}
		e.fade(elapsed, grace)
	}
}

// noteParked excuses the silence of relays that have answered, and are waiting for objects. One that
// has stopped in the middle of an object has no such excuse.
func (s *Scheduler) noteParked(elapsed time.Duration) {
	var replied, midObject sourceSet
	for _, r := range s.requests {
		if r.state == inLane && r.replied {
			replied |= r.Source.bit
		}
		if r.state == inLane && r.midObject() {
			midObject |= r.Source.bit
		}
	}
	if replied != 0 {
		s.supply.parked += elapsed
	}
	for _, relay := range s.sources {
		if replied&^midObject&relay.bit != 0 {
			relay.effort.silent = 0
		}
	}
}

// midObject reports whether an object is on its way. Small ones come whole, so bytes beyond those that have been taken
// are only unread, or of nodes whose sizes were guessed. A relay that is waiting itself would then look slow.
func (r *Request) midObject() bool {
	return r.bytes >= len(r.Wants)*partSize && r.received > r.brought+r.answered*object.MaxHeaderSize
}

// flowing reports whether the link is at least a third full.
func (s *Scheduler) flowing() bool { return 3*s.transfer.recent.rate() >= s.fairRate() }

// rates returns the best relay's rate in this transfer, and the sum of them all. A lone relay is
// measured against the origin. Several are not, or in a slow fleet every holder would take a whole copy.
// No relay is expected to be quicker than the origin, to which a holder would turn in its place.
func (s *Scheduler) rates() (best, all float64) {
	relays := 0
	for _, relay := range s.sources {
		if relay.effort.seconds > 0 {
			relays++
			best = max(best, relay.effort.rate())
			all += relay.effort.rate()
		}
	}
	if origin := s.transfer.origin; s.routes.Direct && origin.seconds > 0 {
		if relays == 1 {
			return origin.rate(), all + origin.rate()
		}
		best = min(best, origin.rate())
	}
	return best, all
}

// standsFor is how many relays' work one that is still sending stands for, since others that were
// no slower have finished. The end of a slow transfer is then no sign of starvation.
func (s *Scheduler) standsFor(sending *Source) float64 {
	var working, finished float64
	for _, relay := range s.sources {
		switch {
		case relay.lanes > 0:
			working++
		case !relay.effort.passedOver && slowFactor*relay.effort.rate() > sending.effort.rate():
			finished++
		}
	}
	return 1 + finished/max(working, 1)
}

// holdsUp reports whether a relay would still be sending long after the transfer could have ended at that rate.
func (s *Scheduler) holdsUp(relay *Source, rate float64) bool {
	owes := relay.owes
	if slices.Contains(s.feeders(), relay.Name) { // the others take what is in its line
		owes = 0
		for _, r := range s.requests {
			if r.Source == relay {
				owes += r.owed()
			}
		}
	}
	allowed := slowFactor*timeFor(s.left(), max(rate, 1)) + s.shortGrace(relay) + s.ifInStep(stepAllowance)
	return float64(owes) > relay.effort.rate()*allowed.Seconds()
}

// left is how many bytes the relays and the origin owe, and the least that they will if more is to come.
func (s *Scheduler) left() int {
	left := s.originOwes
	if s.transfer.more {
		left += longBytes
	}
	for _, relay := range s.sources {
		left += relay.owes
	}
	return left
}

// fairRate is what the relays together can be expected to give.
func (s *Scheduler) fairRate() float64 {
	return min(max(s.supply.usual, s.window.rate()), fastLink)
}

// rest has a relay asked last for a while, unless it is already.
func (s *Scheduler) rest(relay *Source, now time.Time) {
	if now.Before(relay.stalledUntil) {
		return
	}
	rest := stallTime
	if relay.effort.silent >= leastGrace {
		rest = silentRest
	}
	if s.versionJobs == 0 { // a stage goes last everywhere, so it says little of a relay
		relay.stagesStalledUntil = now.Add(rest)
		return
	}
	if relay.laggingSince.IsZero() || relay.effort.worked > restFactor*mostGrace { // it has done its part of a long transfer
		relay.laggingSince = now
	}
	relay.stalledUntil = now.Add(min(max(rest, restFactor*now.Sub(relay.laggingSince)), longestRest))
	relay.PassedOver++
}

// passOver sends a relay's objects further along their routes. Its requests race with the new ones.
func (s *Scheduler) passOver(relay *Source, now time.Time) {
	s.rest(relay, now)
	e := &relay.effort
	// The first time, a request that is about to end may do so.
	var soon float64
	if !e.passedOver && e.silent < leastGrace {
		soon = e.rate() / float64(relay.lanes) * s.shortGrace(relay).Seconds()
	}
	relay.frozen = e.silent >= leastGrace
	e.passedOver, e.owed = true, max(e.owed, relay.owes)
	e.worked, e.stalledFor, e.silent = 0, 0, 0

	c := s.choose(now)
	for _, r := range s.requests {
		if r.Source != relay || r.state != inLane || r.cancelled || float64(r.owed()) < soon {
			continue
		}
		if s.supply.rescuing && r.midObject() { // in a starved fleet, bytes are too dear to send twice
			continue
		}
		for _, want := range r.Wants {
			if next, toOrigin := s.route(want, c); r.owes(want) && (toOrigin || (next != nil && c.stalled&next.bit == 0)) {
				r.cede(want, now)
				s.enroll(want, c)
			}
		}
	}
}
