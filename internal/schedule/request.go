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
	// A server that says it is busy with nothing of ours in hand is left alone for
	// busyPause, and twice as long each time. After maxRefusals it counts as failing.
	busyPause   = 50 * time.Millisecond
	maxRefusals = 5
)

// state is how far a request has fallen behind. It only moves forward.
type state int

const (
	// onTime requests count against the window.
	onTime state = iota
	// A late request has left the window, so that a stuck source can't idle the
	// link. Its bytes may only be queued behind others on this receiver's own link.
	late
	// A released request is late by more than that explains. It runs on, but
	// what it still owes is asked for again.
	released
)

// Request asks one source for some whole objects, or for some parts of one.
type Request struct {
	Source *Source
	Job    *Job
	Wants  []*Want
	// From and To are the parts asked for, To excluded. To is 0 for whole objects.
	From, To int
	// Idle says that the request was cancelled for sending nothing.
	Idle bool

	number int  // among its job's, from 1
	bytes  int  // plain bytes asked for
	probe  bool // the source hasn't offered them
	quiet  bool // the link was idle, so the reply's delay is not of this receiver's making

	nominal time.Duration // its source's, when it was made

	state     state
	cancelled bool
	created   time.Time
	sent      time.Time // when it got a connection, or until then created
	due       time.Time // when it is next to be judged
	lastByte  time.Time
	received  int
	held      time.Duration // spent waiting for this process, and not for the source
	holding   bool          // it is waiting so now

	answered int // objects or parts, right or missing
	lacked   int
}

// Outcome is how a request ended.
type Outcome int

const (
	// Answered requests ended in good order, whether or not the source had the objects.
	Answered Outcome = iota
	// Cancelled requests were ended by the receiver.
	Cancelled
	// Busy is a server's 429 or 503.
	Busy
	// NoParts says that the server doesn't give parts of objects.
	NoParts
	// Failed requests met an error.
	Failed
	// Lied says that the source sent wrong bytes, or broke the protocol.
	Lied
)

// parts returns those that the request asks for, of one of its objects.
func (r *Request) parts(w *Want) partSet {
	if r.To == 0 {
		return w.all()
	}
	return partRange(r.From, r.To)
}

// Complete reports whether the source has answered for everything.
func (r *Request) Complete() bool { return r.answered >= r.count() }

// owed is roughly how many bytes are still to come.
func (r *Request) owed() int { return max(r.bytes-r.received, 0) }

// claim is the request's part of the window, in bytes a second.
func (r *Request) claim() float64 { return float64(r.owed()) / r.nominal.Seconds() }

// count is the number of objects or parts asked for.
func (r *Request) count() int { return max(len(r.Wants), r.To-r.From) }

// oversized reports whether the request is for a large object that could come in parts.
func (r *Request) oversized(now time.Time) bool {
	return r.To == 0 && r.Wants[0].size > coldRequest && r.Wants[0].divisible() && !r.Source.wholeOnly(now)
}

// needed reports whether anything that the request asks for is still missing.
func (r *Request) needed() bool {
	return slices.ContainsFunc(r.Wants, func(w *Want) bool {
		return !w.done && (r.To == 0 || (w.divisible() && r.parts(w)&^w.got != 0))
	})
}

func (s *Scheduler) start(r *Request, now time.Time) {
	r.Job.requests++
	r.number = r.Job.requests
	r.quiet = len(s.requests) == 0 || (s.requests[0].quiet && s.requests[0].created.Equal(now))
	r.nominal = r.Source.nominal()
	r.created = now
	r.sent = now
	r.lastByte = now
	for _, want := range r.Wants {
		want.asked |= r.parts(want)
	}
	if r.probe {
		r.Source.probing = true
	} else {
		r.Job.running++
	}
	r.Source.running++
	s.window.claimed += r.claim()
	s.window.requests++
	s.requests = append(s.requests, r)
	r.due = s.deadline(r, now)
}

// expected is how long a request should take from a source that is not busy.
func (s *Scheduler) expected(r *Request) time.Duration {
	bytes := max(r.bytes, r.received)
	return r.Source.slowStart(bytes) + slack + timeFor(minRequests*bytes, s.window.rate())
}

// deadline is when a request becomes late. A source that is known to be slow gets
// longer, but not so long that slowness could be used to hold objects hostage.
func (s *Scheduler) deadline(r *Request, now time.Time) time.Time {
	factor := min(max(lateFactor*r.Source.Slowness(now), 1), 3*lateFactor)
	return r.sent.Add(scale(s.expected(r), factor) + r.held + r.Job.Wait)
}

// review moves requests from one state to the next, and returns those to cancel.
func (s *Scheduler) review(now time.Time) (cancel []*Request) {
	outstanding := 0
	for _, r := range s.requests {
		outstanding += r.owed()
	}
	queue := timeFor(outstanding, s.window.rate())
	many := len(s.requests) > firstLimit

	for _, r := range s.requests {
		if r.cancelled || r.Complete() {
			continue
		}
		r.due = s.deadline(r, now)
		if r.state == onTime && !now.Before(r.due) && !s.finishing(r, now) {
			s.markLate(r)
		}
		// If the source has answered others meanwhile, only this connection lost a packet.
		if r.state != onTime && r.Source.lastAnswered.Before(r.created) {
			r.Source.stalledUntil = now.Add(stallTime)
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
		r.Idle = now.Sub(r.lastByte) > s.idleTimeout+r.Job.Wait
		givenUp := r.Job.abandoned&r.Source.bit != 0
		crowding := queue > overload && (many || r.oversized(now)) && r.state == released && 2*r.received < r.bytes
		if r.Idle || givenUp || crowding || (r.state != onTime && !r.needed()) {
			r.cancelled = true
			cancel = append(cancel, r)
		}
	}
	return cancel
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
	return now.Sub(r.sent).Seconds()*(1-done) < r.Source.nominal().Seconds()*done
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
		s.window.claimed -= r.claim()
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

// releaseOutclassed releases the requests that would hold up the end of a transfer,
// and reports whether there were any: those whose objects a much quicker source has
// come to offer, and can bring first.
func (s *Scheduler) releaseOutclassed(choice *choice) (found bool) {
	for _, r := range s.requests {
		if r.state == released || r.cancelled || r.Complete() || s.window.full() {
			continue
		}
		quicker := choice.ordinary // than one that is no longer a source, most likely for being slow
		if r.Source.bit != 0 {
			quicker = choice.outclassed[bits.TrailingZeros64(r.Source.bit)]
		}
		last := r.Wants[len(r.Wants)-1]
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

// Progress is what a request has brought so far.
type Progress struct {
	Sent     time.Time // when it got a connection, or zero
	Bytes    int
	LastByte time.Time
	// Held is how long it has waited for the receiver's own disk or download limit,
	// apart from a wait that is still going on, which began at HeldSince.
	Held      time.Duration
	HeldSince time.Time
}

// Progress updates a request. It is to be called for each before [Scheduler.Next].
func (s *Scheduler) Progress(r *Request, p Progress, now time.Time) {
	r.sent = later(r.sent, p.Sent)
	r.held = p.Held
	r.holding = !p.HeldSince.IsZero()
	if r.holding {
		r.held += now.Sub(p.HeldSince)
		r.lastByte = now
	}
	if more := p.Bytes - r.received; more > 0 {
		before := r.claim()
		r.received = p.Bytes
		if r.state == onTime {
			s.window.claimed -= before - r.claim()
		}
		r.lastByte = later(r.lastByte, p.LastByte)
		r.Source.lastByte = now
		s.window.received(more, now)
		if r.Source.Role != LastResort {
			s.supply.fed(more, s.window.rate())
		}
	}
}

// Replied notes that a reply began that long after its request was sent.
func (s *Scheduler) Replied(r *Request, after time.Duration, now time.Time) {
	if r.quiet {
		r.Source.SawRoundTrip(after, now)
	} else {
		r.Source.roundTrip.lower(after)
	}
	s.window.sawReply(r, after-r.Source.RoundTrip())
}

// GotPart notes that a request brought part i. It reports whether the part was
// still missing, and whether the object now has them all.
func (s *Scheduler) GotPart(r *Request, i int) (fresh, complete bool) {
	r.answered++
	want := r.Wants[0]
	if want.done || want.whole || want.got&(1<<i) != 0 {
		return false, false
	}
	want.got |= 1 << i
	return true, want.got == want.all()
}

// Mismatched says that an object's parts didn't make the object.
func (s *Scheduler) Mismatched(w *Want) {
	w.whole = true
	w.got = 0
	w.reopen()
}

// Got notes that a request brought a right object, or its last part. It reports
// whether the object was still missing, which it is for only one caller.
func (s *Scheduler) Got(r *Request, w *Want) bool {
	if r.To == 0 {
		r.answered++
	}
	if w.done {
		return false
	}
	s.finish(w)
	r.Job.missing--
	if r.Source.Role == LastResort && !s.supply.share.covers(w.place) {
		r.Job.rescued = true
	}
	return true
}

// Refused notes that a source lacks an object, or spoiled it.
func (s *Scheduler) Refused(r *Request, w *Want) {
	r.answered += max(1, r.To-r.From)
	r.lacked++
	if !r.probe {
		w.refused |= r.Source.bit
	}
}

// End notes that a request is over, and puts back in line what it didn't bring.
func (s *Scheduler) End(r *Request, outcome Outcome, now time.Time) {
	s.requests = slices.DeleteFunc(s.requests, func(other *Request) bool { return other == r })
	s.leaveWindow(r)
	source := r.Source
	atLimit := source.running >= source.limit
	source.running--
	if r.probe {
		source.probing = false
		source.nextProbe = now.Add(probePause)
	} else {
		r.Job.running--
	}
	for _, want := range r.Wants {
		if r.state != released {
			want.asked &^= r.parts(want)
		}
		want.sending &^= source.bit
		want.reopen()
	}

	switch {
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
	case outcome == Busy && source.busy(now):
	case outcome == Lied:
		source.Lied(now)
		r.strike()
	case outcome != Cancelled:
		source.Failed(now)
		r.strike()
	}
}

func (s *Scheduler) slownessOf(r *Request, now time.Time) float64 {
	return float64(now.Sub(r.sent)-r.held) / float64(s.expected(r))
}

// answered learns from a request that ended in good order.
func (s *Scheduler) answered(r *Request, atLimit bool, now time.Time) {
	source := r.Source
	job := r.Job
	source.refusals = 0
	if !source.BackedOff(now) {
		source.failures = 0
	}
	if 2*r.lacked > len(r.Wants) {
		// A peer that claims what it lacks would otherwise be the quickest of all.
		if job.Version > 0 && !r.probe && source.ahead != job.Version {
			source.stalledUntil = now.Add(stallTime)
		}
		source.ahead = 0
		source.nextProbe = now.Add(probePause)
		return
	}
	if r.probe {
		source.ahead = job.Version
	}
	source.lastAnswered = now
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

// strikes is how often a source has failed a job.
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
