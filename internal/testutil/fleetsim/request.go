package fleetsim

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// headerSize is that of a reply and of its first record.
const headerSize = 200

// request carries out one [schedule.Request] on a connection of its own.
type request struct {
	*schedule.Request
	mirror      *mirror
	connection  *connection
	progress    schedule.Progress
	pieces      []piece // yet to arrive
	read        int
	length      int              // of the reply so far
	absent      []*schedule.Want // those that the source has yet to answer for
	parkedUntil time.Duration
	ending      bool
}

// piece is a part, a whole object, or word that one is missing.
type piece struct {
	want    *schedule.Want
	part    int
	missing bool
	size    int
	end     int // its place in the reply
}

func (m *mirror) start(planned *schedule.Request) {
	source := m.byURL[planned.Source.Name]
	r := &request{Request: planned, mirror: m}
	m.running = append(m.running, r)
	m.requests++
	var handshake time.Duration
	if idle := m.idle[source]; len(idle) > 0 {
		r.connection = idle[len(idle)-1]
		m.idle[source] = idle[:len(idle)-1]
	} else {
		r.connection = m.connect(source, &m.host)
		handshake = m.delay(&m.host, source) + m.delay(source, &m.host)
	}
	m.after(handshake, func() {
		r.progress.Sent = m.now()
		m.after(m.delay(&m.host, source), func() { r.answer(source) })
	})
}

// answer is the source's side.
func (r *request) answer(source *host) {
	m := r.mirror
	if source.fault == Dead {
		m.after(m.delay(source, &m.host), func() { r.end(schedule.Failed) })
		return
	}
	if source.Region == atOrigin && !source.gone() && !r.admitted(source) {
		source.sent += headerSize
		m.after(m.delay(source, &m.host), func() { r.end(schedule.Rationed) })
		return
	}
	// The reply's first packet is ahead of the rest of its burst.
	m.after(m.delay(source, &m.host), func() {
		if !r.ending && !source.gone() {
			m.scheduler.Replied(r.Request, m.now().Sub(r.progress.Sent), m.now())
		}
	})
	r.absent = slices.Clone(r.Wants)
	r.parkedUntil = m.elapsed + r.Wait
	r.sendReady(source, headerSize)
	if len(r.absent) > 0 {
		source.parked = append(source.parked, r)
		r.expire(source)
	}
}

// expire answers for what hasn't come when the wait is over.
func (r *request) expire(source *host) {
	r.mirror.after(r.parkedUntil-r.mirror.elapsed, func() {
		if r.sendReady(source, 0); len(r.absent) > 0 {
			r.expire(source)
		}
	})
}

// sendReady sends so many bytes of a header, and the answers for all the objects that the source won't wait for.
func (r *request) sendReady(source *host, header int) {
	m := r.mirror
	before := r.length
	r.length += header
	add := func(p piece) {
		r.length += p.size
		p.end = r.length
		r.pieces = append(r.pieces, p)
	}
	coming := r.Job.Priority == schedule.Staging || source.whole < r.Job.Version
	parks := m.elapsed < r.parkedUntil && coming && source.fault != Withholding
	r.absent = slices.DeleteFunc(r.absent, func(want *schedule.Want) bool {
		i := indexOf(want.ID)
		size := m.objects[i].Size
		held := source.held[i] || source.fault == Trickling
		switch {
		case !held && parks && source.place.Above(m.place, want.ID):
			return false
		case !held || source.fault == Withholding:
			add(piece{want: want, missing: true, size: len(want.ID)})
		case r.To == 0:
			add(piece{want: want, size: size})
		default:
			for part := r.From; part < r.To; part++ {
				start, end := object.PartBounds(size, part, want.Parts)
				add(piece{want: want, part: part, size: end - start})
			}
		}
		return true
	})
	if r.length > before {
		r.parkedUntil = m.elapsed + r.Wait
		r.connection.write(r.length-before, r.arrived)
	}
}

// admitted asks an origin node's ration.
func (r *request) admitted(node *host) bool {
	claim := fleet.Claim{Mirror: r.mirror.number, Share: r.InShare, Leaf: !r.mirror.Relay, Alone: !r.Refusable, Unfed: r.Unfed, Pushed: r.Pushed}
	if !r.HasPeers {
		claim = fleet.Claim{Alone: true}
	}
	var ids []object.ID
	for _, want := range r.Wants {
		ids = append(ids, want.ID)
	}
	part := 1.0
	if r.To > 0 {
		part = float64(r.To-r.From) / float64(r.Wants[0].Parts)
	}
	return node.ration.Admit(claim, ids, part, originNodes, r.mirror.now())
}

func (r *request) arrived(bytes int) {
	if r.mirror.gone() {
		return
	}
	r.read += bytes
	r.progress.Bytes = max(r.read-headerSize, 0)
	r.progress.LastByte = r.mirror.now()
	for len(r.pieces) > 0 && r.pieces[0].end <= r.read && !r.ending {
		r.take(r.pieces[0])
		r.pieces = r.pieces[1:]
	}
	if len(r.pieces)+len(r.absent) == 0 {
		r.end(schedule.Answered)
	}
}

func (r *request) take(p piece) {
	m := r.mirror
	if p.missing {
		m.scheduler.Refused(r.Request, p.want)
		return
	}
	if r.Job.Priority != schedule.Staging {
		m.verified[r.Source.Name] += uint64(p.size)
	}
	if r.To > 0 {
		if _, complete := m.scheduler.GotPart(r.Request, p.part); !complete {
			return
		}
	}
	if !m.scheduler.Got(r.Request, p.want) {
		return
	}
	m.store(p.want)
	if r.Job.Done() {
		m.remove(r.Job)
		m.walks[r.Job.Priority].jobs--
		m.walks[r.Job.Priority].done++
		m.advance()
	}
}

// cancel closes the connection, as HTTP/1.1 must.
func (r *request) cancel() { r.end(schedule.Cancelled) }

func (r *request) end(outcome schedule.Outcome) {
	if r.ending {
		return
	}
	r.ending = true
	m := r.mirror
	source := r.connection.from
	if outcome == schedule.Answered || outcome == schedule.Rationed {
		m.idle[source] = append(m.idle[source], r.connection)
	} else {
		r.connection.closed = true
	}
	m.after(0, func() {
		m.running = slices.DeleteFunc(m.running, func(other *request) bool { return other == r })
		m.scheduler.Progress(r.Request, r.progress, m.now())
		m.scheduler.End(r.Request, outcome, m.now())
		m.step()
	})
}
