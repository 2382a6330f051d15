package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/object"
)

// A simulated fleet copies its objects as package transfer does, and relays them
// as package serve does. Each counts for more bytes than it has, to save hashing.
const (
	weight      = 256 << 10
	batchLength = 16
	arrivalWait = 3 * time.Second
	topRelays   = 4
	// surveyedAfter is a mirror's settling time.
	surveyedAfter = 2 * time.Second
)

var errDead = errors.New("connection refused")

// relay is the origin or a mirror.
type relay struct {
	name      string
	pool      *Pool
	up, down  *pipe
	roundTrip time.Duration
	lanes     int
	delay     time.Duration // before it starts to fetch
	sent      atomic.Int64
	took      time.Duration

	mu      sync.Mutex
	held    map[object.ID]object.Record
	fault   fault
	changed chan struct{} // closed and replaced when held or fault does
}

type fault int

const (
	sound fault = iota
	dead
	stalled
	trickling
	withholding // says for ever that nothing has arrived yet
)

func (r *relay) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *relay) fail(f fault) { r.update(func() { r.fault = f }) }

// next waits until the relay has one of ids, and returns its index, or -1 after wait.
func (r *relay) next(ctx context.Context, ids []object.ID, wait time.Duration) (int, fault, error) {
	for idle := time.After(wait); ; {
		r.mu.Lock()
		i := slices.IndexFunc(ids, func(id object.ID) bool { return r.held[id].Data != nil })
		fault, changed := r.fault, r.changed
		r.mu.Unlock()
		expired := idle
		switch {
		case fault == dead:
			return 0, fault, errDead
		case fault == stalled:
			expired = nil
		case i >= 0 && fault != withholding:
			return i, fault, nil
		}
		select {
		case <-changed:
		case <-expired:
			return -1, fault, nil
		case <-ctx.Done():
			return 0, fault, ctx.Err()
		}
	}
}

// route is a relay as one mirror's source.
type route struct {
	from, to *relay
	records  map[object.ID]object.Record
}

func (r route) String() string { return r.from.name }

func (r route) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	m := ctx.Value(meterKey{}).(*meter)
	m.byByte.Store(true)
	roundTrip := r.from.roundTrip + r.to.roundTrip
	if err := sleep(ctx, roundTrip); err != nil {
		return err
	}
	m.pool.withLink(func(l *link) { l.sawRoundTrip(roundTrip) })
	for ids = slices.Clone(ids); len(ids) > 0; {
		i, fault, err := r.from.next(ctx, ids, wait)
		if err != nil {
			return err
		}
		if i < 0 {
			break
		}
		for left := weight; left > 0; {
			n, pause := left, time.Duration(0)
			if fault == trickling {
				n, pause = 1<<10, 100*time.Millisecond
			}
			r.from.sent.Add(int64(n))
			if err := sleep(ctx, max(pause, r.from.up.book(n), r.to.down.book(n))); err != nil {
				return err
			}
			m.add(n)
			left -= n
		}
		if err := each(r.records[ids[i]]); err != nil {
			return err
		}
		ids = slices.Delete(ids, i, i+1)
	}
	for _, id := range ids {
		m.add(len(id) + 3)
		if err := each(object.Record{ID: id, Codec: object.Missing}); err != nil {
			return err
		}
	}
	return nil
}

// tree is an origin that holds every object, and mirrors that hold none.
type tree struct {
	*fixture
	origin  *relay
	mirrors []*relay
}

// tree plans n mirrors, a multiple of topRelays, with downlinks of linkRate. Each has one parent, whose uplink
// is just enough for its children, and two backups on other branches.
func (f *fixture) tree(n, fanOut int) *tree {
	newRelay := func(name string, up float64) *relay {
		return &relay{
			name: name, pool: NewPool(PoolOptions{}), up: &pipe{rate: up}, down: &pipe{rate: linkRate}, roundTrip: 5 * time.Millisecond,
			lanes: 4, held: map[object.ID]object.Record{}, changed: make(chan struct{}),
		}
	}
	t := &tree{fixture: f, origin: newRelay("origin", 10*linkRate)}
	t.origin.held = f.records
	branches := make([][]*relay, topRelays) // each in breadth-first order
	for i := range n {
		t.mirrors = append(t.mirrors, newRelay(fmt.Sprint(i), float64(fanOut)*linkRate/0.88))
		branches[i%topRelays] = append(branches[i%topRelays], t.mirrors[i])
	}
	random := rand.New(rand.NewPCG(1, 1))
	for i, m := range t.mirrors {
		place := i / topRelays
		backup := func(branch int) *relay { return branches[branch%topRelays][random.IntN(place+1)] }
		sources := []*relay{branches[i%topRelays][max(place-1, 0)/fanOut], backup(i + 1), backup(i + 2)}
		if place == 0 {
			sources[0] = t.origin
		}
		t.advise(m, sources...)
	}
	return t
}

func (t *tree) advise(m *relay, relays ...*relay) {
	var sources []Source
	for _, r := range relays {
		sources = append(sources, route{r, m, t.records})
	}
	m.pool.SetSources(sources, route{t.origin, m, t.records})
}

// run has every mirror copy everything. It returns the time that the last sound
// one took, and the copies that the origin sent.
func (t *tree) run() (took time.Duration, copies float64) {
	start := time.Now()
	var all sync.WaitGroup
	for _, m := range t.mirrors {
		all.Go(func() {
			time.Sleep(m.delay)
			if err := t.copyTo(m); err != nil && !errors.Is(err, errDead) {
				t.Errorf("mirror %s: %v", m.name, err)
			}
			m.took = time.Since(start)
		})
	}
	all.Wait()
	for _, m := range t.mirrors {
		took = max(took, m.took)
	}
	return took, float64(t.origin.sent.Load()) / float64(len(t.ids)*weight)
}

func (t *tree) copyTo(m *relay) error {
	// A change that replaces bytes and adds none looks small until the mirror has surveyed it.
	defer time.AfterFunc(surveyedAfter, func() { m.pool.Expect(uint64(len(t.ids) * weight)) }).Stop()
	lanes, ctx := errgroup.WithContext(t.Context())
	lanes.SetLimit(m.lanes)
	for batch := range slices.Chunk(t.ids, batchLength) {
		batch = slices.DeleteFunc(slices.Clone(batch), func(id object.ID) bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.held[id].Data != nil
		})
		lanes.Go(func() error {
			return m.pool.FetchArriving(ctx, batch, arrivalWait, func(o object.Object) (err error) {
				m.update(func() {
					if m.held[o.ID] = t.records[o.ID]; m.fault == dead || m.fault == stalled {
						err = errDead
					}
				})
				return err
			})
		})
		time.Sleep(time.Microsecond) // so that the batches begin in order
	}
	return lanes.Wait()
}
