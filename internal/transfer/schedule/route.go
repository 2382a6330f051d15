package schedule

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// retryStranded is how soon the relays are asked again for what none of them gave. The pause
// grows to an eighth of the time that the job has waited.
const retryStranded = 200 * time.Millisecond

// mostDeadAhead bounds the holders that a mirror stands in for at once. If more fail it, the fault may be its own.
const mostDeadAhead = 2

// Routes say who will have each object of a tree that is spreading. With the zero value
// the peers are asked in turn, and the origin only if they starve the receiver.
type Routes struct {
	// Relays names the peers to ask for an object, each when those before it have been passed
	// over. The other peers are spares, and come after them.
	Relays func(object.ID) []string
	// Feeders are peers that each get every object. Whichever has a free lane takes the next that is in line for any.
	Feeders []string
	// Holders are the peers that divide the objects, and then get the rest from each other.
	Holders []string
	// Standby are peers that become feeders too, for a transfer in which the relays are all slow.
	Standby []string
	// Partners are peers that each take a little of a long transfer, from the objects whose Relays name them.
	Partners []string
	// Hops is how many relays the objects pass before they reach the furthest feeder.
	Hops int
	// Rank grows as the mirror moves up among the relays.
	Rank int
	// Direct says that the origin comes before the spares.
	Direct bool
	// Share is the fraction of all objects that other mirrors expect this one to have first.
	Share float64
}

// routing is all that an object's route depends on, apart from its own history.
// When that changes, every object that has yet to be asked for is routed again.
type routing struct {
	revision                                                int // of the routes and sources
	backedOff, stalled, rationing                           sourceSet
	undersupplied, hedgesFail, cutOff, yielding, preempting bool
}

// SetRoutes replaces the routes. Requests under way run on, unless the mirror has moved up:
// their relays may then come to wait for it, and must judge them again.
func (s *Scheduler) SetRoutes(r Routes) {
	for _, request := range s.requests {
		request.outranks = request.outranks || (request.Wait > 0 && r.Rank > s.routes.Rank)
	}
	s.routes = r
	s.revision++
}

// routeAll puts in line, for a relay or for the origin, the objects that are in no line or the wrong one.
func (s *Scheduler) routeAll(c *choice) {
	next := routing{s.revision, c.backedOff, c.stalled & c.ordinary, c.rationing, s.supply.undersupplied(), s.hedgesFail(), s.supply.cutOff(), s.supply.yielding, s.preempting()}
	changed := next != s.routing
	s.routing = next
	for _, job := range s.jobs {
		if !job.spreading() {
			continue
		}
		if len(job.stranded) > 0 && !c.now.Before(job.retryAt) && c.hoping(job) {
			for _, want := range job.stranded {
				want.refused &^= c.ordinary
			}
			job.unrouted = append(job.unrouted, job.stranded...)
			job.stranded = nil
		}
		if changed {
			job.unrouteAll()
		}
		if s.preempted(job) {
			if changed { // what its cancelled requests owed would inflate the version's
				job.discharge()
			}
			continue
		}
		for _, want := range job.unrouted {
			s.enroll(want, c)
		}
		job.unrouted = nil
	}
}

// unrouteAll takes the job's objects out of their lines.
func (j *Job) unrouteAll() {
	j.unrouted = slices.DeleteFunc(slices.Clone(j.wants), func(w *Want) bool { return !w.open })
	for _, want := range j.unrouted {
		want.charge(nil)
	}
	j.open = nil
	j.stranded = nil
	clear(j.lines)
}

// discharge takes the job's objects off their sources' accounts.
func (j *Job) discharge() {
	for _, want := range j.wants {
		want.charge(nil)
	}
}

// enroll puts an object in the line that its route leads to.
func (s *Scheduler) enroll(w *Want, c *choice) {
	job := w.job
	if w.open = w.unasked() != 0; !w.open {
		return
	}
	relay, toOrigin := s.route(w, c)
	switch {
	case relay != nil:
		w.charge(&relay.owes)
		job.lines[relay] = inOrder(job.lines[relay], w)
	case toOrigin:
		w.charge(&s.originOwes)
		job.open = inOrder(job.open, w)
	default:
		w.charge(nil)
		if len(job.stranded) == 0 {
			job.retryAt = c.now.Add(max(retryStranded, c.now.Sub(job.added)/8))
		}
		job.stranded = append(job.stranded, w)
	}
}

// inOrder adds an object to a line at its place in the job, so that one which is asked for again goes first.
func inOrder(line []*Want, w *Want) []*Want {
	at := len(line)
	for at > 0 && line[at-1].index > w.index {
		at--
	}
	return slices.Insert(line, at, w)
}

// route returns the relay to ask for an object, or says to ask the origin, or neither.
func (s *Scheduler) route(w *Want, c *choice) (relay *Source, toOrigin bool) {
	planned := s.plannedFor(w)
	w.held = s.routes.Direct && (len(planned) == 0 || s.standsIn(w, planned, c) || s.hedgesFail())
	w.rescued = w.rescued && s.needsOrigin()
	origins := c.origins(w)
	working := origins&^c.backedOff != 0
	if w.rescued && working {
		return nil, true
	}
	if w.sending&c.ordinary != 0 && c.rationing != 0 && s.supply.undersupplied() {
		return nil, false // the whole fleet is slow, and another relay would be no quicker
	}

	willing := c.ordinary &^ (w.refused | w.sending | c.banned)
	prompt := willing &^ (c.stalled | c.backedOff)
	if relay := firstOf(planned, prompt); relay != nil {
		return relay, false
	}
	if s.routes.Direct && working {
		return nil, true
	}
	if relay := s.spareOf(w, prompt); relay != nil {
		return relay, false
	}
	if relay := firstOf(planned, willing); relay != nil {
		return relay, false
	}
	if relay := s.spareOf(w, willing); relay != nil {
		return relay, false
	}
	return nil, origins != 0 && (s.routes.Direct || w.rescued || c.ordinary&^c.banned == 0)
}

// standsIn reports whether the mirror is next in rank for an object, after holders that are dead, or one that
// has frozen or fallen far behind the others. It then has the same claim on the origin.
func (s *Scheduler) standsIn(w *Want, planned []*Source, c *choice) bool {
	if len(planned) <= mostDeadAhead && firstOf(planned, c.ordinary&^c.backedOff) == nil {
		return true
	}
	if len(planned) != 1 || firstOf(planned, c.ordinary&^(c.stalled|c.backedOff)) != nil {
		return false
	}
	first := planned[0]
	// In a fleet that is slow all over, full uplinks are silent too. A small group has nobody else to show that it isn't.
	telling := s.transfer.search.proved || s.routes.Share > 0.3
	return 2*w.job.missing <= len(w.job.wants) || (first != nil && first.frozen && telling)
}

// plannedFor returns the relays in an object's route, with nil for any that is unknown. Ranking them is dear,
// and every object is routed again whenever a relay is passed over, so the answer is kept.
func (s *Scheduler) plannedFor(w *Want) []*Source {
	if s.routes.Relays == nil {
		return nil
	}
	if w.plannedAt != s.revision {
		names := s.routes.Relays(w.ID)
		w.planned, w.plannedAt = make([]*Source, len(names)), s.revision
		for i, name := range names {
			w.planned[i] = s.known[name]
		}
	}
	return w.planned
}

// firstOf returns the first of some sources that is in a set, or nil.
func firstOf(sources []*Source, among sourceSet) *Source {
	for _, source := range sources {
		if source != nil && source.bit&among != 0 {
			return source
		}
	}
	return nil
}

// spareOf returns a source in a set, or nil. Objects are spread over them.
func (s *Scheduler) spareOf(w *Want, among sourceSet) *Source {
	for i := range s.sources {
		if source := s.sources[(i+int(w.ID[0]))%len(s.sources)]; source.bit&among != 0 {
			return source
		}
	}
	return nil
}

// charge moves the object's size to the account of whoever is now to bring it, if anyone.
func (w *Want) charge(account *int) {
	if w.account != nil {
		*w.account -= w.size
	}
	w.account = nil
	if account != nil && !w.done {
		w.account = account
		*account += w.size
	}
}
