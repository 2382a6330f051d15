package schedule

import (
	"cmp"
	"slices"
	"time"
)

// The end of a transfer is set by its unluckiest object: one whose connection has lost packets, or whose
// relay is waiting on such a connection. So the last objects are hedged along their routes once they are overdue.
const (
	// The end is what the link carries in endTime, if it carries at least leastEndRate, in bytes a second.
	// A slower link is seldom idle, and only looks so between objects.
	endTime      = 400 * time.Millisecond
	leastEndRate = 2e6
	// At most endHedges are under way, and each may be kept waiting for parkEndFor.
	endHedges  = 6
	parkEndFor = 500 * time.Millisecond
)

// ending reports whether little is left of a transfer that has been filling the link.
func (s *Scheduler) ending() bool {
	link := s.transfer.search.link
	return s.versionJobs > 0 && s.transfer.flowed && s.transfer.search.proved && link >= leastEndRate && timeFor(s.left(), link) <= endTime
}

// finishUp hedges those of the last objects that are overdue, unless the whole plan has stalled.
func (s *Scheduler) finishUp(c *choice) (started []*Request) {
	if !s.ending() || s.planStalled() || !s.waiting() {
		return nil
	}
	hedges := 0
	for _, peer := range s.sources {
		hedges += peer.hedges
	}
	for _, want := range s.firstMissing() {
		if hedges+len(started) >= endHedges {
			break
		}
		if relay := s.secondSource(want, c); relay != nil {
			r := &Request{Source: relay, Job: want.job, Wants: []*Want{want}, Wait: parkEndFor, Piece: coldRequest, bytes: want.size, state: hedging}
			s.start(r, c.now)
			c.noteLoad(relay)
			started = append(started, r)
		}
	}
	return started
}

// secondSource returns the relay to hedge an overdue object at, or nil. That is the idlest of the
// mirror's feeders, or else the object's holder.
func (s *Scheduler) secondSource(w *Want, c *choice) (best *Source) {
	if w.hedged || w.job.leads || s.routes.Relays == nil {
		return nil
	}
	planned := s.routes.Feeders
	if route := s.plannedFor(w); len(planned) == 0 && len(route) > 0 && route[0] != nil {
		planned = []string{route[0].Name}
	}
	if !s.overdue(w, planned, c.now) {
		return nil
	}
	for _, name := range planned {
		if relay := s.known[name]; relay != nil && s.worthHedging(relay, w, c) && (best == nil || relay.running < best.running) {
			best = relay
		}
	}
	return best
}

// overdue reports whether an object should have come by now. While the link is busy a second copy delays
// the others, so that is so only of one whose lane has long been at one object.
func (s *Scheduler) overdue(w *Want, planned []string, now time.Time) bool {
	h, lane := &s.transfer.search, w.lane
	if busy := 3*h.planned.rate() >= h.link; busy {
		return lane != nil && lane.sending >= 2*lane.Source.longestGap()
	}
	return lane == nil || !slices.Contains(planned, lane.Source.Name) || lane.sending >= lane.Source.longestGap() || lane.paused(now)
}

func (r *Request) paused(now time.Time) bool { return now.Sub(r.lastByte) >= r.Source.longestGap() }

// worthHedging reports whether another request to a relay might bring an object sooner.
func (s *Scheduler) worthHedging(relay *Source, w *Want, c *choice) bool {
	if relay.bit&c.accepting&^(c.backedOff|w.refused|w.lacking) == 0 || relay.frozen || !relay.takesHedges(c.now) {
		return false
	}
	if relay.bit&c.stalled != 0 && !relay.effort.passedOver { // it lagged in an earlier transfer
		return false
	}
	if w.lane == nil && w.account == &relay.owes && c.now.Sub(relay.lastByte) < relay.longestGap() { // a lane will soon be free for it
		return false
	}
	if lane := w.lane; lane != nil && lane.Source == relay && !lane.paused(c.now) && relay.lanes > 1 {
		return false // it may be the relay that is slow, and not the connection
	}
	parked := func(r *Request) bool {
		return r.Source == relay && r.replied && !r.midObject() && slices.Contains(r.Wants, w)
	}
	return !slices.ContainsFunc(s.requests, parked)
}

// longestGap is the most time between bytes on a connection to the relay that is merely in slow start.
func (s *Source) longestGap() time.Duration { return 2 * (cmp.Or(s.nearest, usualRoundTrip) + slack) }
