// Package fetch gets objects from servers that it doesn't trust.
//
// A [Pool] hands over only objects that it asked for and has verified, each
// once. Package schedule decides whom it asks for what; this package makes the
// requests, puts parts together and checks the bytes. Mirrors, origin nodes and
// clients all fetch through it.
package fetch

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const defaultIdleTimeout = 20 * time.Second

// Source is one server. Its String names it, and must be unique in a pool.
type Source interface {
	// Objects calls each with one record per id, in any order, with the codec
	// [object.Missing] for those that it lacks. It may hold back for up to wait
	// an object that it is still receiving. A record's data is valid only during
	// the call. It returns soon after ctx ends.
	Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error
	// Parts calls each with the parts of one object, in order, or once with the
	// codec [object.Missing]. A part's data is the caller's to keep. It fails with
	// fail.ErrNotFound if the server doesn't give parts.
	Parts(ctx context.Context, id object.ID, span object.Span, each func(object.Part) error) error
	String() string
}

// PoolOptions configures a Pool. The zero value is ready to use.
type PoolOptions struct {
	// Logger is told of sources that fail. Nil discards.
	Logger *slog.Logger
	// IdleTimeout is how long a request may go without a byte; by default 20 s.
	IdleTimeout time.Duration
	// Limit is that of the sources' [Transport], if it has one.
	Limit units.Rate
	// Eager suits a pool that is used for seconds. See [schedule.Options].
	Eager bool
}

// Pool fetches objects from a set of sources. It is safe for concurrent use, and
// runs nothing while no call is under way.
type Pool struct {
	id       uint64 // lets the origin count the mirrors that are starved
	relays   atomic.Bool
	log      *slog.Logger
	received atomic.Uint64 // by all requests, verified or not
	arrivals arrivals

	mu        sync.Mutex
	scheduler *schedule.Scheduler
	sources   map[string]Source
	place     string // see [wire.Spread]
	jobs      map[*schedule.Job]*job
	requests  map[*schedule.Request]*request
	leftovers leftovers
	replies   replySizes
	timer     *time.Timer // nil while there is no job
}

// NewPool returns a pool with no sources.
func NewPool(o PoolOptions) *Pool {
	return &Pool{
		id:  rand.Uint64() | 1,
		log: cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		scheduler: schedule.New(schedule.Options{
			IdleTimeout: cmp.Or(o.IdleTimeout, defaultIdleTimeout),
			Limit:       o.Limit,
			Eager:       o.Eager,
			Random:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		}),
		jobs:     map[*schedule.Job]*job{},
		requests: map[*schedule.Request]*request{},
	}
}

// SetLimit replaces [PoolOptions.Limit].
func (p *Pool) SetLimit(limit units.Rate) { p.note(func(time.Time) { p.scheduler.SetLimit(limit) }) }

// note tells the scheduler something that calls for no new decision.
func (p *Pool) note(event func(now time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.arrivals.report(p.scheduler)
	event(time.Now())
}

// update tells the scheduler something, and acts on what it then decides.
func (p *Pool) update(event func(now time.Time)) {
	p.note(func(now time.Time) {
		event(now)
		p.step(now)
	})
}

// step carries out the scheduler's plan. The caller holds mu.
func (p *Pool) step(now time.Time) {
	for _, r := range p.requests {
		p.scheduler.Progress(r.Request, r.progress(), now)
	}
	plan := p.scheduler.Next(now)
	for _, r := range plan.Cancel {
		p.requests[r].cancel()
	}
	for _, r := range plan.Start {
		p.start(r)
	}
	for _, j := range plan.Failed {
		p.jobs[j].end()
	}

	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
	if !plan.Wake.IsZero() {
		p.timer = time.AfterFunc(plan.Wake.Sub(now), func() { p.note(p.step) })
	}
}

// Pause makes no more requests until resume is called. A caller that is about to
// cancel its fetches can let those under way finish, and so waste nothing: parts
// of objects are kept for the next fetch.
func (p *Pool) Pause() (resume func()) {
	p.note(func(time.Time) { p.scheduler.Pause(true) })
	return func() { p.update(func(time.Time) { p.scheduler.Pause(false) }) }
}

// Received counts the bytes that have arrived from all sources.
func (p *Pool) Received() uint64 { return p.received.Load() }

// Rate is the best at which bytes have lately arrived, or zero if none is known.
func (p *Pool) Rate() units.Rate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return units.Rate(p.scheduler.Rate())
}

// Window is how many bytes the pool would have in flight, if as many were wanted.
func (p *Pool) Window() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.scheduler.Window()
}

// RoundTrip estimates the time from a request to its first byte, for the first
// source that has answered one. It is zero until then.
func (p *Pool) RoundTrip() time.Duration {
	for _, s := range p.Stats() {
		if s.RoundTrip > 0 {
			return s.RoundTrip
		}
	}
	return 0
}
