package schedule

import (
	"cmp"
	"slices"
	"time"
)

// The end of a transfer is set by its unluckiest object: one whose connection has lost packets, or whose
// relay is waiting on such a connection. Once the link is idle, the last objects are hedged along their routes.
const (
	// The end is what the link carries in endTime, if it carries at least leastEndRate, in bytes a second.
	// A slower link is seldom idle, and only looks so between objects.
	endTime      = 200 * time.Millisecond
	leastEndRate = 2e6
	// At most endHedges are under way, and each may be kept waiting for parkEndFor.
	endHedges  = 6
	parkEndFor = 500 * time.Millisecond
)

// ending reports whether little is left of a transfer that has been filling the link.
func (s *Scheduler) ending() bool {
	link := s.transfer.search.link
	return s.versionJobs > 0 && s.transfer.flowed && s.transfer.search.proved && link >= leastEndRate && timeFor(s.window.backlog, link) <= endTime
}

// finishUp hedges the last objects, if the link has gone idle.
func (s *Scheduler) finishUp(c *choice) (started []*Request) {
	h := &s.transfer.search
	if !s.ending() || 3*h.planned.rate() >= h.link || !s.waiting() {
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
	if len(planned) == 0 {
		planned = s.routes.Relays(w.ID)
		planned = planned[:min(len(planned), 1)]
	}
	if w.lane != nil && slices.Contains(planned, w.lane.Source.Name) && !w.lane.Source.quiet(w.lane.lastByte, c.now) {
		return nil
	}
	for _, name := range planned {
		if relay := s.known[name]; relay != nil && s.worthHedging(relay, w, c) && (best == nil || relay.running < best.running) {
			best = relay
		}
	}
	return best
}

// worthHedging reports whether another request to a relay might bring an object sooner.
func (s *Scheduler) worthHedging(relay *Source, w *Want, c *choice) bool {
	if relay.bit&c.accepting&^(c.backedOff|w.refused|w.lacking) == 0 || relay.frozen || !relay.takesHedges(c.now) {
		return false
	}
	if relay.bit&c.stalled != 0 && !relay.effort.passedOver { // it lagged in an earlier transfer
		return false
	}
	if w.lane == nil && w.account == &relay.owes && !relay.quiet(relay.lastByte, c.now) { // a lane will soon be free for it
		return false
	}
	parked := func(r *Request) bool {
		return r.Source == relay && r.replied && !r.midObject() && slices.Contains(r.Wants, w)
	}
	return !slices.ContainsFunc(s.requests, parked)
}

// quiet reports whether a gap since a byte is too long for a connection to the relay that is merely in slow start.
func (s *Source) quiet(since, now time.Time) bool {
	return now.Sub(since) >= 2*(cmp.Or(s.nearest, usualRoundTrip)+slack)
}
