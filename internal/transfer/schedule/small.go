package schedule

import (
	"slices"
	"time"
)

// With large objects a holder fetches its share far ahead of the others' need. With very many small ones it can't
// name that many, so the holders move in step, and each is often a few seconds behind another. Nobody else has its share
// sooner. To pass it over puts that share in the lanes of the rest, which then wait too and are passed over in turn.
// See journal/cold-start.md.
const (
	// stepGrace is the grace of a relay that answers.
	stepGrace = 5 * time.Second
	// It lags only if it would take this much longer than is usually allowed.
	stepAllowance = 15 * time.Second
	// stepStall is how much longer a plan takes to stall.
	stepStall = 3 * time.Second
	// An origin node that refuses a few objects of a share would give the others, and the whole region waits
	// for those. It is left alone only for stepRationPause, in which the other nodes are asked.
	stepRationPause = 200 * time.Millisecond
	// stepShareRequest is the least request to a distant origin. Those of one part took much of a holder's CPU.
	stepShareRequest = 4 * partSize
	// While mostResting holders are passed over, no other is that answers.
	mostResting = 2
)

// inStep reports whether the transfer has more objects than can be wanted at once. See [Batch.More].
func (s *Scheduler) inStep() bool {
	return s.transfer.more || (len(s.jobs) > 0 && s.jobs[0].leads && s.jobs[0].more)
}

// indispensable reports whether a relay is a holder, in a transfer that is in step and already goes round others.
func (s *Scheduler) indispensable(relay *Source, now time.Time) bool {
	if !s.inStep() || !slices.Contains(s.routes.Holders, relay.Name) {
		return false
	}
	resting := 0
	for _, name := range s.routes.Holders {
		if holder := s.known[name]; holder != nil && holder != relay && now.Before(holder.stalledUntil) {
			resting++
		}
	}
	return resting >= mostResting
}

// ifInStep returns d if the transfer is in step, and otherwise 0.
func (s *Scheduler) ifInStep(d time.Duration) time.Duration {
	if s.inStep() {
		return d
	}
	return 0
}
