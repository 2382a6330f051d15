package bundle

import (
	"sync"
	"time"
)

const (
	// After stepBurst steps in quick succession, there is one every stepEvery. Each costs every mirror
	// an announcement, a bundle and a commit, however little it has.
	stepEvery = 250 * time.Millisecond
	stepBurst = 4
	// linkRate is the bytes of bundles a second that a link of 100 Mbit/s carries, with their parity and a fifth to spare.
	linkRate = 8e6
	// mostQueued is how much of that time may be left when the next step is made.
	mostQueued = 250 * time.Millisecond
	// longestWait bounds what one bundle makes the next wait.
	longestWait = 1500 * time.Millisecond
)

// A Pace says when the fleet can take another step. It has no clock, and is safe for concurrent use.
type Pace struct {
	mu        sync.Mutex
	counted   time.Time     // when the steps so far would be over, at stepEvery each
	carried   time.Time     // when the bundles so far will have been carried
	last      time.Duration // what the last of them takes
	expected  time.Time     // stands in for carried until the last step has its bundle
	sustained bool          // the last bundle had to wait, or followed another closely
}

// Wait returns how long it is until a step may be made.
func (p *Pace) Wait(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wait(now)
}

func (p *Pace) wait(now time.Time) time.Duration {
	wait := max(p.counted.Sub(now.Add((stepBurst-1)*stepEvery)), 0)
	if p.sustained { // so a fix that follows a lone change isn't kept waiting
		wait = max(wait, p.carried.Sub(now.Add(mostQueued)), p.expected.Sub(now.Add(mostQueued)))
	}
	return wait
}

// Step counts one, if one may be made now, and reports whether it may.
func (p *Pace) Step(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wait(now) > 0 {
		return false
	}
	p.counted = now.Add(max(p.counted.Sub(now), 0) + stepEvery)
	p.expected = now.Add(p.last)
	return true
}

// pushed counts a step's bundle, which began to spread at some time.
func (p *Pace) pushed(size uint64, began time.Time, waited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queued := max(p.carried.Sub(began), 0)
	p.sustained = waited || queued > 0
	p.last = min(time.Duration(float64(size)/linkRate*float64(time.Second)), longestWait)
	p.carried, p.expected = began.Add(min(queued+p.last, longestWait+mostQueued)), time.Time{}
}
