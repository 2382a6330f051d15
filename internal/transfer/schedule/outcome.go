package schedule

import (
	"slices"
	"time"
)

const (
	// A server that says it is busy with nothing of ours in hand is left alone for
	// busyPause, and twice as long each time. After maxRefusals it counts as failing.
	busyPause   = 50 * time.Millisecond
	maxRefusals = 5
	// demoteLiarFor outlasts many publishes, each of which a relay that lies would slow.
	demoteLiarFor = time.Hour
)

// Outcome is how a request ended.
type Outcome int

const (
	// Answered requests ended in good order, whether or not the source had the objects.
	Answered Outcome = iota
	// Cancelled requests were ended by the receiver.
	Cancelled
	// Busy is a server's 429 or 503.
	Busy
	// Rationed says that the origin has sent enough copies of what a refusable request asks for.
	Rationed
	// NoParts says that the server doesn't give parts of objects.
	NoParts
	// NoBatches says that the server gives only one object for each request.
	NoBatches
	// Failed requests met an error.
	Failed
	// Lied says that the source sent wrong bytes, or broke the protocol.
	Lied
)

// End notes that a request is over, and puts back in line what it didn't bring.
func (s *Scheduler) End(r *Request, outcome Outcome, now time.Time) {
	s.clock(now)
	s.requests = slices.DeleteFunc(s.requests, func(other *Request) bool { return other == r })
	s.leaveWindow(r)
	source := r.Source
	atLimit := source.running >= source.limit
	source.running--
	if r.state == hedging {
		s.endHedge(r, now)
	} else {
		r.giveBack(outcome)
	}
	if r.toPartner {
		r.endPartnering(now)
	}

	if r.answered > r.lacked && outcome != Lied {
		r.Job.strikes[source] = strikes{through: r.Job.strikes[source].through}
	}
	switch {
	case r.Idle && r.state == inLane && now.Sub(source.lastByte) < s.idleTimeout: // only this connection has died
	case r.Idle:
		source.Failed(now)
		r.Job.abandoned |= source.bit
	case outcome == Answered:
		s.answered(r, atLimit, now)
	case outcome == Cancelled && r.state != onTime:
		// It would have taken longer still.
		source.sawSlowness(2*s.slownessOf(r, now), now)
	case outcome == NoParts:
		source.AvoidParts(now)
	case outcome == NoBatches:
		source.singlyUntil = now.Add(maxBackoff)
	case outcome == Rationed:
		source.rationedUntil = now.Add(scale(min(max(rationPause, s.transfer.age/10), longestRationPause), 1+s.random.Float64()))
		if r.InShare {
			source.sharesRationedUntil = source.rationedUntil
			if s.inStep() {
				source.sharesRationedUntil = now.Add(stepRationPause)
			}
		}
	case outcome == Busy && source.busy(now):
	case outcome == Lied:
		source.Lied(now)
		if r.state >= inLane {
			source.demotedUntil = now.Add(demoteLiarFor)
		}
		r.strike()
	case outcome != Cancelled:
		source.Failed(now)
		r.noteCut()
		r.strike()
	}
}

// giveBack puts in line what a request that is over didn't bring.
func (r *Request) giveBack(outcome Outcome) {
	if r.state == inLane {
		r.countLane(-1)
	}
	for _, want := range r.Wants {
		if r.state < released || want.lane == r {
			want.asked &^= r.parts(want)
		}
		if want.lane == r {
			want.lane = nil
		}
		if r.state == inLane && (r.Idle || r.givenUp || outcome == Failed) {
			want.refused |= r.Source.bit
		}
		want.sending &^= r.Source.bit
		want.reopen()
	}
}

func (s *Scheduler) slownessOf(r *Request, now time.Time) float64 {
	return float64(now.Sub(r.sent)-r.held) / float64(s.expected(r))
}

// answered learns from a request that ended in good order.
func (s *Scheduler) answered(r *Request, atLimit bool, now time.Time) {
	source := r.Source
	source.refusals = 0
	if !source.BackedOff(now) {
		source.failures = 0
	}
	if 2*r.lacked > len(r.Wants) {
		if r.state == inLane && r.Wait == parkFor && source.effort.given == 0 { // by the plan it should have waited for them
			s.rest(source, now)
			source.effort.passedOver = true
			if now.Sub(r.created) < deniesWithin {
				s.supply.denials++
			}
		}
		return // or one that has nothing would be the quickest of all
	}
	if r.trialOf > 0 {
		s.judgeTrial(r, now)
	}
	source.lastAnswered = now
	if now.Sub(r.created) < unqueued {
		s.singleFile.end(now)
	}
	if r.state >= inLane { // its time was mostly spent waiting
		return
	}
	source.stalledUntil = time.Time{}
	slowness := s.slownessOf(r, now)
	source.sawSlowness(slowness, now)
	if slowness <= 1 {
		source.grownRequest = max(source.grownRequest, 2*r.bytes)
	}
	if r.state == onTime && atLimit {
		source.limit = min(source.limit+1, source.mostRequests(now))
	}
}

// busy answers a server's 429 or 503, and reports whether it is worth asking again.
// One that refuses a request while it serves others caps each address's connections.
func (s *Source) busy(now time.Time) bool {
	if s.running > 0 {
		s.limit = min(s.limit, s.running)
		s.ceiling = s.limit
		s.cappedUntil = now.Add(maxBackoff)
		return true
	}
	s.pausedUntil = now.Add(busyPause << min(s.refusals, maxRefusals))
	s.stalledUntil = now.Add(stallTime)
	s.refusals++
	return s.refusals <= maxRefusals
}

// noteCut has the objects of a reply that broke off asked for in parts, each of which is kept.
func (r *Request) noteCut() {
	if r.received == 0 {
		return
	}
	for _, want := range r.Wants {
		want.cut = true
	}
}

// strikes is how often a source has failed a job since it last brought it anything.
type strikes struct {
	count int
	// through is the job's last request at the latest failure. Those up to it
	// probably met the same outage.
	through int
}

// strike counts a failure that brought nothing against the source.
func (r *Request) strike() {
	job := r.Job
	past := job.strikes[r.Source]
	if r.answered > r.lacked || r.number <= past.through {
		return
	}
	job.strikes[r.Source] = strikes{count: past.count + 1, through: job.requests}
	if past.count+1 >= maxStrikes {
		job.abandoned |= r.Source.bit
	}
}
