package schedule

import (
	"math/bits"
	"time"
)

const (
	// standbyHandicap is how much slower than a standby the source before it must
	// be for the standby to get work.
	standbyHandicap = 400 * time.Millisecond
)

// choice picks sources at one moment. It sorts them into sets once, so that the
// question for each object is a few operations on bits.
type choice struct {
	now     time.Time
	supply  *supply
	sources [maxSources]*Source // by the position of their bit
	latency [maxSources]time.Duration
	// muchFaster gives, for each source, those that are so much quicker that it
	// is better to wait for one of them to have room.
	muchFaster [maxSources]sourceSet

	ordinary        sourceSet // peers and standbys
	lastResorts     sourceSet
	stalled         sourceSet
	backedOff       sourceSet
	free            sourceSet // those with room for another request
	accepting       sourceSet // those that would take one beyond their limit
	banned          sourceSet // those that are backed off for lying
	failing         sourceSet // those that haven't answered well since an outage
	rationing       sourceSet // last resorts that have lately refused a copy
	rationingShares sourceSet // those that have refused a holder's share
	remote          sourceSet // see [Scheduler.Remote]
	mute            sourceSet // last resorts that are silent while others work
}

func (s *Scheduler) choose(now time.Time) *choice {
	c := &choice{now: now, supply: &s.supply}
	for _, source := range s.sources {
		c.add(source)
		if s.Remote(source) {
			c.remote |= source.bit
		}
		if s.stagesAlone() && now.Before(source.stagesStalledUntil) {
			c.stalled |= source.bit
		}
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
				c.muchFaster[i] |= quick.bit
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
		if source.frozen && c.now.Before(source.stalledUntil) {
			c.mute |= source.bit
		}
	} else {
		c.ordinary |= source.bit
	}
	if c.now.Before(source.stalledUntil) || c.now.Before(source.demotedUntil) {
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
	if c.now.Before(source.sharesRationedUntil) {
		c.rationingShares |= source.bit
	}
	if !c.now.Before(source.pausedUntil) {
		c.free |= source.bit
		c.accepting |= source.bit
	}
	if source.Banned(c.now) {
		c.banned |= source.bit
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
}

// hoping reports whether a job's objects may yet come from a relay.
func (c *choice) hoping(job *Job) bool {
	awaitingTurn := (c.rationing != 0 || c.supply.yielding) && c.canWait(job)
	return job.spreading() && c.ordinary != 0 && (!c.supply.rescuing || awaitingTurn)
}

// canWait reports whether the peers should bring a job's objects in the end, however slowly.
func (c *choice) canWait(job *Job) bool {
	return job.spreading() && c.ordinary&^c.failing != 0 && !c.supply.cutOff()
}

// refusable reports whether the origin may refuse an object. A holder whose peers have given
// most of a job and then stopped must have its share, since they are all waiting for that.
func (c *choice) refusable(w *Want) bool {
	awaited := w.held && c.supply.unfed >= patience && 4*w.job.missing <= len(w.job.wants)
	return c.canWait(w.job) && !awaited
}

// origins returns the last resorts that may be asked for an object.
func (c *choice) origins(w *Want) sourceSet {
	origins := c.lastResorts &^ (w.refused | w.job.abandoned)
	switch {
	case c.supply.yielding && c.canWait(w.job):
		return 0
	case c.rationing == 0 || !c.refusable(w):
		return origins
	case w.held:
		return origins &^ c.rationingShares
	}
	return origins &^ c.rationing
}

// holders returns the best kind of source that can be asked for an object in [Job.open].
func (c *choice) holders(w *Want) sourceSet {
	lastResorts := c.origins(w)
	holders := c.ordinary &^ (w.refused | w.job.abandoned)
	// A ready peer comes first, or a near origin would take all the work, and the peers
	// could never show that they have recovered.
	ready := holders & c.free &^ (c.backedOff | c.stalled | w.sending)
	if w.job.spreading() { // whose relays are asked in lanes
		holders = lastResorts
	} else if ready == 0 && c.supply.covers(w.place) {
		holders |= lastResorts
	}
	working := holders &^ c.backedOff
	if working&^c.mute != 0 {
		working &^= c.mute
	}
	prompt := working &^ c.stalled &^ w.sending
	if near := prompt &^ c.remote; near != 0 && w.job.spreading() {
		return near
	}
	if prompt != 0 {
		return prompt
	}
	if working != 0 {
		return working
	}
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

// candidates returns the sources that may be asked for an object now.
func (c *choice) candidates(w *Want) (candidates sourceSet) {
	holders := c.holders(w)
	// One that is still sending the object wouldn't send it faster a second time.
	for set := holders & c.withRoom(w.job) &^ w.sending; set != 0; set &= set - 1 {
		i := bits.TrailingZeros64(set)
		if holders&c.muchFaster[i] == 0 {
			candidates |= 1 << i
		}
	}
	return candidates
}

// pick returns the source that should answer soonest for an object, or nil if
// none may be asked now. A source counts as slower the more it has been asked
// for, which spreads the work among equals.
func (c *choice) pick(w *Want) (best *Source) {
	var soonest time.Duration
	for set := c.candidates(w); set != 0; set &= set - 1 {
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
	return best
}
