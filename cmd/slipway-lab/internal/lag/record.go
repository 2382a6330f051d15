// Package lag measures publish-to-installable lag: from the moment that a
// publish is due until a mirror gives right bytes of it, or of a later one.
//
// The schedule never waits for the system, so time that a publish spends queued
// behind another counts against it. Never served counts as infinite.
package lag

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
)

// Publish is one entry of a schedule.
type Publish struct {
	Number int // counts from 0, warm-up included
	standin.Change
	Due time.Time
	// Version is what the system called it. It is set once the origin has reached it.
	Version uint64
}

// Progress notes when one server came to offer each publish.
type Progress struct {
	mu      sync.Mutex
	times   []time.Time   // by publish
	changed chan struct{} // closed when times grows; nil until someone looks
}

// Reach notes that the server has offered the first count publishes, or a later
// one in their place, since the given time.
func (p *Progress) Reach(count int, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.times) < count {
		p.times = append(p.times, at)
	}
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// Count returns how many publishes the server has reached.
func (p *Progress) Count() int {
	times, _ := p.snapshot()
	return len(times)
}

// Await reports whether the server reached count publishes before ctx ended.
func (p *Progress) Await(ctx context.Context, count int) bool {
	for ctx.Err() == nil {
		times, changed := p.snapshot()
		if len(times) >= count {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func (p *Progress) snapshot() ([]time.Time, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.times, p.changed
}

// Record is what happened in one run.
type Record struct {
	Schedule  Schedule
	Mirrors   []roster.Mirror
	Publishes []Publish
	Origin    *Progress   // acknowledgements
	Served    []*Progress // by mirror

	mu      sync.Mutex
	outages map[int][]outage // by mirror
	struck  map[int]bool     // by publish
	wrong   []string
	// switches has each mirror's events that wait for a storm to be over. It is nil until one begins.
	switches  [][]watch.Event
	stormOver bool
}

type outage struct{ from, to time.Time }

// NewRecord plans a run that starts from the given tree.
func NewRecord(s Schedule, state standin.State, mirrors []roster.Mirror) *Record {
	r := &Record{Schedule: s, Mirrors: mirrors, Publishes: s.Plan(state), Origin: new(Progress),
		outages: map[int][]outage{}, struck: map[int]bool{}}
	for range mirrors {
		r.Served = append(r.Served, new(Progress))
	}
	return r
}

// AcknowledgedAfter waits for a publish's acknowledgement, and returns how long after it was due that came. It is 0 if ctx ends first.
func (r *Record) AcknowledgedAfter(ctx context.Context, publish int) time.Duration {
	if !r.Origin.Await(ctx, publish+1) {
		return 0
	}
	times, _ := r.Origin.snapshot()
	return times[publish].Sub(r.Publishes[publish].Due)
}

// Strike notes that during a publish the lab killed these mirrors, until the
// given time. A dead mirror's own lag is reported apart from the others'.
func (r *Record) Strike(publish int, mirrors []int, until time.Time) {
	for _, m := range mirrors {
		r.Outage(m, time.Now(), until)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.struck[publish] = true
}

// Outage notes when a mirror was dead or frozen.
func (r *Record) Outage(mirror int, from, to time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outages[mirror] = append(r.outages[mirror], outage{from, to})
}

// Wrong notes an answer that no server may ever give.
func (r *Record) Wrong(what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wrong = append(r.wrong, what)
}
