package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// assembly is the parts of one object that have arrived, by their index.
//
// Only the whole can be checked. If it is wrong, the object is fetched again
// from one source, and the parts are kept to be compared with that copy.
type assembly []receivedPart

type receivedPart struct {
	object.Part
	from *schedule.Source
}

// receivePart takes one part, and with the last of them the object.
func (r *request) receivePart(want *schedule.Want, part object.Part) error {
	if part.Codec == object.Missing {
		r.refuse(want, errLacks)
		return nil
	}
	parts := r.collect(want, part)
	if parts == nil {
		return nil
	}
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	o, release, err := verify(parts.join(buffer[:0]))
	defer release()
	if err != nil {
		r.pool.note(func(time.Time) { r.pool.scheduler.Mismatched(want) })
		return nil // it is not yet known whose fault this is
	}
	return r.deliver(want, o)
}

// collect keeps a part, and returns them all if it was the last.
func (r *request) collect(want *schedule.Want, part object.Part) assembly {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.job.hasParts.Store(true)
	r.pool.arrivals.report(r.pool.scheduler)
	fresh, complete := r.pool.scheduler.GotPart(r.Request, part.Index)
	if !fresh {
		return nil
	}
	parts := r.job.assemblies[want]
	if parts == nil {
		parts = make(assembly, want.Parts)
		r.job.assemblies[want] = parts
	}
	parts[part.Index] = receivedPart{Part: part, from: r.Source}
	if !complete {
		return nil
	}
	return parts
}

// join puts the parts end to end in buf.
func (a assembly) join(buf []byte) object.Record {
	record := a[0].Record
	record.Data = buf
	for _, part := range a {
		record.Data = append(record.Data, part.Data...)
	}
	return record
}

// settle compares the parts with the right object. A raw part that differs is a
// lie. A compressed one may come from another compressor; whole objects will show.
func (a assembly) settle(right object.Object, now time.Time) {
	for _, part := range a {
		if part.from == nil {
			continue
		}
		span := object.Span{From: part.Index, To: part.Index + 1, Of: len(a)}
		switch {
		case part.Size != right.Size:
			part.from.Lied(now)
		case part.Codec == right.Codec && bytes.Equal(part.Data, span.Cut(right.Data)):
			part.from.Verified += uint64(len(part.Data))
		case part.Codec == object.Raw && !bytes.Equal(part.Data, span.Cut(right.Plain)):
			part.from.Lied(now)
		default:
			part.from.AvoidParts(now)
		}
	}
}

// maxLeftovers bounds the unfinished objects that are kept, at up to 512 KiB each.
// Only a slow link needs them, and it has few under way.
const maxLeftovers = 8

// leftovers are the parts of objects whose jobs were cancelled, oldest first.
type leftovers []leftover

type leftover struct {
	id    object.ID
	parts assembly
}

// keep takes the unfinished objects of a job that is ending.
func (l *leftovers) keep(j *job) {
	for want, parts := range j.assemblies {
		incomplete := slices.ContainsFunc(parts, func(p receivedPart) bool { return p.from == nil })
		if want.Partial() && incomplete {
			*l = append(*l, leftover{id: want.ID, parts: parts})
		}
	}
	*l = slices.Delete(*l, 0, max(0, len(*l)-maxLeftovers))
}

// resume gives a new job the parts that it wants.
func (l *leftovers) resume(j *job) {
	*l = slices.DeleteFunc(*l, func(old leftover) bool {
		i := slices.IndexFunc(j.Wants(), func(w *schedule.Want) bool { return w.ID == old.id && w.Parts == len(old.parts) })
		if i < 0 || j.assemblies[j.Wants()[i]] != nil {
			return false
		}
		want := j.Wants()[i]
		j.assemblies[want] = old.parts
		j.hasParts.Store(true)
		for _, part := range old.parts {
			if part.from != nil {
				want.Has(part.Index)
			}
		}
		return true
	})
}
