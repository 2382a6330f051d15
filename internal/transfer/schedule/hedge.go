package schedule

import (
	"cmp"
	"slices"
	"time"
)

// A hedge asks a peer for objects that a lane or the origin owes already, and waits for none of them.
// A mirror hedges while its plan has stalled. Whatever is wrong with the plan, some peer may have the
// objects and be quick, and only asking shows which. See journal/hedges.md.
const (
	// A plan has stalled once it has given under a stallFactor'th of the link's rate for stallAfter,
	// beyond the time that objects take to come.
	stallFactor = 8
	stallAfter  = 300 * time.Millisecond
	// A peer that may be slow, or have nothing, is tried every hedgeEvery. That grows to a quarter
	// of the time since one last helped, so a fleet that is slow all over spends little on it.
	hedgeEvery = 50 * time.Millisecond
	// Only the first hedgeReach bytes that are missing are hedged. Peers get objects in the same order.
	hedgeReach = 16 << 20
	// A peer has one hedge, and another for each that it has answered in time, up to mostHedges.
	mostHedges = 12
	// A holder is forsaken once no hedge has helped for forsakenAfter.
	hedgesFailAfter = 750 * time.Millisecond
)

// search is the state of one transfer's hedged requests.
type search struct {
	link    float64 // the best fair rate so far, which slow relays can't talk down
	planned effort  // of all requests but the hedges, in the last moments
	peers   effort  // of all sources but the origin, likewise
	// proved says that the peers have given twice what feeds a mirror, so the fleet isn't slow all over.
	proved  bool
	stalled time.Duration
	// helpedAt is when a hedge last brought something in time, or else when the first was due.
	helpedAt time.Time
	triedAt  time.Time
}

// help is how one peer has answered the hedged requests of one transfer.
type help struct {
	answers int // that brought something in time; it is halved by each that brings nothing
	// It isn't asked until restsUntil, and the peer whose rest ended first is tried first.
	restsUntil time.Time
}

func (s *Scheduler) stallLimit() time.Duration {
	return s.upstreamGrace() + stallAfter + s.ifInStep(stepStall)
}

func (s *Scheduler) planStalled() bool { return s.transfer.search.stalled >= s.stallLimit() }

// watchPlan judges what has arrived in the time since its last call.
func (s *Scheduler) watchPlan(elapsed time.Duration, now time.Time) {
	h := &s.transfer.search
	if s.linkHasSlowed() {
		s.supply.usual, h.link = s.window.rate(), 0
	}
	h.link = max(h.link, s.fairRate())
	h.planned.seconds += elapsed.Seconds()
	if s.waiting() && s.versionJobs > 0 && stallFactor*h.planned.rate() < h.link {
		// Time in which this process wasn't run counts against nobody.
		h.stalled = min(h.stalled+min(elapsed, 2*laneTick), s.stallLimit()+stallAfter)
	} else {
		h.stalled = max(h.stalled-elapsed, 0)
	}
	if !s.planStalled() || h.helpedAt.IsZero() {
		h.helpedAt = now
	}
	s.transfer.slowReplies = s.transfer.slowReplies || (s.supply.undersupplied() && s.replyDelay > overloadDelay)
	h.proved = h.proved || h.peers.bytes >= mostFedRate
	h.planned.fade(elapsed, laneTick)
	h.peers.fade(elapsed, time.Second/2)
}

// linkHasSlowed reports whether the origin has long been sending to a starved mirror, and no quicker than its relays.
func (s *Scheduler) linkHasSlowed() bool {
	origin := s.transfer.origin
	return s.supply.rescuing && origin.seconds > mostGrace.Seconds() && origin.bytes > coldRequest && origin.rate() < s.window.rate()
}

// hedgesFail reports whether a holder's peers can be quick, and yet none gives it what it lacks. Then all
// who have those objects are bad relays, and the holder must fetch them from the origin as it does its share.
func (s *Scheduler) hedgesFail() bool {
	h := &s.transfer.search
	return s.routes.Direct && h.proved && s.planStalled() && s.clockedAt.Sub(h.helpedAt) > hedgesFailAfter
}

// hedge asks the peers that are helping for more, and in due time tries another.
func (s *Scheduler) hedge(c *choice) (started []*Request) {
	if !s.planStalled() {
		return nil
	}
	h := &s.transfer.search
	peers := slices.DeleteFunc(slices.Clone(s.sources), func(peer *Source) bool {
		return peer.bit&c.ordinary&^c.backedOff == 0 || !peer.takesHedges(c.now)
	})
	slices.SortStableFunc(peers, func(a, b *Source) int { return a.help.restsUntil.Compare(b.help.restsUntil) })
	for _, peer := range peers {
		trial := peer.help.answers == 0
		if trial && (s.crawls(peer) || c.now.Sub(h.triedAt) < s.trialGap(c.now)) {
			continue
		}
		for peer.hedges <= peer.help.answers && c.accepting&peer.bit != 0 {
			r := s.newHedge(peer, c.now)
			if r == nil {
				break
			}
			if trial {
				h.triedAt = c.now
			}
			s.start(r, c.now)
			c.noteLoad(peer)
			started = append(started, r)
		}
	}
	return started
}

// trialGap is the least time between hedges to peers that have yet to help.
func (s *Scheduler) trialGap(now time.Time) time.Duration {
	if s.Overloaded(now) {
		return s.transfer.age / 4
	}
	return max(hedgeEvery, now.Sub(s.transfer.search.helpedAt)/4)
}

func (s *Source) takesHedges(now time.Time) bool {
	return !now.Before(later(s.help.restsUntil, s.demotedUntil))
}

// crawls reports whether a relay's lanes have shown it to be too slow for a hedge.
func (s *Scheduler) crawls(relay *Source) bool {
	e := relay.effort
	return e.sending > leastGrace && timeFor(e.given, s.hedgeRate(relay)) < e.sending
}

// newHedge asks a peer for a second's worth of objects that it may have, and that no other hedge asks
// for. It returns nil if there are none, and then forgets what the peer lacked.
func (s *Scheduler) newHedge(peer *Source, now time.Time) *Request {
	missing := s.firstMissing()
	r := &Request{Source: peer, state: hedging, Piece: coldRequest}
	for _, want := range slices.Backward(missing) { // the lanes come to those last
		inItsLane := (want.lane != nil && want.lane.Source == peer) || want.sending&peer.bit != 0
		if want.hedged || inItsLane || want.lacking&peer.bit != 0 || cmp.Or(r.Job, want.job) != want.job {
			continue
		}
		r.Job = want.job
		r.Wants = append(r.Wants, want)
		if r.bytes += want.size; float64(r.bytes) >= s.hedgeRate(peer) || now.Before(peer.singlyUntil) {
			break
		}
	}
	if r.Job != nil {
		return r
	}
	for _, want := range missing {
		want.lacking &^= peer.bit
	}
	peer.help.restsUntil = now.Add(hedgeEvery)
	return nil
}

// firstMissing returns the versions' earliest objects that have yet to come, up to hedgeReach.
func (s *Scheduler) firstMissing() (missing []*Want) {
	var bytes int
	for _, job := range s.jobs {
		if !job.spreading() || job.Priority == Staging {
			continue
		}
		for _, want := range job.wants {
			if want.done {
				continue
			}
			missing = append(missing, want)
			if bytes += want.size; bytes >= hedgeReach {
				return missing
			}
		}
	}
	return missing
}

// hedgeRate is the least, in bytes a second, at which a hedge is worth its bytes: half of the rate at
// which a plan stalls, or half of what one connection carries from that far.
func (s *Scheduler) hedgeRate(peer *Source) float64 {
	stalling := max(s.transfer.search.link/stallFactor, 2*leastRate)
	return min(stalling, laneFlight/cmp.Or(peer.nearest, usualRoundTrip).Seconds()) / 2
}

// reviewHedge reports whether a hedge should be cancelled.
func (s *Scheduler) reviewHedge(r *Request, now time.Time) (cancel bool) {
	const slowStartRounds = 4
	allowed := r.Wait + leastGrace + slowStartRounds*r.Source.assumedRoundTrip() + timeFor(r.received, s.hedgeRate(r.Source))
	r.givenUp = now.Sub(r.created)-r.held > allowed
	return r.givenUp || r.Source.bit == 0 || !r.needed()
}

// endHedge learns from a hedge that is over.
func (s *Scheduler) endHedge(r *Request, now time.Time) {
	peer := r.Source
	peer.hedges--
	for _, want := range r.Wants {
		want.hedged = false
	}
	switch {
	case r.Wait > 0: // it was made at the end, and shows little of the peer
	case r.givenUp:
		peer.help = help{restsUntil: now.Add(stallTime + s.transfer.age)}
	case r.brought > 0 && (r.lacked == 0 || !s.Overloaded(now)):
		peer.help.answers = min(peer.help.answers+1, mostHedges-1)
		s.transfer.search.helpedAt = now
	default:
		peer.help.answers /= 2
		peer.help.restsUntil = later(peer.help.restsUntil, now)
	}
}
