package schedule

import (
	"math"
	"time"
)

const (
	// patience is how long the ordinary sources may starve a receiver before its
	// share starts to widen. A seed acts sooner, so that the others need not.
	patience     = 1500 * time.Millisecond
	seedPatience = 500 * time.Millisecond
	// widening is how long a share then takes to cover the whole ring.
	widening = 1500 * time.Millisecond

	// Sources starve a receiver while they give under a sixteenth of what its
	// link carries. That rate is kept within these bounds, in bytes a second.
	leastFedRate = 8e3
	mostFedRate  = 500e3
	// A burst makes up for no more than mostFood of waiting. Otherwise starved mirrors
	// that trade a few objects would each take that for a supply, and start waiting again.
	mostFood = 600 * time.Millisecond

	// An origin node that has refused a starved receiver is left alone for between
	// one and two times rationPause.
	rationPause = time.Second
	// A receiver whose peers have given nothing for between one and three times
	// desertedAfter may not be refused. The first to get there feed the others.
	desertedAfter = 20 * time.Second
	// Nor may one whose peers have not said a word in the first frozenAfter, though it probes them.
	// Later on, a full uplink can make a peer as silent.
	frozenAfter = patience + widening
)

// Arc is a stretch of the ring [0, 1), on which every object has a place by its
// hash. It may wrap around.
type Arc struct{ Start, Width float64 }

func (a Arc) covers(place float64) bool {
	offset := place - a.Start
	return offset-math.Floor(offset) < a.Width
}

// supply decides which objects may be asked of the origin.
//
// The origin's leader gives a few relays, the seeds, a share of the ring each.
// Everything else should come from other mirrors. If it doesn't, the receiver helps
// itself to more and more of the ring. Each does so from a different place and
// passes on what it gets, so a hole is filled before many have asked for all of it.
// If many ask all the same, the origin refuses those that still have peers.
type supply struct {
	share     Arc
	widenFrom float64 // a random place on the ring
	// hunger grows with the time spent waiting, and shrinks as ordinary sources
	// deliver. It outlasts a job that is abandoned, so that a receiver that keeps
	// changing its target doesn't start the wait afresh each time.
	hunger    time.Duration
	food      time.Duration // the waiting that bytes have yet to make up for
	updatedAt time.Time
	// unfed is the time spent waiting since an ordinary source last gave anything.
	unfed time.Duration
	// silent is the time spent waiting for the first byte or offer, until heard. It leaves
	// out time in which this process wasn't run, since its peers may share its cores.
	silent time.Duration
	heard  bool // since the receiver last had no job
	// flowing says that a peer has given an object or a part since then.
	flowing bool
	// outrun, unless zero, is a rate that a trial has shown the link to carry and the ordinary sources not to give.
	outrun float64
}

// SetShare sets the objects for which the origin is as good a source as a peer.
func (s *Scheduler) SetShare(share Arc) { s.supply.share = share }

func (s *supply) patience() time.Duration {
	if s.share.Width > 0 {
		return seedPatience
	}
	return patience
}

// advance counts the time since the last call, as time spent waiting or not.
func (s *supply) advance(now time.Time, waiting bool) {
	elapsed := now.Sub(s.updatedAt)
	s.updatedAt = now
	// Food lessens hunger up to twice as fast as waiting adds to it.
	eaten := min(s.food, 2*min(elapsed, mostFood))
	s.food -= eaten
	if waiting {
		s.unfed += elapsed
		if !s.heard {
			s.silent += min(elapsed, 2*tick)
		}
		s.hunger = min(max(s.hunger+elapsed-eaten, 0), s.patience()+widening)
	} else {
		s.hunger = max(s.hunger-elapsed, 0)
	}
}

// fed counts bytes from an ordinary source, on a link that carries rate.
func (s *supply) fed(bytes int, rate float64) {
	fedRate := min(max(rate/16, leastFedRate, s.outrun), mostFedRate)
	s.food = min(s.food+timeFor(bytes, fedRate), mostFood)
	s.hear()
}

// hear notes that an ordinary source is alive.
func (s *supply) hear() {
	s.silent = 0
	s.heard = true
}

// gained notes an object or a part that was missing. A refusal's bytes show only that a source is alive.
func (s *supply) gained(from *Source) {
	if from.Role != LastResort {
		s.unfed = 0
		s.flowing = true
	}
}

// deserted reports whether the ordinary sources have given nothing for too long to be merely slow.
func (s *supply) deserted() bool {
	return s.frozen() || s.unfed >= scale(desertedAfter, 1+2*s.widenFrom)
}

func (s *supply) frozen() bool { return s.silent >= frozenAfter }

// satisfied follows a job that needed no help, while the oldest other has waited
// that long. Small jobs over a long link bring few bytes, yet starve nobody.
func (s *supply) satisfied(waited time.Duration) { s.hunger = min(s.hunger, waited) }

// starved reports whether the share has widened to the whole ring.
func (s *supply) starved() bool { return s.hunger >= s.patience()+widening }

func (s *supply) covers(place float64) bool {
	widened := Arc{Start: s.widenFrom, Width: float64(s.hunger-s.patience()) / float64(widening)}
	return s.share.covers(place) || widened.covers(place)
}
