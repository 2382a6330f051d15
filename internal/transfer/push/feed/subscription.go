package feed

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// burst is how much of its rate a subscription may send at once.
const burst = 10 * time.Millisecond

// A subscription is one receiver's lanes, and what they have yet to send. The hub's lock guards it.
type subscription struct {
	wire.Subscription
	lanes      int
	deliveries []*delivery // oldest first
	stopped    uint64      // a bundle that the receiver had enough of before it came here
	paced      time.Time   // when the rate allows the next byte
	// ready wakes the lane that has waited longest. That wakes the next, if it leaves any work.
	ready chan struct{}
}

func (s *subscription) wake() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *subscription) begin(b *Bundle, leading bool) {
	slots := s.Slots
	if leading {
		slots |= s.LeaderSlots
	}
	d := &delivery{Bundle: b, notes: 1, states: make([]state, b.Shreds.Count())}
	for i := range d.states {
		if b.Shreds.In(slots, i) && b.ID() != s.stopped {
			d.states[i] = wanted
		}
	}
	d.offerAll()
	s.deliveries = append(s.deliveries, d)
	s.wake()
}

func (s *subscription) end(id uint64) {
	s.deliveries = slices.DeleteFunc(s.deliveries, func(d *delivery) bool { return d.ID() == id })
}

func (s *subscription) deliveryOf(id uint64) *delivery {
	if i := slices.IndexFunc(s.deliveries, func(d *delivery) bool { return d.ID() == id }); i >= 0 {
		return s.deliveries[i]
	}
	return nil
}

// next returns the oldest delivery with something to send, or nil.
func (s *subscription) next() *delivery {
	if i := slices.IndexFunc(s.deliveries, func(d *delivery) bool { return d.notes > 0 || len(d.queue) > 0 }); i >= 0 {
		return s.deliveries[i]
	}
	return nil
}

// pace returns when some bytes may be sent.
func (s *subscription) pace(bytes int, now time.Time) time.Time {
	if s.Rate == 0 {
		return now
	}
	due := s.paced
	if earliest := now.Add(-burst); due.Before(earliest) {
		due = earliest
	}
	s.paced = due.Add(time.Duration(float64(bytes) / float64(s.Rate) * float64(time.Second)))
	return due
}

type state byte

const (
	unwanted state = iota // or sent
	wanted                // but the server lacks it
	queued
)

// A delivery is one bundle on its way to one receiver.
type delivery struct {
	*Bundle
	notes  int     // how many more lanes are to send its note, even with no shreds
	states []state // by shred
	queue  []uint16
	sent   int64 // shreds that have left
}

// offer queues a shred if it is wanted and the server has it, and reports whether it did.
func (d *delivery) offer(index int) bool {
	if d.states[index] != wanted || d.Shreds.Get(index) == nil {
		return false
	}
	d.states[index] = queued
	d.queue = append(d.queue, uint16(index))
	return true
}

func (d *delivery) offerAll() {
	for i := range d.states {
		d.offer(i)
	}
}

// stop sends no more shreds. The key still follows.
func (d *delivery) stop() {
	clear(d.states)
	d.queue = nil
}

// want adds shreds. One that has been sent goes again, since it may be stuck on a lane.
func (d *delivery) want(more []int) {
	for _, i := range more {
		if i < len(d.states) && d.states[i] == unwanted {
			d.states[i] = wanted
			d.offer(i)
		}
	}
}

// take removes the first shred from the queue.
func (d *delivery) take() []byte {
	index := int(d.queue[0])
	d.queue = d.queue[1:]
	d.states[index] = unwanted
	return d.Shreds.Get(index)
}
