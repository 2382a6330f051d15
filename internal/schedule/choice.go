package schedule

import (
	"math/bits"
	"time"
)

const (
	// standbyHandicap is how much slower than a standby the source before it must
	// be for the standby to get work.
	standbyHandicap = 400 * time.Millisecond
	// A peer may hold objects that it offered before anyone listened. So once an
	// object has waited probeAfter for an offer, or nothing has come for probeHunger,
	// peers are asked on the off chance. One that lacks it is left for probePause.
	probeAfter  = 2 * time.Second
	probeHunger = 600 * time.Millisecond
	probePause  = 500 * time.Millisecond
)

// choice picks sources at one moment. It sorts them into sets once, so that the
// question for each object is a few operations on bits.
type choice struct {
	now     time.Time
	supply  *supply
	sources [maxSources]*Source // by the position of their bit
	latency [maxSources]time.Duration
	// outclassed gives, for each source, those that are so much quicker that it
	// is better to wait for one of them to have room.
	outclassed [maxSources]sourceSet

	ordinary    sourceSet // peers and standbys
	lastResorts sourceSet
	stalled     sourceSet
	backedOff   sourceSet
	free        sourceSet // those with room for another request
	accepting   sourceSet // those that would take one beyond their limit
	probeable   sourceSet
	failing     sourceSet // those that haven't answered well since an outage
	rationing   sourceSet // last resorts that have lately refused a copy

	// The ordinary sources that should hold all of the job that was last looked at.
	job      *Job
	complete sourceSet
}

func (s *Scheduler) choose(now time.Time) *choice {
	c := &choice{now: now, supply: &s.supply}
	for _, source := range s.sources {
		c.add(source)
	}
	// While much is left to fetch, a slow source adds to the rate and delays nothing.
	drain := timeFor(s.window.backlog, s.window.rate())
	for _, slow := range s.sources {
		i := bits.TrailingZeros64(slow.bit)
		if c.latency[i] < drain && slow.Role != Standby {
			continue
		}
		for _, quick := range s.sources {
			if 2*c.latency[bits.TrailingZeros64(quick.bit)] < c.latency[i] {
				c.outclassed[i] |= quick.bit
			}
		}
	}
	return c
}

func (c *choice) add(source *Source) {
	i := bits.TrailingZeros64(source.bit)
	c.sources[i] = source
	c.latency[i] = source.Latency(c.now)
	if source.Role == LastResort {
		c.lastResorts |= source.bit
	} else {
		c.ordinary |= source.bit
	}
	if c.now.Before(source.stalledUntil) {
		c.stalled |= source.bit
	}
	if source.BackedOff(c.now) {
		c.backedOff |= source.bit
	}
	if source.failures > 0 {
		c.failing |= source.bit
	}
	if c.now.Before(source.rationedUntil) {
		c.rationing |= source.bit
	}
	if !c.now.Before(source.pausedUntil) {
		c.free |= source.bit
		c.accepting |= source.bit
	}
	if source.Role == Peer && !c.now.Before(source.nextProbe) {
		c.probeable |= source.bit
	}
	c.noteLoad(source)
}

// noteLoad takes a source out of the sets that it is too busy for.
func (c *choice) noteLoad(source *Source) {
	if source.running >= source.limit {
		c.free &^= source.bit
	}
	if source.running >= source.mostRequests(c.now) {
		c.accepting &^= source.bit
	}
	if source.probing {
		c.probeable &^= source.bit
	}
}

// hoping reports whether a job's objects may yet be offered by a peer.
func (c *choice) hoping(job *Job) bool {
	awaitingTurn := c.rationing != 0 && c.canWait(job)
	return job.Version > 0 && c.ordinary != 0 && (!c.supply.starved() || awaitingTurn)
}

// canWait reports whether the peers should bring a job's objects in the end, however slowly.
func (c *choice) canWait(job *Job) bool {
	return job.Version > 0 && c.ordinary&^(c.failing|job.abandoned) != 0 && !c.supply.deserted()
}

// completeFor returns the ordinary sources that should hold every object of a job.
func (c *choice) completeFor(job *Job) sourceSet {
	if c.job != job {
		c.job = job
		c.complete = 0
		for set := c.ordinary; set != 0; set &= set - 1 {
			source := c.sources[bits.TrailingZeros64(set)]
			if source.whole >= job.Version || source.ahead == job.Version {
				c.complete |= source.bit
			}
		}
	}
	return c.complete
}

// holders returns the best kind of source that can be asked for an object.
func (c *choice) holders(w *Want) sourceSet {
	usable := ^(w.refused | w.job.abandoned)
	if c.rationing != 0 && c.canWait(w.job) {
		usable &^= c.rationing
	}
	holders := (w.offered | c.completeFor(w.job)) & usable
	// Outside the share a ready peer comes first, or a near origin would take all the
	// work, and the peers could never show that they have recovered.
	ready := holders & c.free &^ (c.backedOff | c.stalled | w.sending)
	if c.supply.share.covers(w.place) || (ready == 0 && c.supply.covers(w.place)) {
		holders |= c.lastResorts & usable
	}
	working := holders &^ c.backedOff
	if prompt := working &^ c.stalled &^ w.sending; prompt != 0 {
		return prompt
	}
	if working != 0 || c.hoping(w.job) {
		return working
	}
	lastResorts := c.lastResorts & usable
	if lastResorts&^c.backedOff != 0 {
		return lastResorts &^ c.backedOff
	}
	return holders | lastResorts
}

// withRoom returns the sources that would take a request of a job. Its first
// request doesn't wait for other jobs' requests, which may be stuck.
func (c *choice) withRoom(job *Job) sourceSet {
	if job.requests == 0 {
		return c.accepting
	}
	return c.free
}

// candidates returns the sources that may be asked for an object now. If nobody
// has offered it for a while, those are the peers that may be probed.
func (c *choice) candidates(w *Want) (candidates sourceSet, probe bool) {
	holders := c.holders(w)
	overdue := c.supply.hunger >= probeHunger || c.now.Sub(w.job.added) >= probeAfter
	if holders == 0 && w.job.Version > 0 && overdue {
		return c.probeable & c.free &^ (c.backedOff | w.refused | w.job.abandoned), true
	}
	// One that is still sending the object wouldn't send it faster a second time.
	for set := holders & c.withRoom(w.job) &^ w.sending; set != 0; set &= set - 1 {
		i := bits.TrailingZeros64(set)
		if holders&c.outclassed[i] == 0 {
			candidates |= 1 << i
		}
	}
	return candidates, false
}

// allows reports whether an object may join a request to a source.
func (c *choice) allows(w *Want, source *Source, probe bool) bool {
	candidates, probing := c.candidates(w)
	return candidates&source.bit != 0 && probing == probe
}

// pick returns the source that should answer soonest for an object, or nil if
// none may be asked now. A source counts as slower the more it has been asked
// for, which spreads the work among equals.
func (c *choice) pick(w *Want) (best *Source, probe bool) {
	candidates, probe := c.candidates(w)
	var soonest time.Duration
	for set := candidates; set != 0; set &= set - 1 {
		i := bits.TrailingZeros64(set)
		source := c.sources[i]
		if w.asked != 0 && source.wholeOnly(c.now) {
			continue // other sources are sending its parts
		}
		expected := scale(c.latency[i], 1+float64(source.running)/float64(source.limit))
		if best == nil || expected < soonest {
			best = source
			soonest = expected
		}
	}
	return best, probe
}
