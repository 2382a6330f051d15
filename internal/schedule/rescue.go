package schedule

import "slices"

// rescue gives the origin some of what the relays owe, while they starve the receiver. That may be
// the fault of its own link, or the origin may refuse. So it begins with a little, and takes more
// only as the origin delivers. It reports whether it found anything.
func (s *Scheduler) rescue(c *choice) bool {
	if !s.supply.rescuing || (c.rationing != 0 && c.lastResorts&^c.rationing == 0 && !s.supply.deserted()) {
		return false
	}
	before := s.originOwes
	most := min(s.supply.rescued, 2*s.window.size()) + coldRequest
	// Relays that deliver again keep their work, or a near origin would take it before the hunger had passed.
	recovered := s.supply.food >= mostFood/2
	// take moves objects from the end of a line, where the relays will come last.
	take := func(line []*Want) []*Want {
		for i := len(line) - 1; i >= 0 && s.originOwes < most; i-- {
			if want := line[i]; c.origins(want) != 0 {
				want.rescued = true
				want.charge(&s.originOwes)
				want.job.open = append(want.job.open, want)
				line = slices.Delete(line, i, i+1)
			}
		}
		return line
	}
	for _, job := range s.jobs {
		if !job.spreading() || s.overtaken(job) {
			continue
		}
		job.stranded = take(job.stranded)
		if recovered {
			continue
		}
		for _, relay := range s.sources {
			if job.lines[relay] = take(job.lines[relay]); len(job.lines[relay]) == 0 {
				delete(job.lines, relay)
			}
		}
	}
	for _, r := range s.requests {
		if r.state != inLane || r.cancelled || recovered {
			continue
		}
		s.cede(r, most, c)
		// With no origin to give the objects, a relay that has been waiting for them won't get them either.
		lost := func(w *Want) bool { return !w.done && c.origins(w) == 0 }
		r.givenUp = c.now.Sub(r.lastByte) > mostGrace && !c.hoping(r.Job) && slices.ContainsFunc(r.Wants, lost)
	}
	return s.originOwes > before
}

// cede has the last objects of a lane's request asked for elsewhere, until the origin owes that
// much. The request runs on, and is cancelled once all that it has yet to bring has come.
func (s *Scheduler) cede(r *Request, most int, c *choice) {
	for r.ceded < len(r.Wants) {
		want := r.Wants[len(r.Wants)-1-r.ceded]
		if !want.done && (s.originOwes >= most || c.origins(want) == 0) {
			return
		}
		r.ceded++
		if !want.done {
			want.asked = 0
			want.sending |= r.Source.bit
			want.rescued = true
			s.enroll(want, c)
		}
	}
}
