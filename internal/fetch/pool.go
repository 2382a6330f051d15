// Package fetch gets objects from servers that it doesn't trust.
//
// A [Pool] hands over only objects that it asked for and has verified, each
// once. It asks its sources in order, and takes from the next whatever one
// lacks, spoils or is too slow to send. A request is cancelled when it stops
// moving, never for running long. A source that lies, fails or loses a race is
// benched: for a while it is asked only after the others. A last resort is kept
// out of a transfer for as long as relays feed it, however they are paced.
package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
)

const (
	// MaxBatch is the most objects that one request asks for.
	MaxBatch = 1024
	// batchesInFlight bounds the requests of one call to Fetch.
	batchesInFlight = 4

	defaultIdleTimeout = 20 * time.Second
)

// Source is one server. Its String names it, and must be unique in a pool.
type Source interface {
	// Objects calls each with one record per id, in any order, with the codec
	// [object.Missing] for those that it lacks. It may hold back for up to wait
	// an object that it is still receiving. A record's data is valid only during
	// the call. It returns soon after ctx ends.
	Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error
	String() string
}

// PoolOptions configures a Pool. The zero value is ready to use.
type PoolOptions struct {
	// Logger is told of benched sources. Nil discards.
	Logger *slog.Logger
	// IdleTimeout is how long a request may go without a byte; by default 20 s.
	IdleTimeout time.Duration
}

// Pool fetches objects from a list of sources. It is safe for concurrent use.
type Pool struct {
	log         *slog.Logger
	idleTimeout time.Duration
	moved       atomic.Uint64 // bytes received by all requests, verified or not
	relayed     atomic.Int64  // those from ordinary sources, less their refusals

	mu      sync.Mutex
	members []*member
	link    link
	stream  stream
	supply  supply
}

// NewPool returns a pool with no sources.
func NewPool(o PoolOptions) *Pool {
	return &Pool{
		log:         cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		idleTimeout: cmp.Or(o.IdleTimeout, defaultIdleTimeout),
	}
}

// SetSources replaces the sources, best first. Those in lastResort are asked
// only for what the others can't give. A source that stays keeps its record,
// and requests under way run on.
func (p *Pool) SetSources(ordered []Source, lastResort ...Source) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := make(map[string]*standing, len(p.members))
	for _, m := range p.members {
		known[m.String()] = m.standing
	}
	var members []*member
	for i, source := range slices.Concat(ordered, lastResort) {
		name := source.String()
		if !slices.ContainsFunc(members, func(m *member) bool { return m.String() == name }) {
			if known[name] == nil && i < len(ordered) {
				p.supply.drought = time.Time{} // a newcomer gets the full time
			}
			origin := slices.ContainsFunc(lastResort, func(s Source) bool { return s.String() == name })
			members = append(members, &member{source, i >= len(ordered), origin, cmp.Or(known[name], new(standing))})
		}
	}
	p.members = members
	if !slices.ContainsFunc(members, func(m *member) bool { return m.standing == p.supply.feeder && !m.lastResort }) {
		p.supply.feeder = nil
	}
}

// Sources returns the sources in the order in which they would be asked now.
func (p *Pool) Sources() []Source {
	var sources []Source
	for _, m := range p.ranked() {
		sources = append(sources, m.Source)
	}
	return sources
}

// Received counts the bytes that have arrived from all sources.
func (p *Pool) Received() uint64 { return p.moved.Load() }

// Get fetches one object.
func (p *Pool) Get(ctx context.Context, id object.ID) (got object.Object, err error) {
	err = p.Fetch(ctx, []object.ID{id}, func(o object.Object) error {
		got = o
		return nil
	})
	return got, err
}

// Fetch calls each once for every distinct id, in any order but never
// concurrently, and not after it has returned. An error from each ends the
// fetch. If some objects can't be had, Fetch delivers the rest and returns an
// [*IncompleteError].
func (p *Pool) Fetch(ctx context.Context, ids []object.ID, each func(object.Object) error) error {
	return p.FetchArriving(ctx, ids, 0, func(o object.Object) error {
		if o.Codec != object.Raw {
			o.Plain = bytes.Clone(o.Plain) // it too is in a borrowed buffer
		}
		return each(o.Clone())
	})
}

// FetchArriving is Fetch for objects that the sources may still be receiving:
// it lets them wait that long for one. It is meant for filling a store, so an
// object is valid only during the call to each.
func (p *Pool) FetchArriving(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Object) error) error {
	var mu sync.Mutex
	var stopped error
	var incomplete *IncompleteError
	deliver := func(o object.Object) error {
		mu.Lock()
		defer mu.Unlock()
		if stopped == nil {
			stopped = each(o)
		}
		return stopped
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	for batch := range slices.Chunk(distinct(ids), MaxBatch) {
		group.Go(func() error {
			left, err := newJob(p, batch, wait, deliver).run(ctx)
			mu.Lock()
			defer mu.Unlock()
			incomplete = incomplete.merge(left)
			return err
		})
	}
	if err := group.Wait(); err != nil || incomplete == nil {
		return err
	}
	return incomplete
}

func distinct(ids []object.ID) []object.ID {
	seen := make(map[object.ID]bool, len(ids))
	return slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool {
		repeat := seen[id]
		seen[id] = true
		return repeat
	})
}

// IncompleteError lists the objects that no source gave. It is
// fail.ErrCorrupt if a source sent a wrong copy of one, and otherwise
// fail.ErrUnavailable.
type IncompleteError struct {
	IDs []object.ID
	// Refusals is how many sources, at the least, answered for each of them that
	// they have no sound copy. The other sources didn't answer.
	Refusals int

	kind    error
	reasons string // what each source did
}

func (e *IncompleteError) Error() string {
	what := "object " + e.IDs[0].String()
	if len(e.IDs) > 1 {
		what = fmt.Sprintf("%d objects", len(e.IDs))
	}
	return fmt.Sprintf("no server could give %s: %s", what, e.reasons)
}

func (e *IncompleteError) Unwrap() error { return e.kind }

// merge joins two errors, either of which may be nil.
func (e *IncompleteError) merge(other *IncompleteError) *IncompleteError {
	if e == nil || other == nil {
		return cmp.Or(e, other)
	}
	if errors.Is(other, fail.ErrCorrupt) {
		e, other = other, e
	}
	e.IDs = append(e.IDs, other.IDs...)
	e.Refusals = min(e.Refusals, other.Refusals)
	return e
}
