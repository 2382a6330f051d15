package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/object"
)

// One rule mends a wrong plan: a relay is passed over if it is silent, or if it is slow beside
// another and would hold up the transfer. So a fleet that is slow all over stays as it is.
const (
	// A relay is judged once it has been at work for leastGrace and a few round trips. That grows
	// to a quarter of the transfer's length, up to mostGrace: a long transfer has long hiccups.
	leastGrace = 250 * time.Millisecond
	hopGrace   = 80 * time.Millisecond
	mostGrace  = 3 * time.Second
	// barrenGraces is how many times as long a relay may wait for objects itself.
	barrenGraces = 2
	// slowFactor is how much slower than the best a laggard is, and how much longer it would take than all together.
	slowFactor = 2
	// A relay is passed over for stallTime, and twice as long at each repeat, up to so many times.
	maxDoublings = 4
	// laneTick is how often relays are judged.
	laneTick = 100 * time.Millisecond
)

// effort is what a relay has done in the transfer under way.
type effort struct {
	// bytes came in seconds at work. Both fade while it is at work, and not once it has finished.
	bytes, seconds float64
	worked         time.Duration // since it was last passed over
	silent         time.Duration // with requests, and no sign of life on any of them
	barren         time.Duration // with requests, and no bytes on any of them
	passedOver     bool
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
	moves    int
	recent   effort    // of all sources together, in the last moments
	flowed   bool      // that has been a good part of the link's rate
	origin   effort    // of its nodes together
	judgedAt time.Time // zero between transfers
}

// endTransfer forgets the relays' efforts, and forgives those that did their part.
func (s *Scheduler) endTransfer() {
	s.transfer = transfer{}
	for _, relay := range s.sources {
		if relay.effort.bytes > 0 && !relay.effort.passedOver {
			relay.lapses = 0
		}
		relay.effort = effort{}
	}
}

// shortGrace is how long a relay that works may take over its first bytes. It must get them from
// the origin first. If replies have been starting late, as on busy hosts, that is allowed for too.
func (s *Scheduler) shortGrace(relay *Source) time.Duration {
	return leastGrace + time.Duration(s.routes.Hops)*hopGrace + s.originDistance() + 2*max(relay.nearest, s.replyDelay)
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
	var sending sourceSet
	for _, r := range s.requests {
		if r.state == inLane && r.midObject() {
			sending |= r.Source.bit
		}
	}
	for _, relay := range s.sources {
		if sending&relay.bit != 0 {
			relay.Sending += elapsed
		}
		if relay.lanes > 0 {
			relay.Waited += elapsed
			relay.effort.worked += elapsed
			relay.effort.silent += elapsed
			relay.effort.barren += elapsed
			relay.effort.seconds += elapsed.Seconds()
		}
	}
}

// judge passes over the laggards, and returns those of their requests that others will take.
func (s *Scheduler) judge(now time.Time) (cancel []*Request) {
	elapsed := now.Sub(s.transfer.judgedAt)
	if s.transfer.judgedAt.IsZero() || elapsed < laneTick/2 {
		return nil
	}
	s.transfer.judgedAt = now
	if s.flowing() {
		s.transfer.flowed, s.transfer.moves = true, 0
	}
	moves := s.transfer.moves
	s.transfer.recent.fade(elapsed, leastGrace)
	s.noteParked()
	best, all := s.rates()
	if all < mostFedRate { // a slow link is shared so unevenly that only next to nothing stands out
		best /= 8
	}
	for _, relay := range s.sources {
		if relay.lanes == 0 {
			continue
		}
		e := &relay.effort
		grace := s.grace(relay) << min(moves, maxDoublings)
		lags := e.worked >= grace && slowFactor*e.rate() < best && s.holdsUp(relay, min(all, s.fairRate()))
		// The standby may be far, and would then end long after a relay that only began slowly.
		if e.worked >= 2*grace && 3*all < s.fairRate() && float64(s.left()) > 3*all*grace.Seconds() {
			s.transfer.enlisted = true
		}
		// A relay may freeze after its replies have begun. Only a holder needs another to compare it with, since it turns to the origin.
		stuck := !s.routes.Direct && e.barren >= barrenGraces*grace
		if (lags || stuck || e.silent >= grace) && s.waiting() {
			cancel = append(cancel, s.passOver(relay, now)...)
			s.transfer.moves = moves + 1
		}
		e.fade(elapsed, grace)
	}
	return cancel
}

// noteParked excuses the silence of relays that have answered, and are waiting for objects. One that
// has stopped in the middle of an object has no such excuse.
func (s *Scheduler) noteParked() {
	var replied, midObject sourceSet
	for _, r := range s.requests {
		if r.state == inLane && r.replied {
			replied |= r.Source.bit
		}
		if r.state == inLane && r.midObject() {
			midObject |= r.Source.bit
		}
	}
	for _, relay := range s.sources {
		if replied&^midObject&relay.bit != 0 {
			relay.effort.silent = 0
		}
	}
}

func (r *Request) midObject() bool { return r.received > r.brought+r.answered*object.MaxHeaderSize }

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
	if slices.Contains(s.routes.Feeders, relay.Name) { // the others take what is in its line
		owes = 0
		for _, r := range s.requests {
			if r.Source == relay {
				owes += r.owed()
			}
		}
	}
	allowed := slowFactor*timeFor(s.left(), max(rate, 1)) + s.shortGrace(relay)
	return float64(owes) > relay.effort.rate()*allowed.Seconds()
}

// left is how many bytes the relays and the origin owe.
func (s *Scheduler) left() int {
	left := s.originOwes
	for _, relay := range s.sources {
		left += relay.owes
	}
	return left
}

// fairRate is what the relays together can be expected to give.
func (s *Scheduler) fairRate() float64 {
	return min(max(s.supply.usual, s.window.rate()), fastLink)
}

// passOver sends a relay's objects further along their routes, and returns its requests that are to be cancelled.
func (s *Scheduler) passOver(relay *Source, now time.Time) (cancel []*Request) {
	if !now.Before(relay.stalledUntil) {
		if relay.effort.silent >= leastGrace { // a freeze lasts longer than a busy spell
			relay.lapses += 2
		}
		relay.stalledUntil = now.Add(stallTime << min(relay.lapses, maxDoublings))
		relay.lapses++
		relay.PassedOver++
	}
	// The first time, a request that is about to end may do so.
	var soon float64
	if !relay.effort.passedOver && relay.effort.silent < leastGrace {
		soon = relay.effort.rate() / float64(relay.lanes) * s.shortGrace(relay).Seconds()
	}
	relay.effort.passedOver = true
	relay.effort.worked = 0
	relay.effort.barren = 0
	relay.effort.silent = 0

	c := s.choose(now)
	for _, r := range s.requests {
		if r.Source != relay || r.state != inLane || r.cancelled || float64(r.owed()) < soon {
			continue
		}
		if s.supply.rescuing && r.midObject() { // in a starved fleet, bytes are too dear to drop
			continue
		}
		elsewhere := func(w *Want) bool {
			next, toOrigin := s.route(w, c)
			return !w.done && (toOrigin || (next != nil && c.stalled&next.bit == 0))
		}
		if slices.ContainsFunc(r.Wants, elsewhere) {
			r.cancelled = true
			cancel = append(cancel, r)
		}
	}
	return cancel
}
