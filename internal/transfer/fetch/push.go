package fetch

import (
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// keepEarly is how long a pushed part waits to be wanted. It may have overtaken its version's announcement.
const keepEarly = 5 * time.Second

// pushedPart is one of an object's parts that a source sent unasked.
type pushedPart struct {
	object.Part
	of   int
	from string
	at   time.Time
}

// earlyParts are pushed parts that no job wants yet.
type earlyParts struct {
	parts  []pushedPart
	bytes  int
	expiry *time.Timer // nil while there are none
}

// ExpectPushes says whether the origin will send the caller's share of each version unasked.
func (p *Pool) ExpectPushes(expected bool) {
	p.note(func(time.Time) { p.scheduler.ExpectPushes(expected) })
}

// Pushed takes one of an object's parts that a source has sent unasked. It is handed over only if
// it is wanted now or soon, and is checked as any other is.
func (p *Pool) Pushed(from Source, part object.Part, of int) {
	p.received.Add(uint64(object.MaxHeaderSize + len(part.Data)))
	p.noteOf(from, func(source *schedule.Source, now time.Time) {
		source.Reset(now)
		p.scheduler.Pushed(source, len(part.Data), now)
	})
	p.offer(pushedPart{part, of, from.String(), time.Now()})
}

// offer gives a pushed part to the job that wants it, or else keeps it.
func (p *Pool) offer(part pushedPart) {
	var r *request
	p.note(func(time.Time) {
		source := p.scheduler.Source(part.from)
		if source == nil {
			return
		}
		unasked := p.scheduler.Unasked(source, part.ID, object.Span{From: part.Index, To: part.Index + 1, Of: part.of})
		if unasked == nil {
			p.keep(part)
			return
		}
		r = &request{Request: unasked, meter: meter{pool: p}, job: p.jobs[unasked.Job]}
		r.job.requests.Add(1)
	})
	if r != nil {
		defer r.job.requests.Done()
		_ = r.receivePart(r.Wants[0], part.Part) // the job's caller has the error
		r.flush()
	}
}

// keep holds a part for a moment, if there is room. The caller holds mu.
func (p *Pool) keep(part pushedPart) {
	e := &p.early
	if time.Since(part.at) > keepEarly || e.bytes+len(part.Data) > schedule.MaxPush || len(e.parts) >= 2*wire.MaxPushedObjects {
		return
	}
	e.parts = append(e.parts, part)
	e.bytes += len(part.Data)
	if e.expiry == nil {
		e.expiry = time.AfterFunc(keepEarly, func() { p.takeEarly() })
	}
}

func (p *Pool) takeEarly() (parts []pushedPart) {
	p.note(func(time.Time) {
		if p.early.expiry != nil {
			p.early.expiry.Stop()
		}
		parts = p.early.parts
		p.early = earlyParts{}
	})
	return parts
}
