package fetch

import (
	"errors"
	"time"
)

// The last resort has every object, so it would win any race against relays that
// are still receiving theirs. A mirror that took its lead from that would get
// ahead of its relays, and then have nowhere else to go. So while objects are
// arriving the last resort is asked only in a drought: when the other sources
// together have given next to nothing for some time.

const (
	// extensions is how many times over a relay may renew the caller's wait, by
	// answering that it has nothing yet. The mirror directly below a failure gets
	// no such answer, so it acts first, and those that it feeds need not.
	extensions = 2
	// bulk is the size of transfer from which that is allowed. A smaller one costs
	// the last resort little, and its relays may be waiting for this very mirror.
	bulk = 32 << 20
	// givingUp is how many waits a drought lasts before the sources are benched for it.
	givingUp = 2
)

var (
	errNotYet = errors.New("hasn't received it")
	errDry    = errors.New("left the last resort to send everything")
)

// supply is how the ordinary sources have been keeping up. It is under Pool.mu.
type supply struct {
	expected uint64
	feeder   *standing // the last to answer with objects; nil if none has
	answered time.Time // when the feeder last ended an answer, empty or not
	// The first and last times that a last resort stood in, in a drought that has not yet broken.
	drought, rescued time.Time
}

// sawAnswer notes that an ordinary source ended an answer in good order.
func (s *supply) sawAnswer(from *standing, fed bool, wait time.Duration, now time.Time) {
	if fed {
		s.feeder = from
	}
	// Mirrors that are cut off together pass on each other's rescues, which breaks no drought.
	if fed && now.Sub(s.rescued) > givingUp*wait {
		s.drought = time.Time{}
	}
	if s.feeder == from || s.feeder == nil {
		s.answered = now
	}
}

// grace is how long a job may go unfed before the last resort is asked.
func (s *supply) grace(wait, patience time.Duration, bulky bool, now time.Time) time.Duration {
	switch {
	case s.drought.IsZero() && bulky && now.Sub(s.answered) < wait+patience:
		return patience + wait + extensions*wait
	case !s.drought.IsZero() && s.rescued.Sub(s.drought) >= givingUp*wait && now.Sub(s.rescued) < wait:
		return patience // only a look back at sources that have been given up
	case bulky:
		return patience + wait // so that an answer which extends it comes first
	}
	return wait
}

// sawRescue notes that the last resort stood in, and returns the drought's length.
func (s *supply) sawRescue(now time.Time) time.Duration {
	if s.drought.IsZero() {
		s.drought = now
	}
	s.rescued = now
	return now.Sub(s.drought)
}

// noteFlow takes the ordinary sources' total rate over the last window. Relays
// get objects in the order in which jobs ask for them, so a job is fed as long as
// earlier ones are; the oldest must be moving itself.
func (j *job) noteFlow(rate float64, moving bool) {
	j.pool.withLink(func(l *link) {
		if j.wait > 0 && !l.starved(rate) && (moving || j.pool.stream.jobs[0] != j) {
			j.fed = time.Now()
		}
	})
}

// Expect tells the pool roughly how many bytes the coming calls to
// [Pool.FetchArriving] will fetch in all. It holds until the next call.
func (p *Pool) Expect(bytes uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.supply.expected = bytes
}

// bulky reports whether the stream was expected to be large, or has turned out so.
// The caller holds mu.
func (p *Pool) bulky() bool {
	return p.supply.expected >= bulk || p.relayed.Load()-p.stream.relayed >= bulk
}

// parched reports whether the sources have had all the time that they are owed
// for objects that are still on their way.
func (j *job) parched() bool {
	p := j.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return j.wait == 0 || j.waited+time.Since(j.fed) >= p.supply.grace(j.wait, p.link.patience(), p.bulky(), time.Now())
}

// mayAsk keeps a last resort out of a race until there is a drought, unless the
// pool was meant to be fed by one anyway.
func (j *job) mayAsk(rival *member) bool {
	j.pool.mu.Lock()
	planned := j.pool.fedByOrigin()
	j.pool.mu.Unlock()
	return !rival.lastResort || planned || j.running[0].member.lastResort || j.parched()
}

// noteAnswer follows an answer that ended in good order.
func (j *job) noteAnswer(a *attempt) {
	if j.wait == 0 || a.sharing {
		return
	}
	p, fed := j.pool, a.delivered.Load() > 0
	p.mu.Lock()
	defer p.mu.Unlock()
	if !a.member.lastResort {
		p.supply.sawAnswer(a.member.standing, fed && !a.beaten && !j.rescued, j.wait, time.Now())
		return
	}
	if !fed || !j.rescued && p.supply.drought.IsZero() {
		return
	}
	// The bench is as long as the drought so far, so each look back at the
	// sources costs a shrinking share of the time. A small transfer gives no second
	// chance, which would cost a wait for each level of a manifest.
	if length := p.supply.sawRescue(time.Now()); j.rescued && (length >= givingUp*j.wait || !p.bulky()) {
		for _, m := range p.members {
			if !m.lastResort && !m.sidelined(time.Now()) {
				p.benchFor(m, min(max(length, shortBench), m.longestBench()), errDry)
			}
		}
	}
}
