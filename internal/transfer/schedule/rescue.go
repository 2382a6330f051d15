package schedule

import "slices"

// needsOrigin reports whether the origin may be asked for anything that the relays owe.
func (s *Scheduler) needsOrigin() bool { return s.supply.undersupplied() || s.hedgesFail() }

// rescue gives the origin some of what the relays owe, while they starve the receiver. That may be
// the fault of its own link, or the origin may refuse. So it begins with a little, and takes more
// only as the origin delivers. It reports whether it found anything.
func (s *Scheduler) rescue(c *choice) bool {
	if !s.needsOrigin() || (c.rationing != 0 && c.lastResorts&^c.rationing == 0 && !s.supply.cutOff()) {
		return false
	}
	before := s.originOwes
	most := min(s.supply.rescued, 2*s.window.size()) + coldRequest
	// Relays that deliver again keep their work, or a near origin would take it before the deficit had passed.
	recovered := s.supply.credit >= maxCredit/2
	if s.hedgesFail() {
		most, recovered = s.window.size(), false
	}
	// So does one that has only just been asked.
	keepsWork := func(relay *Source) bool {
		return recovered || (relay.lanes > 0 && relay.effort.worked < leastGrace && !relay.effort.passedOver)
	}
	// take moves objects from the end of a line, where the relays will come last.
	take := func(line []*Want) []*Want {
		for i := len(line) - 1; i >= 0 && s.originOwes < most; i-- {
			if want := line[i]; s.mayRescue(want, c) {
				want.rescued = true
				want.charge(&s.originOwes)
				want.job.open = append(want.job.open, want)
				line = slices.Delete(line, i, i+1)
			}
		}
		return line
	}
	for _, job := range s.jobs {
		if !job.spreading() || s.preempted(job) {
			continue
		}
		job.stranded = take(job.stranded)
		for _, relay := range s.sources {
			if keepsWork(relay) {
				continue
			}
			if job.lines[relay] = take(job.lines[relay]); len(job.lines[relay]) == 0 {
				delete(job.lines, relay)
			}
		}
	}
	for _, r := range s.requests {
		if r.state != inLane || r.cancelled || keepsWork(r.Source) {
			continue
		}
		for _, want := range slices.Backward(r.Wants) {
			if r.owes(want) && s.originOwes < most && s.mayRescue(want, c) {
				r.cede(want, c.now)
				want.rescued = true
				s.enroll(want, c)
			}
		}
		// With no origin to give the objects, a relay that has been waiting for them won't get them either.
		lost := func(w *Want) bool { return !w.done && c.origins(w) == 0 }
		r.givenUp = c.now.Sub(r.lastByte) > mostGrace && !c.hoping(r.Job) && slices.ContainsFunc(r.Wants, lost)
	}
	return s.originOwes > before
}

func (s *Scheduler) mayRescue(w *Want, c *choice) bool {
	return (s.supply.rescuing || s.hedgesFail() || s.supply.covers(w.place)) && c.origins(w) != 0
}
