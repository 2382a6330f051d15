package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const (
	// MaxBatch is the most objects in one job, and so in one request.
	MaxBatch = 1024
	// MaxSpreadBatch takes its place for a tree that is spreading, since each job is divided among many relays.
	MaxSpreadBatch = 4 * MaxBatch
	// jobsAtOnce bounds the jobs of one call.
	jobsAtOnce = 8
	// closingTime is how long a finished job lets a complete reply end by itself,
	// which keeps its connection open for the next.
	closingTime = 100 * time.Millisecond
)

type (
	// Item names an object, and gives its size if that is known.
	Item = schedule.Item
	// Batch is objects that are wanted together.
	Batch = schedule.Batch
	// Priority says whose objects go first.
	Priority = schedule.Priority
)

// Staging is the priority of a tree that spreads before it is a version.
const Staging = schedule.Staging

// Unsized returns items for objects whose sizes are unknown. Each is then
// fetched whole, over one connection.
func Unsized(ids ...object.ID) []Item {
	items := make([]Item, len(ids))
	for i, id := range ids {
		items[i].ID = id
	}
	return items
}

// Get fetches one object.
func (p *Pool) Get(ctx context.Context, id object.ID) (got object.Object, err error) {
	err = p.Fetch(ctx, []object.ID{id}, func(o object.Object) error {
		got = o
		return nil
	})
	return got, err
}

// Fetch is [Pool.FetchItems] for objects whose sizes are unknown.
func (p *Pool) Fetch(ctx context.Context, ids []object.ID, each func(object.Object) error) error {
	return p.FetchItems(ctx, Unsized(ids...), each)
}

// FetchItems is [Pool.Stream] for a caller that keeps the objects.
func (p *Pool) FetchItems(ctx context.Context, items []Item, each func(object.Object) error) error {
	return p.Stream(ctx, Batch{Items: items}, func(o object.Object) error {
		if o.Codec != object.Raw {
			o.Plain = bytes.Clone(o.Plain) // it too is in a borrowed buffer
		}
		return each(o.Clone())
	})
}

// Stream calls each once for every distinct object, in any order but never
// concurrently, and not after it has returned. An object is valid only during
// the call. An error from each ends the fetch. If some objects can't be had,
// Stream delivers the rest and returns an [*IncompleteError].
func (p *Pool) Stream(ctx context.Context, b Batch, each func(object.Object) error) error {
	inTurn := &serialReceiver{each: each}
	return p.Enqueue(ctx, b, func() {}, func() Receiver { return inTurn })
}

// A Receiver takes the objects of one reply, in that reply's order. Flush follows the last.
type Receiver interface {
	Put(object.Object) error
	Flush() error
}

// serialReceiver passes on the objects of many replies one at a time, until that fails.
type serialReceiver struct {
	mu   sync.Mutex
	each func(object.Object) error
	err  error
}

func (s *serialReceiver) Put(o object.Object) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = s.each(o)
	}
	return s.err
}

func (*serialReceiver) Flush() error { return nil }

// Enqueue is [Pool.Stream] with a receiver for each reply, and those run side by side. It calls queued
// as each job takes its place in line. Content that is wanted after that is asked for after it.
func (p *Pool) Enqueue(ctx context.Context, b Batch, queued func(), open func() Receiver) error {
	var mu sync.Mutex
	var incomplete *IncompleteError
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(jobsAtOnce)
	most := MaxBatch
	if b.Spreading() {
		most = MaxSpreadBatch
	}
	for items := range slices.Chunk(distinct(b.Items), most) {
		group.Go(func() error {
			part := b
			part.Items = items
			left, err := p.run(ctx, part, queued, open)
			if err != nil {
				return err
			}
			if left == nil {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			incomplete = incomplete.merge(left)
			return ctx.Err()
		})
	}
	switch err := group.Wait(); {
	case errors.Is(err, context.Canceled) && incomplete != nil:
		return &CancelledError{err, incomplete}
	case err != nil:
		return err
	}
	if incomplete == nil {
		return nil
	}
	return incomplete
}

func distinct(items []Item) []Item {
	seen := make(map[object.ID]bool, len(items))
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool {
		repeat := seen[item.ID]
		seen[item.ID] = true
		return repeat
	})
}

// job is one batch that is being fetched.
type job struct {
	*schedule.Job
	ctx      context.Context // of its requests
	open     func() Receiver
	end      func() // says that it is done, has failed, or that a receiver has
	requests sync.WaitGroup
	stopped  atomic.Pointer[error] // the first from a receiver
	hasParts atomic.Bool           // assemblies may have some

	// These are under arrivals.mu.
	arrived      []bool // by the object's index
	arrivedCount int
	closed       bool

	// These are under Pool.mu.
	assemblies map[*schedule.Want]assembly
	troubles   map[string]*sourceFaults // by source
}

// run fetches a batch of distinct objects, and returns what it didn't get, if anything, or a receiver's error.
func (p *Pool) run(ctx context.Context, b Batch, queued func(), open func() Receiver) (*IncompleteError, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting, end := context.WithCancel(ctx)
	defer end()
	j := &job{
		ctx:        ctx,
		open:       open,
		arrived:    make([]bool, len(b.Items)),
		end:        end,
		assemblies: map[*schedule.Want]assembly{},
		troubles:   map[string]*sourceFaults{},
	}
	p.update(func(now time.Time) {
		j.Job = p.scheduler.Add(b, now)
		p.jobs[j.Job] = j
		p.leftovers.resume(j)
	})
	queued()
	<-waiting.Done()
	p.arrivals.close(j)

	var left *IncompleteError
	p.update(func(now time.Time) {
		left = j.shortfall()
		p.leftovers.keep(j)
		p.scheduler.Remove(j.Job, now)
		delete(p.jobs, j.Job)
		for _, r := range p.requests {
			if r.job == j && !r.Complete() {
				r.cancel()
			}
		}
	})
	defer time.AfterFunc(closingTime, cancel).Stop()
	j.requests.Wait()
	if err := j.stopped.Load(); err != nil {
		return nil, *err
	}
	return left, nil
}

func (j *job) stop(err error) {
	j.stopped.CompareAndSwap(nil, &err)
	j.end()
}

func (j *job) sourceFaults(source string) *sourceFaults {
	j.troubles[source] = cmp.Or(j.troubles[source], &sourceFaults{refused: map[object.ID]error{}})
	return j.troubles[source]
}
