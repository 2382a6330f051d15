package schedule

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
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
	// A request that is inLane stays so. See lanes.go.
	inLane
	// So does one that is hedging. See hedge.go.
	hedging
)

// Request asks one source for some whole objects, or for some parts of one.
type Request struct {
	Source *Source
	Job    *Job
	Wants  []*Want
	// From and To are the parts asked for, To excluded. To is 0 for whole objects.
	From, To int
	// Wait is how long the source may hold back its answer for an object that it lacks.
	Wait time.Duration
	// Piece is how many bytes may arrive unseen. The fewer, the more often the process wakes.
	Piece int
	// Idle says that the request was cancelled for sending nothing.
	Idle bool
	// Refusable says that the source is the origin, and that the peers would do in the end.
	Refusable bool
	// HasPeers says that the source is the origin, and that the receiver knows of peers, whether or not they work.
	HasPeers bool
	// InShare says that the source is the origin, and that the receiver is the objects' holder.
	InShare bool
	// Unfed says that no peer has given anything since the receiver was last idle.
	Unfed bool
	// Pushed says that the objects were in a push that stalled.
	Pushed bool

	number    int // among its job's, from 1
	bytes     int // plain bytes asked for
	replied   bool
	long      bool // it is meant to take many flights
	toPartner bool
	quiet     bool // the link was idle, so the reply's delay is not of this receiver's making

	trialOf float64       // if it is a trial, the rate that it puts to the test
	nominal time.Duration // its source's, when it was made

	state     state
	cancelled bool
	givenUp   bool // it is in a lane or hedging, and its objects won't come
	outranks  bool // the mirror has moved up since it was made
	created   time.Time
	sent      time.Time // when it got a connection, or until then created
	due       time.Time // when it is next to be judged
	cededAt   time.Time // when one of its objects was last asked for elsewhere
	lastByte  time.Time
	received  int
	credited  int           // of those, to its source
	brought   int           // the size of the objects that have come whole
	held      time.Duration // spent waiting for this process, and not for the source
	sending   time.Duration // for which a lane's latest object has been on its way
	holding   bool          // it is waiting so now

	answered int // objects or parts, right or missing
	lacked   int
}

// parts returns those that the request asks for, of one of its objects. Once the object
// must come whole, a request for parts no longer counts.
func (r *Request) parts(w *Want) partSet {
	if r.To == 0 {
		return w.all()
	}
	if w.whole {
		return 0
	}
	return partRange(r.From, r.To)
}

// Complete reports whether the source has answered for everything.
func (r *Request) Complete() bool { return r.answered >= r.count() }

// owed is roughly how many bytes are still to come.
func (r *Request) owed() int { return max(r.bytes-r.received, 0) }

// reservedRate is the request's part of the window, in bytes a second.
func (r *Request) reservedRate() float64 {
	bytes := r.owed()
	if r.long {
		bytes = min(bytes, coldRequest)
	}
	return float64(bytes) / r.nominal.Seconds()
}

// count is the number of objects or parts asked for.
func (r *Request) count() int { return max(len(r.Wants), r.To-r.From) }

// oversized reports whether the request is for a large object that could come in parts.
func (r *Request) oversized(now time.Time) bool {
	return r.To == 0 && r.Wants[0].size > coldRequest && r.Wants[0].divisible() && !r.Source.wholeOnly(now)
}

// needed reports whether anything that the request asks for is still missing.
func (r *Request) needed() bool {
	for _, w := range slices.Backward(r.Wants) { // the last usually is
		if !w.done && (r.To == 0 || r.parts(w)&^w.got != 0) {
			return true
		}
	}
	return false
}

func (s *Scheduler) start(r *Request, now time.Time) {
	r.Job.requests++
	r.number = r.Job.requests
	r.quiet = len(s.requests) == 0 || (s.requests[0].quiet && s.requests[0].created.Equal(now))
	r.nominal = r.Source.nominal()
	r.created = now
	r.sent = now
	r.lastByte = now
	r.Source.running++
	s.requests = append(s.requests, r)
	if r.state == hedging {
		r.Source.hedges++
		for _, want := range r.Wants {
			want.hedged = true
		}
		return
	}
	for _, want := range r.Wants {
		want.asked |= r.parts(want)
	}
	if r.state == inLane {
		r.countLane(1)
		return
	}
	s.window.reserved += r.reservedRate()
	s.window.requests++
	r.due = s.deadline(r, now)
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
		before := r.reservedRate()
		r.received = p.Bytes
		if r.state == onTime {
			s.window.reserved -= before - r.reservedRate()
		}
		r.lastByte = later(r.lastByte, p.LastByte)
		r.Source.lastByte = now
		s.window.received(more, now)
		s.credit(r)
	}
}

// credit counts what a request has newly brought, less the bytes of refusals.
func (s *Scheduler) credit(r *Request) {
	gain := max(r.received-r.lacked*object.MaxHeaderSize-r.credited, 0)
	r.credited += gain
	s.singleFile.bytes += gain
	s.transfer.recent.bytes += float64(gain)
	if r.Source.Role != LastResort {
		s.transfer.search.peers.bytes += float64(gain)
	}
	if r.state == hedging {
		s.supply.fed(gain, 1, &s.window)
		return
	}
	s.transfer.search.planned.bytes += float64(gain)
	if r.Source.Role == LastResort {
		s.transfer.origin.bytes += float64(gain)
		return
	}
	r.Source.frozen = false
	r.Source.effort.bytes += float64(gain)
	r.Source.effort.given += gain
	r.Source.effort.silent, r.Source.effort.stalledFor = 0, 0
	s.supply.fed(gain, s.standsFor(r.Source), &s.window)
}

// Replied notes that a reply began that long after its request was sent.
func (s *Scheduler) Replied(r *Request, after time.Duration, now time.Time) {
	if r.quiet {
		r.Source.SawRoundTrip(after, now)
	} else {
		r.Source.roundTrip.lower(after)
	}
	r.replied = true
	r.Source.lastReply = now
	r.Source.frozen = false
	r.Source.sawDistance(after)
	if r.state < inLane {
		s.window.sawReply(r, after-r.Source.RoundTrip())
		return
	}
	if r.Job.Priority != Staging {
		s.replyDelay += (min(after, mostGrace) - s.replyDelay) / 8
	}
	s.supply.hear()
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
	s.supply.gained(r.Source)
	return true, want.got == want.all()
}

// Mismatched says that an object's parts didn't make the object.
func (s *Scheduler) Mismatched(w *Want) {
	w.whole = true
	w.got = 0
	w.asked = 0
	w.reopen()
}

// Got notes that a request brought a right object, or its last part. It reports
// whether the object was still missing, which it is for only one caller.
func (s *Scheduler) Got(r *Request, w *Want) bool {
	r.brought += w.size
	r.sending = 0
	if r.To == 0 {
		r.answered++
	}
	if w.done {
		return false
	}
	s.finish(w)
	r.Job.missing--
	s.supply.gained(r.Source)
	if r.Source.Role == LastResort && !w.held {
		r.Job.rescued = true
	}
	if r.Source.Role == LastResort && w.rescued {
		s.supply.rescued += w.size
	}
	return true
}

// Refused notes that a source lacks an object, or spoiled it.
func (s *Scheduler) Refused(r *Request, w *Want) {
	r.answered += max(1, r.To-r.From)
	r.lacked++
	if r.state == hedging { // it may only have yet to get it
		w.lacking |= r.Source.bit
		return
	}
	w.refused |= r.Source.bit
}
