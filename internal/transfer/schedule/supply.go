package schedule

import (
	"math"
	"time"
)

const (
	// patience is how long the ordinary sources may starve a reader before it starts to ask
	// the origin. After widening more it may ask for everything, and a mirror for something.
	patience = 1500 * time.Millisecond
	widening = 1500 * time.Millisecond

	// Within rescueRemembered of one rescue, the next begins after only relapseAfter.
	rescueRemembered = 10 * time.Second
	relapseAfter     = 750 * time.Millisecond

	// Sources starve a receiver while they give under a sixteenth of what its
	// link carries. That rate is kept within these bounds, in bytes a second.
	leastFedRate = 8e3
	mostFedRate  = 500e3
	// A burst makes up for no more than mostFood of waiting. Otherwise starved mirrors
	// that trade a few objects would each take that for a supply, and start waiting again.
	maxCredit = 600 * time.Millisecond

	// An origin node that has refused a starved receiver is left alone for between
	// one and two times rationPause. That grows to a tenth of the transfer's age.
	rationPause        = time.Second
	longestRationPause = 5 * time.Second
	// A receiver whose peers have given nothing for between one and three times
	// desertedAfter may not be refused. The first to get there feed the others.
	cutOffAfter = 20 * time.Second
	// Relays that have long been crawling get as long again, up to mostCrawl. So do those that keep its requests
	// waiting, for parkedShare of that time: if they are stuck, it is for them to stop waiting first.
	mostCrawl   = 2 * time.Minute
	parkedShare = 2.0 / 3
	// Nor may one whose peers have not said a word in the first frozenAfter, though it has asked them.
	// Later on, a full uplink can make a peer as silent.
	frozenAfter = patience + widening
	// Nor may one that has been given nothing for between one and two times frozenAfter, if stuckLanes relays have
	// said at once that they lack what the plan has them pass on. A relay that is only starved waits for that.
	stuckLanes   = 3
	deniesWithin = time.Second
	// yieldFor is long enough for the holders that work to fetch a change, and for the others to find them.
	yieldFor = 5 * time.Second
	// A job that is added within stallRemembered of a stalled push is taken to be for that push's objects.
	stallRemembered = 10 * time.Second
)

// supply decides when the origin is asked for what other sources should give.
//
// Every object has a place on the ring [0, 1), by its hash. A starved reader helps itself to more
// and more of the ring, and a starved mirror begins a rescue. If many mirrors do, the origin
// refuses those that still have relays.
type supply struct {
	widenFrom float64 // a random place on the ring
	// deficit grows with the time spent waiting, and shrinks as ordinary sources
	// deliver. It outlasts a job that is abandoned, so that a receiver that keeps
	// changing its target doesn't start the wait afresh each time.
	deficit   time.Duration
	credit    time.Duration // the waiting that bytes have yet to make up for
	updatedAt time.Time
	// unfed is the time spent waiting since an ordinary source last gave anything.
	unfed time.Duration
	// parked is the part of that in which a relay had replied, and was waiting for objects itself.
	parked time.Duration
	// denials counts the lanes that relays have refused at once in that time.
	denials int
	// silent is the time spent waiting for the first byte or offer, until heard. It leaves
	// out time in which this process wasn't run, since its peers may share its cores.
	silent time.Duration
	heard  bool // since the receiver last had no job
	// flowing says that a peer has given an object or a part since then.
	flowing bool
	// looseBytes counts the bytes from ordinary sources that have yet to add up to a part.
	looseBytes int

	// rescuing lasts from when the receiver is starved until its deficit is back within patience.
	rescuing  bool
	rescuedAt time.Time // when the deficit last ended with the origin having given what the others should have
	// crawled is how long that had lasted when the sources last gave anything.
	rescuingFor, crawled time.Duration
	rescued              int // bytes that the origin has given since then

	// yielding says that it is before yieldsUntil. See [Scheduler.YieldOrigin].
	yielding    bool
	yieldsUntil time.Time

	// usual is the link's best rate. Sources that all trickle look just like a link that has
	// slowed, so it falls only once the origin has had its turn.
	usual float64
	// outrun, unless zero, is a rate that a trial has shown the link to carry and the ordinary sources not to give.
	outrun float64
}

// YieldOrigin has a holder that can't pass objects on ask only its peers for a while, if any of them answers.
func (s *Scheduler) YieldOrigin(now time.Time) { s.supply.yieldsUntil = now.Add(yieldFor) }

// PushStalled notes that a push has been given up. The feeders are then to be helped at once,
// and the origin told that it has sent copies which its ration knows nothing of.
func (s *Scheduler) PushStalled(now time.Time) { s.pushStalledAt = now }

func (s *Scheduler) followsStall(job *Job) bool {
	return job.Version > 0 && job.added.Sub(s.pushStalledAt) < stallRemembered
}

// advance counts the time since the last call, as time spent waiting or not.
func (s *supply) advance(now time.Time, waiting bool) {
	elapsed := now.Sub(s.updatedAt)
	s.updatedAt, s.yielding = now, now.Before(s.yieldsUntil)
	// Credit lessens the deficit up to twice as fast as waiting adds to it.
	spent := min(s.credit, 2*min(elapsed, maxCredit))
	s.credit -= spent
	if waiting {
		s.unfed += elapsed
		if !s.heard {
			s.silent += min(elapsed, 2*tick)
		}
		s.deficit = min(max(s.deficit+elapsed-spent, 0), patience+widening)
	} else {
		s.deficit = max(s.deficit-elapsed, 0)
	}
	relapsed := s.deficit > relapseAfter && now.Sub(s.rescuedAt) < rescueRemembered
	if s.rescuing = s.starved() || relapsed || (s.rescuing && s.deficit > patience); s.rescuing {
		s.rescuingFor += elapsed
	} else {
		s.rescuingFor, s.crawled = 0, 0
	}
	if !s.undersupplied() && s.rescued > 0 {
		s.rescued, s.rescuedAt = 0, now.Add(-elapsed)
	}
}

// fed counts bytes from an ordinary source, each as worth so many.
func (s *supply) fed(bytes int, worth float64, link *window) {
	if s.rescued > 0 || link.measured() == 0 || link.rate() > s.usual {
		s.usual = link.rate()
	}
	fedRate := min(max(s.usual/16, leastFedRate, s.outrun), mostFedRate)
	s.credit = min(s.credit+timeFor(bytes, fedRate/worth), maxCredit)
	s.hear()
	if s.looseBytes += bytes; s.looseBytes >= partSize { // a lane brings no parts, and a whole object may take minutes
		s.looseBytes = 0
		s.progress()
	}
}

// startAfresh forgets all waiting so far.
func (s *supply) startAfresh() {
	*s = supply{widenFrom: s.widenFrom, updatedAt: s.updatedAt, usual: s.usual, yielding: s.yielding, yieldsUntil: s.yieldsUntil}
}

// hear notes that an ordinary source is alive.
func (s *supply) hear() {
	s.silent = 0
	s.heard = true
}

// gained notes an object or a part that was missing. A refusal's bytes show only that a source is alive.
func (s *supply) gained(from *Source) {
	if from.Role != LastResort {
		s.progress()
	}
}

func (s *supply) progress() {
	s.unfed, s.parked, s.denials = 0, 0, 0
	s.flowing = true
	s.crawled = s.rescuingFor
}

// cutOff reports whether the ordinary sources have given nothing for too long to be merely slow.
func (s *supply) cutOff() bool {
	return s.frozen() || s.stuck() || s.unfed >= scale(cutOffAfter, 1+2*s.widenFrom)+min(s.crawled+scale(s.parked, parkedShare), mostCrawl)
}

func (s *supply) stuck() bool {
	return !s.flowing && s.denials >= stuckLanes && s.parked < s.unfed/2 && s.unfed >= scale(frozenAfter, 1+s.widenFrom)
}

func (s *supply) frozen() bool { return s.silent >= frozenAfter }

// satisfied follows a job that needed no help, while the oldest other has waited
// that long. Small jobs over a long link bring few bytes, yet starve nobody.
func (s *supply) satisfied(waited time.Duration) { s.deficit = min(s.deficit, waited) }

// undersupplied reports whether the origin may be asked for anything that the others owe.
func (s *supply) undersupplied() bool { return s.rescuing || s.deficit > patience }

// starved reports whether the deficit is at its height.
func (s *supply) starved() bool { return s.deficit >= patience+widening }

func (s *supply) covers(place float64) bool {
	offset := place - s.widenFrom
	return offset-math.Floor(offset) < float64(s.deficit-patience)/float64(widening)
}
