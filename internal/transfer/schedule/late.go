package schedule

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// lateFactor is how many times its expected length a request may take.
	lateFactor = 1.5
	// A link that needs longer than overload for many requests, or oversized ones, has slowed down. Those
	// that were released would crawl beside their replacements, so they are cancelled.
	overload = 3 * time.Second
	// stallTime is how long a source that has stopped answering is passed over.
	stallTime = 2 * time.Second
)

// expected is how long a request should take from a source that is not busy.
func (s *Scheduler) expected(r *Request) time.Duration {
	bytes := max(r.bytes, r.received)
	return r.Source.slowStart(bytes) + slack + timeFor(minRequests*bytes, s.window.believedRate())
}

// deadline is when a request becomes late. A source that is known to be slow gets
// longer, but not so long that slowness could be used to hold objects hostage.
func (s *Scheduler) deadline(r *Request, now time.Time) time.Time {
	factor := min(max(lateFactor*r.Source.Slowness(now), 1), 3*lateFactor)
	if s.window.trickling() {
		factor = 1
	}
	deadline := r.sent.Add(scale(s.expected(r), factor) + r.held + r.Wait)
	if r.Job.spreading() { // while the origin owes much more, asking again would only cost it a copy
		return deadline.Add(min(timeFor(s.originOwes-r.bytes, s.window.rate()), mostGrace))
	}
	return deadline
}

// review moves requests from one state to the next, and returns those to cancel.
func (s *Scheduler) review(now time.Time) (cancel []*Request) {
	outstanding := 0
	for _, r := range s.requests {
		if r.state < inLane {
			outstanding += r.owed()
		}
	}
	queue := timeFor(outstanding, s.window.believedRate())
	many := len(s.requests) > firstLimit

	for _, r := range s.requests {
		if r.cancelled || r.Complete() {
			continue
		}
		if r.state >= inLane {
			if r.cancelled = s.reviewLane(r, now); r.cancelled {
				cancel = append(cancel, r)
			}
			continue
		}
		if r.state != released && s.nodeFrozen(r, now) {
			s.leaveWindow(r)
			s.release(r, now)
			r.Source.stalledUntil, r.Source.frozen = now.Add(frozenTime), true
		}
		r.due = s.deadline(r, now)
		if r.state == onTime && !now.Before(r.due) && !s.finishing(r, now) {
			s.markLate(r)
		}
		if r.state != onTime && r.sourceStalled(now) {
			r.Source.stalledUntil = later(r.Source.stalledUntil, now.Add(stallTime))
		}
		if r.state == released {
			s.noteSending(r, now)
		}
		if r.state == late {
			r.due = r.due.Add(queue)
			if !now.Before(r.due) && !s.finishing(r, now) {
				s.release(r, now)
			}
		}
		r.Idle = now.Sub(r.lastByte) > s.idleTimeout+r.Wait && !s.isQueued(r, now)
		givenUp := r.Job.abandoned&r.Source.bit != 0
		crowding := queue > overload && (many || r.oversized(now)) && r.state == released && 2*r.received < r.bytes
		// At a trickle, what a cancelled request has had sent fills the queue all the same, and its replacement waits behind that.
		crowding = crowding && !s.isQueued(r, now) && (!s.singleFile.allowed || !s.window.trickling())
		if r.Idle || givenUp || s.preempted(r.Job) || crowding || (r.state != onTime && !r.needed()) {
			r.cancelled = true
			cancel = append(cancel, r)
		}
	}
	return cancel
}

// sourceStalled reports whether a late request's source is to blame. If that has answered others
// meanwhile, only this connection lost a packet, unless the source has since fallen silent on all.
func (r *Request) sourceStalled(now time.Time) bool {
	silence := now.Sub(later(r.lastByte, r.Source.lastByte))
	return r.Source.lastAnswered.Before(r.created) || silence > stallTime+r.Wait
}

// moving reports whether a request has brought a byte lately: within a round trip,
// and the time that the link takes to bring a few packets for every request.
func (s *Scheduler) moving(r *Request, now time.Time) bool {
	const packet = 1500
	gap := r.Source.assumedRoundTrip() + slack + timeFor(4*packet*len(s.requests), s.window.rate())
	return r.received > 0 && now.Sub(r.lastByte) < gap
}

// finishing reports whether the request should end sooner than a new one would.
func (s *Scheduler) finishing(r *Request, now time.Time) bool {
	if !s.moving(r, now) {
		return false
	}
	done := float64(r.answered) / float64(r.count())
	if r.received < r.bytes { // otherwise its size was only a guess
		done = max(done, float64(r.received)/float64(r.bytes))
	}
	afresh := r.Source.nominal()
	if r.To == 0 && r.Wants[0].whole { // a new one would bring all of it again, on its share of the link
		afresh += timeFor(len(s.requests)*r.bytes, s.window.rate())
	}
	return now.Sub(r.sent).Seconds()*(1-done) < afresh.Seconds()*done
}

func (s *Scheduler) markLate(r *Request) {
	s.leaveWindow(r)
	r.state = late
	source := r.Source
	if source.Role != LastResort {
		source.limit = max(source.limit-max(source.limit/4, 1), min(minLimit, source.limit))
	}
	source.grownRequest = min(source.grownRequest, r.bytes/2)
}

func (s *Scheduler) leaveWindow(r *Request) {
	if r.state == onTime {
		s.window.reserved -= r.reservedRate()
		s.window.requests--
	}
}

// release lets what the request still owes be asked for again.
func (s *Scheduler) release(r *Request, now time.Time) {
	r.state = released
	for _, want := range r.Wants {
		want.asked &^= r.parts(want)
		want.reopen()
	}
	s.noteSending(r, now)
}

// noteSending keeps a released request's objects from being asked of its own
// source again, unless that would help. It would if this connection has lost a
// packet or died, and not if the source is crawling on all of them.
func (s *Scheduler) noteSending(r *Request, now time.Time) {
	source := r.Source
	crawling := source.lastByte.After(r.created) && source.lastAnswered.Before(r.created)
	sending := crawling || s.moving(r, now)
	for _, want := range r.Wants {
		want.sending &^= source.bit
		if sending {
			want.sending |= source.bit
		}
	}
}

// releaseOldest releases one late request if no other is on time, and reports
// whether it did. Slow sources look just like a slow link, and only asking
// another source tells them apart.
func (s *Scheduler) releaseOldest(now time.Time) bool {
	i := slices.IndexFunc(s.requests, func(r *Request) bool {
		return r.state == late && !r.cancelled && !r.Complete() && !s.finishing(r, now)
	})
	if s.window.requests > 0 || i < 0 {
		return false
	}
	s.release(s.requests[i], now)
	return true
}

// releaseStragglers releases the requests that would hold up the end of a transfer,
// and reports whether there were any: those whose objects a much quicker source
// can bring first.
func (s *Scheduler) releaseStragglers(choice *choice) (found bool) {
	for _, r := range s.requests {
		if r.state >= released || r.cancelled || r.Complete() || s.window.full() {
			continue
		}
		quicker := choice.ordinary // than one that is no longer a source, most likely for being slow
		if r.Source.bit != 0 {
			quicker = choice.muchFaster[bits.TrailingZeros64(r.Source.bit)]
		}
		last := r.Wants[len(r.Wants)-1]
		if last.whole { // too large to ask for twice, unless it is late
			continue
		}
		if !last.done && choice.holders(last)&choice.free&quicker != 0 && !s.nearlyDue(r, choice.now) {
			s.leaveWindow(r)
			s.release(r, choice.now)
			found = true
		}
	}
	return found
}

// nearlyDue reports whether a request that is on time should end within a flight
// to a near source.
func (s *Scheduler) nearlyDue(r *Request, now time.Time) bool {
	left := scale(s.expected(r), r.Source.Slowness(now)) - now.Sub(r.sent)
	return left.Abs() < shortFlight
}
