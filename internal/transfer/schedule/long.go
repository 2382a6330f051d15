package schedule

import (
	"slices"
	"time"
)

// A routine change is bound by round trips, and a long transfer by the region's uplinks. So a
// long one draws on relays that would only delay a short one. See journal/uplinks.md.
const (
	// A transfer is long while longBytes are wanted: two seconds of a fast link.
	longBytes = 24 << 20
	// A relay's lanes bring objects out of order, so each level trails the one above by all that those have
	// asked for. At longRequest each, that is about longTrail on a long path.
	longRequest = 768 << 10
	longTrail   = 800 * time.Millisecond

	// A partner gets a partnerShare'th of the lanes that would fill the link.
	partnerShare   = 6
	partnerRequest = 512 << 10
	// One that is further behind than parkAtPartnerFor says that it lacks the objects, and is left alone for as long.
	parkAtPartnerFor = 2 * time.Second
)

// long reports whether much is left of a transfer, in a fleet that isn't starved.
func (s *Scheduler) long() bool {
	return s.transfer.search.proved && !s.supply.undersupplied() && s.left() >= longBytes
}

// feeders names the relays that may be asked for any object. In a long transfer the holders
// may, so that the weakest doesn't set the pace. They can't wait for each other in that way.
func (s *Scheduler) feeders() []string {
	if len(s.routes.Holders) > 0 && !s.routes.Direct && s.transfer.wasLong && !s.supply.undersupplied() {
		return s.routes.Holders
	}
	return s.routes.Feeders
}

// mostInRequest bounds a lane's request, in proportion to the transfer's pace.
func (s *Scheduler) mostInRequest() int {
	return min(int(longRequest*max(s.transfer.recent.rate()/fastLink, 1)), maxRequest)
}

// askPartners gives the partners' free lanes the earliest objects that they may be asked for.
func (s *Scheduler) askPartners(l *lanes) (started []*Request) {
	if len(s.routes.Partners) == 0 || !s.long() {
		return nil
	}
	for _, name := range s.routes.Partners {
		partner := s.known[name]
		if partner == nil || partner.bit&(l.stalled|l.backedOff) != 0 || l.now.Before(partner.noPartnerUntil) {
			continue
		}
		_, all := l.count(partner)
		for partner.lanes < ceilDiv(all, partnerShare) && l.accepting&partner.bit != 0 {
			r := s.newPartnerRequest(partner)
			if r == nil {
				break
			}
			partner.partnering += r.bytes
			s.start(r, l.now)
			l.noteLoad(partner)
			started = append(started, r)
		}
	}
	return started
}

// newPartnerRequest takes out of line some objects whose routes name a partner. It returns nil if there are none.
func (s *Scheduler) newPartnerRequest(partner *Source) *Request {
	for _, job := range s.jobs {
		if len(job.lines) == 0 || job.leads {
			continue
		}
		r := &Request{Source: partner, Job: job, Wait: parkAtPartnerFor, Piece: partnerRequest / 2, state: inLane, toPartner: true}
		for _, want := range job.wants {
			if r.bytes >= partnerRequest {
				break
			}
			if !want.open || (want.refused|want.sending)&partner.bit != 0 || !slices.Contains(s.plannedFor(want), partner) {
				continue
			}
			for from, line := range job.lines {
				if place := slices.Index(line, want); place >= 0 {
					r.take(from, place)
				}
			}
		}
		if len(r.Wants) > 0 {
			return r
		}
	}
	return nil
}

// outstays reports whether a request to a partner would hold up the end of the transfer.
func (s *Scheduler) outstays(r *Request, now time.Time) bool {
	return r.toPartner && now.Sub(r.created) > parkAtPartnerFor && !s.long()
}

// endPartnering follows a request to a partner.
func (r *Request) endPartnering(now time.Time) {
	r.Source.partnering -= r.bytes
	if r.brought < r.bytes && !r.cancelled {
		r.Source.noPartnerUntil = now.Add(parkAtPartnerFor)
	}
}
