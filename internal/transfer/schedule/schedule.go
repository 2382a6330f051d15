// Package schedule decides which source is asked for which bytes, and when. It
// has no socket or clock: the caller reports what happened, passes the time to
// [Scheduler.Next], and makes the requests that it is given.
//
// One TCP connection is slow on a long, lossy path, and any source may be busy,
// frozen or lying. So a transfer is many small requests to several sources:
//
//  1. Objects are asked for in the order in which they were wanted, nodes first.
//  2. A request is as large as one connection carries in two round trips. Small
//     objects go together, and a large one is cut into parts (source.go).
//  3. It goes to the holder that should answer soonest, judged only by what has
//     arrived from each (choice.go).
//  4. A window bounds the bytes asked for. It keeps the link full, and the link's
//     queue short (window.go).
//  5. What is late is asked for again, and the loser is cancelled (late.go).
//  6. The origin holds everything and would win every race. So it is asked only
//     while the others starve the receiver (supply.go).
//  7. A very slow read tries an idle source, to see whether its link is to blame (trial.go).
//  8. Behind a long queue it makes one request at a time (queue.go).
//
// A tree that is spreading through the fleet is not yet at the peers. Those rules then apply only to
// what comes from the origin, and these to the rest:
//
//  1. Each object has a route, settled beforehand: the relays that will have it, in order (route.go).
//  2. It is asked of the first, in one of a few lanes, where the request waits for it (lanes.go).
//  3. A relay that is silent, or slow beside the others, is passed over (laggards.go).
//  4. A holder that is far from the origin has many connections to it, (feed.go).
//  5. The last objects are asked for again along their routes, once they are overdue (endgame.go).
//  6. If the plan gives next to nothing, every peer is asked for what it has (hedge.go).
//  7. If all starve the receiver, the origin takes over (rescue.go). It may refuse if many are
//     starved, unless the relays are gone.
//  8. A long transfer draws on more uplinks than a short one (long.go).
//
// journal/scheduler-rules.md, journal/holders.md and journal/hedges.md have what each rule gains.
package schedule

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// maxRequests bounds the requests in flight, and so the connections in use.
	maxRequests = 128
	// tick is how often waiting objects are looked at again, since the mere
	// passing of time ends backoffs and adds to the deficit.
	tick = 50 * time.Millisecond
)

// Options configures a Scheduler.
type Options struct {
	// IdleTimeout is how long a request may go without a byte.
	IdleTimeout time.Duration
	// Limit is the most that the caller will read. Zero means no limit.
	Limit units.Rate
	// Eager starts with a wide window. That takes a quarter off a client's session,
	// which is over before a narrow one has widened. It is off for mirrors, which
	// measure their links once and may have very slow ones. See journal/mesh.md.
	Eager bool
	// Random keeps receivers from turning to the origin in step.
	Random *rand.Rand
}

// Scheduler is the state of one receiver. It is not safe for concurrent use.
type Scheduler struct {
	idleTimeout time.Duration
	random      *rand.Rand
	firstLimit  int // of a new source

	sources  []*Source          // in the caller's order
	known    map[string]*Source // those too that were sources once
	jobs     []*Job             // in the order in which they are served
	requests []*Request         // oldest first
	window   window
	supply   supply
	trials   trials
	paused   bool

	singleFile singleFile

	routes        Routes
	revision      int // counts the changes of routes and sources
	routing       routing
	transfer      transfer
	firstCopy     bool
	clockedAt     time.Time
	versionJobs   int // how many of the jobs are a version's
	stages        stages
	pushStalledAt time.Time
	originOwes    int           // bytes of spreading trees, asked of the origin or in line for it
	lanesFull     bool          // more would have been asked of the relays, had they had free lanes
	replyDelay    time.Duration // until a relay's reply begins, smoothed
}

// New returns a Scheduler with no sources.
func New(o Options) *Scheduler {
	s := &Scheduler{
		idleTimeout: o.IdleTimeout,
		random:      o.Random,
		firstLimit:  firstLimit,
		known:       map[string]*Source{},
		window:      newWindow(o.Limit),
		supply:      supply{widenFrom: o.Random.Float64()},
	}
	if o.Eager {
		s.firstLimit = eagerLimit
		s.window.first = eagerWindow
		s.singleFile.allowed = true
	}
	return s
}

// Plan is what the caller must do now.
type Plan struct {
	Start []*Request
	// Cancel are requests to end. Each is still reported to [Scheduler.End].
	Cancel []*Request
	// Failed are jobs whose remaining objects no source will give.
	Failed []*Job
	// Wake is when to call Next again if nothing happens first, or zero for never.
	Wake time.Time
}

// Next returns what to do. It is to be called after every event.
func (s *Scheduler) Next(now time.Time) Plan {
	var plan Plan
	s.window.sample(now, slices.ContainsFunc(s.sources, func(relay *Source) bool { return relay.lanes > 0 }))
	s.supply.advance(now, s.waiting())
	s.clock(now)
	s.judgeQueue(now)
	plan.Cancel = append(s.review(now), s.thin()...)

	plan.Wake = s.wake(now)
	if s.paused {
		return plan
	}

	s.forgive(now)
	s.judge(now)
	s.widenFeed(now)
	choice := s.choose(now)
	plan.Start = s.ask(choice, now)
	if s.rescue(choice) || s.releaseOldest(now) || s.releaseStragglers(choice) {
		plan.Start = append(plan.Start, s.ask(choice, now)...)
	}
	plan.Start = slices.Concat(plan.Start, s.finishUp(choice), s.hedge(choice))
	if s.stagesAlone() && s.window.measured() > 0 { // their pace is their servers' choice, and a version must find the link as it was
		s.window.saturated = false
	}
	if trial := s.startTrial(now); trial != nil {
		plan.Start = append(plan.Start, trial)
	}
	for _, job := range s.jobs {
		if s.hopeless(job, choice) {
			plan.Failed = append(plan.Failed, job)
		}
	}
	plan.Wake = s.wake(now)
	return plan
}

// Pause stops or resumes the making of requests. Those under way run on.
func (s *Scheduler) Pause(paused bool) {
	s.paused = paused
	s.window.pause()
}

// waiting reports whether the sources, and not the caller, are holding up a job.
func (s *Scheduler) waiting() bool {
	return len(s.jobs) > 0 && !s.paused && !slices.ContainsFunc(s.requests, func(r *Request) bool { return r.holding })
}

// ask makes requests for the earliest objects that can be asked for, until the
// window is full.
func (s *Scheduler) ask(choice *choice, now time.Time) (started []*Request) {
	s.window.limited = false
	s.routeAll(choice)
	started = s.fillLanes(choice)
	s.window.saturated = s.lanesFull
	for _, job := range s.jobs {
		if s.preempted(job) {
			continue
		}
		more := s.askFor(job, choice, now)
		if len(more) > 0 {
			job.prune()
		}
		started = append(started, more...)
		if s.window.limited {
			break
		}
	}
	return started
}

func (s *Scheduler) askFor(job *Job, choice *choice, now time.Time) (started []*Request) {
	for i, want := range job.open {
		for want.unasked() != 0 {
			// In a copy, thousands of objects wait, and every event would look at them all.
			if s.window.saturated && choice.withRoom(job) == 0 {
				return started
			}
			source := choice.pick(want)
			if source == nil {
				s.window.saturated = s.window.saturated || choice.holders(want) != 0
				break
			}
			if s.full() {
				s.window.limited = true
				s.window.saturated = true
				return started
			}
			request := s.newRequest(source, job.open[i:], choice)
			s.start(request, now)
			choice.noteLoad(source)
			started = append(started, request)
		}
	}
	return started
}

// full reports whether the window has no room for another request.
func (s *Scheduler) full() bool {
	return s.singleFile.on && len(s.requests) > 0 || len(s.requests) >= max(maxRequests, s.FeedConnections()+maxLimit) || s.window.full()
}

// newRequest asks a source for the first of wants, or for as much of it as one
// request should carry. Whole objects are joined by those after them that fit.
func (s *Scheduler) newRequest(source *Source, wants []*Want, choice *choice) *Request {
	first := wants[0]
	r := &Request{Source: source, Job: first.job, Wants: []*Want{first}, Wait: first.job.Wait, bytes: first.size}
	r.Refusable = source.Role == LastResort && choice.refusable(first)
	r.HasPeers = source.Role == LastResort && choice.ordinary != 0
	r.InShare = source.Role == LastResort && first.held
	r.Unfed = !s.supply.flowing
	r.Pushed = s.followsStall(r.Job)
	size := source.requestSize(&s.window, len(s.sources), choice.now)
	if first.job.spreading() && s.routes.Share > 0 {
		size, r.long = s.shareRequestSize(source, size, choice)
	}

	// A rationed copy must reach one receiver whole, since nobody can pass parts on.
	scarce := r.Refusable && s.supply.undersupplied() && choice.now.Before(source.rationedUntil.Add(maxBackoff))
	tooLarge := first.size > size && !scarce
	if (tooLarge || first.begun() || first.cut) && first.divisible() && !source.wholeOnly(choice.now) {
		// The parts that remain are spread evenly, which leaves no runt.
		unasked := first.unasked()
		r.From = bits.TrailingZeros64(unasked)
		run := bits.TrailingZeros64(^(unasked >> r.From))
		most := max(1, size/partSize)
		r.To = r.From + ceilDiv(run, ceilDiv(run, most))
		r.bytes = first.size * (r.To - r.From) / first.Parts
		return r
	}

	if choice.now.Before(source.singlyUntil) {
		return r
	}
	toEndFile := s.sizeToEndFile(source)
	for _, want := range wants[1:] {
		if want.unasked() == 0 || want.begun() || choice.candidates(want)&source.bit == 0 {
			continue
		}
		if grown := r.bytes + want.size; grown > size && (!want.continues || grown > toEndFile) {
			break
		}
		r.InShare = r.InShare && want.held
		r.Wants = append(r.Wants, want)
		r.bytes += want.size
	}
	return r
}

// sizeToEndFile is how far a request may run on to reach the end of a file: what the link carries
// in a moment, if the source's connections have shown that they can carry much.
func (s *Scheduler) sizeToEndFile(source *Source) int {
	if s.routes.Share > 0 { // a share has few of a file's chunks
		return 0
	}
	return min(2*source.grownRequest, int(s.window.rate()*slack.Seconds()))
}

// wake returns the next time at which a decision could change by itself.
func (s *Scheduler) wake(now time.Time) time.Time {
	if len(s.jobs) == 0 {
		return time.Time{}
	}
	if s.Overloaded(now) {
		return now.Add(overloadDelay)
	}
	wake := now.Add(tick)
	if len(s.requests) > 0 && !s.ending() && !slices.ContainsFunc(s.requests, func(r *Request) bool { return r.state != inLane }) {
		return now.Add(laneTick)
	}
	for _, r := range s.requests {
		if r.due.After(now) && r.due.Before(wake) {
			wake = r.due
		}
	}
	return wake
}

// Rate is the best rate, in bytes a second, at which bytes have lately arrived.
// It is zero until one has been measured.
func (s *Scheduler) Rate() float64 { return s.window.measured() }

// SawRate notes that the link has carried that many bytes a second, which came unasked.
func (s *Scheduler) SawRate(rate float64) {
	if rate > s.window.measured() {
		s.window.addRate(rate)
	}
}

// Window is how many bytes may be asked for at once.
func (s *Scheduler) Window() int { return s.window.size() }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// timeFor is how long bytes take at a rate in bytes a second.
func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func scale(d time.Duration, factor float64) time.Duration {
	return time.Duration(float64(d) * factor)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// SetLimit replaces [Options.Limit].
func (s *Scheduler) SetLimit(limit units.Rate) { s.window.limit = limit }
