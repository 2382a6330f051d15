package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testnet"
)

// pipe carries bytes at a fixed rate, shared among its users.
type pipe struct {
	rate float64
	mu   sync.Mutex
	free time.Time
}

func (p *pipe) carry(ctx context.Context, n int) error {
	if p == nil {
		return ctx.Err()
	}
	return sleep(ctx, p.book(n))
}

// book queues n bytes, and returns the time until they are through.
func (p *pipe) book(n int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); p.free.Before(now) {
		p.free = now
	}
	p.free = p.free.Add(time.Duration(float64(n) / p.rate * float64(time.Second)))
	return time.Until(p.free)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// server is a simulated source that reports to the meter as Transport does.
type server struct {
	name      string
	objects   map[object.ID]object.Record
	pipe      *pipe
	roundTrip time.Duration
	tamper    func(ctx context.Context, r *object.Record) error
	requests  atomic.Int64
	sent      atomic.Int64
}

func (s *server) String() string { return s.name }

func (s *server) Objects(ctx context.Context, ids []object.ID, _ time.Duration, each func(object.Record) error) error {
	s.requests.Add(1)
	m := ctx.Value(meterKey{}).(*meter)
	m.byByte.Store(true)
	if err := sleep(ctx, s.roundTrip); err != nil {
		return err
	}
	m.pool.withLink(func(l *link) { l.sawRoundTrip(s.roundTrip) })
	if err := sleep(ctx, s.roundTrip); err != nil {
		return err
	}
	for _, id := range ids {
		r, ok := s.objects[id]
		if !ok {
			r = object.Record{ID: id, Codec: object.Missing}
		}
		if s.tamper != nil {
			if err := s.tamper(ctx, &r); err != nil {
				return err
			}
		}
		for packet := range slices.Chunk(r.Data, 1500) {
			if err := s.pipe.carry(ctx, len(packet)); err != nil {
				return err
			}
			m.add(len(packet))
			s.sent.Add(int64(len(packet)))
		}
		if err := each(r); err != nil {
			return err
		}
	}
	return nil
}

type fixture struct {
	*testing.T
	ids     []object.ID
	records map[object.ID]object.Record
	pool    *Pool
}

func scenario(t *testing.T, count, size int, run func(f *fixture)) {
	testnet.Bubble(t, func(t *testing.T) {
		f := &fixture{T: t, records: map[object.ID]object.Record{}, pool: NewPool(PoolOptions{})}
		for i := range count {
			o := object.New(fmt.Appendf(nil, "%*d", size, i))
			f.ids, f.records[o.ID] = append(f.ids, o.ID), o.Record
		}
		run(f)
	})
}

func (f *fixture) server(name string) *server { return &server{name: name, objects: f.records} }

// fetchAll checks that every object arrives once, and returns the time taken.
func (f *fixture) fetchAll() time.Duration {
	f.Helper()
	start, got := time.Now(), map[object.ID]int{}
	err := f.pool.Fetch(f.Context(), append(f.ids, f.ids[0]), func(o object.Object) error {
		got[object.Sum(o.Plain)]++
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	for _, id := range f.ids {
		if got[id] != 1 {
			f.Fatalf("object %s arrived %d times", id, got[id])
		}
	}
	return time.Since(start)
}

func spoil(_ context.Context, r *object.Record) error {
	r.Data = make([]byte, len(r.Data))
	return nil
}

func hang(ctx context.Context, _ *object.Record) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestBadSourceCostsOneSpellOfPatienceAndIsBenched(t *testing.T) {
	for name, misbehave := range map[string]func(*server){
		"lies":     func(s *server) { s.tamper = spoil },
		"hangs":    func(s *server) { s.tamper = hang },
		"trickles": func(s *server) { s.pipe = &pipe{rate: 8e3} },
		"dies": func(s *server) {
			s.tamper = func(context.Context, *object.Record) error { return errors.New("connection reset") }
		},
		"sends what nobody asked for": func(s *server) {
			s.tamper = func(_ context.Context, r *object.Record) error {
				*r = object.New([]byte("spam")).Record
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 100, 2000, func(f *fixture) {
				bad, good, origin := f.server("bad"), f.server("good"), f.server("origin")
				misbehave(bad)
				f.pool.SetSources([]Source{bad, good}, origin)
				if took := f.fetchAll(); took > basePatience {
					f.Errorf("the first fetch took %v", took)
				}
				f.pool.SetSources([]Source{bad, good}, origin)
				f.fetchAll()
				if bad.requests.Load() != 1 || origin.requests.Load() != 0 {
					f.Errorf("%d requests to the bad source and %d to the origin", bad.requests.Load(), origin.requests.Load())
				}
				time.Sleep(longBench)
				if f.pool.Sources()[0] != bad {
					f.Error("the source was never forgiven")
				}
			})
		})
	}
}

func TestEachObjectComesFromWhoeverHasIt(t *testing.T) {
	scenario(t, 3*MaxBatch, 10, func(f *fixture) {
		var servers []*server
		for i := range 3 {
			servers = append(servers, &server{name: fmt.Sprint(i), objects: map[object.ID]object.Record{}})
		}
		for i, id := range f.ids {
			servers[i%3].objects[id] = f.records[id]
		}
		f.pool.SetSources([]Source{servers[0], servers[1]}, servers[2])
		if took := f.fetchAll(); took > 0 {
			f.Errorf("took %v", took)
		}
	})
}

func TestErrorsNameWhatNobodyGave(t *testing.T) {
	scenario(t, 10, 10, func(f *fixture) {
		only, spoiled, absent := f.server("only"), f.ids[3], object.Sum([]byte("absent"))
		only.tamper = func(ctx context.Context, r *object.Record) error {
			if r.ID == spoiled {
				return spoil(ctx, r)
			}
			return nil
		}
		if _, err := f.pool.Get(f.Context(), absent); !errors.Is(err, fail.ErrUnavailable) {
			f.Errorf("with no sources: %v", err)
		}
		f.pool.SetSources([]Source{only})
		if _, err := f.pool.Get(f.Context(), absent); !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrCorrupt) {
			f.Errorf("an absent object: %v", err)
		}
		got := 0
		err := f.pool.Fetch(f.Context(), f.ids, func(object.Object) error { got++; return nil })
		incomplete, ok := errors.AsType[*IncompleteError](err)
		if !ok || !errors.Is(err, fail.ErrCorrupt) || !slices.Equal(incomplete.IDs, []object.ID{spoiled}) || got != 9 {
			f.Errorf("a spoiled object: got %d others and %v", got, err)
		}
		refusal := errors.New("disk full")
		if err := f.pool.Fetch(f.Context(), f.ids[:1], func(object.Object) error { return refusal }); !errors.Is(err, refusal) {
			f.Errorf("the caller's error became %v", err)
		}
	})
}

func TestRequestIsCancelledForStoppingAndNotForRunningLong(t *testing.T) {
	scenario(t, 1, object.MaxSize, func(f *fixture) {
		only := f.server("only")
		only.pipe = &pipe{rate: 1e3}
		f.pool.SetSources([]Source{only})
		if f.fetchAll(); only.requests.Load() != 1 {
			f.Errorf("%d requests", only.requests.Load())
		}
		only.tamper = hang
		start := time.Now()
		_, err := f.pool.Get(f.Context(), f.ids[0])
		if took := time.Since(start); !errors.Is(err, fail.ErrUnavailable) || took > defaultIdleTimeout+time.Second {
			f.Errorf("%v after %v", err, took)
		}
	})
}

func TestOwnSlowLinkIsNotBlamedOnSources(t *testing.T) {
	scenario(t, 40, 128<<10, func(f *fixture) {
		own := &pipe{rate: 125e3}
		first, second, origin := f.server("first"), f.server("second"), f.server("origin")
		for _, s := range []*server{first, second, origin} {
			s.pipe, s.roundTrip = own, 300*time.Millisecond
		}
		f.pool.SetSources([]Source{first, second}, origin)
		floor := time.Duration(40 * (128 << 10) / own.rate * float64(time.Second))
		for range 3 {
			if took := f.fetchAll(); took > floor*21/20 {
				f.Errorf("took %v, against a floor of %v", took, floor)
			}
		}
		if second.requests.Load() > 1 || origin.requests.Load() > 0 || f.pool.Sources()[0] != first {
			f.Errorf("%d requests to the second source and %d to the origin; order %v", second.requests.Load(), origin.requests.Load(), f.pool.Sources())
		}
	})
}

func TestSlowCallerIsNotBlamedOnSources(t *testing.T) {
	scenario(t, 10, 100, func(f *fixture) {
		second := f.server("second")
		f.pool.SetSources([]Source{f.server("first"), second})
		err := f.pool.Fetch(f.Context(), f.ids, func(object.Object) error { return sleep(f.Context(), time.Minute) })
		if err != nil || second.requests.Load() > 0 {
			f.Errorf("%d requests to the second source; %v", second.requests.Load(), err)
		}
	})
}

func TestSourceThatSlowsDownIsRaced(t *testing.T) {
	scenario(t, 40, 128<<10, func(f *fixture) {
		first, second := f.server("first"), f.server("second")
		first.pipe, second.pipe = &pipe{rate: 50e6}, &pipe{rate: 50e6}
		f.pool.SetSources([]Source{first, second})
		usual := f.fetchAll()
		first.pipe = &pipe{rate: 1e6}
		if took := f.fetchAll(); took > usual+basePatience || f.pool.Sources()[0] != second {
			f.Errorf("took %v, against %v; order %v", took, usual, f.pool.Sources())
		}
	})
}

func TestLastResortWaitsForObjectsThatAreArriving(t *testing.T) {
	scenario(t, 10, 100, func(f *fixture) {
		relay, origin := f.server("relay"), f.server("origin")
		f.pool.SetSources([]Source{relay}, origin)
		for _, round := range []struct {
			late     time.Duration
			requests int64 // to the origin, so far
		}{{1500 * time.Millisecond, 0}, {time.Minute, 1}, {1500 * time.Millisecond, 1}} {
			arrival := time.Now().Add(round.late)
			relay.tamper = func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(arrival)) }
			err := f.pool.FetchArriving(f.Context(), f.ids, 2*time.Second, func(object.Object) error { return nil })
			if err != nil || origin.requests.Load() != round.requests {
				f.Errorf("with the relay %v late, %d requests to the origin; %v", round.late, origin.requests.Load(), err)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestFetchedObjectsAreTheCallersToKeep(t *testing.T) {
	only, pool := &server{name: "only", objects: map[object.ID]object.Record{}}, NewPool(PoolOptions{})
	for i := range 10 {
		o := object.New(fmt.Appendf(nil, "%2000d", i)).Compress()
		only.objects[o.ID] = o.Record
	}
	pool.SetSources([]Source{only})
	var kept []object.Object
	if err := pool.Fetch(t.Context(), slices.Collect(maps.Keys(only.objects)), func(o object.Object) error { kept = append(kept, o); return nil }); err != nil {
		t.Fatal(err)
	}
	for _, o := range kept {
		if o.Codec != object.Zstd || object.Sum(o.Plain) != o.ID {
			t.Errorf("object %s, of codec %d, has changed", o.ID, o.Codec)
		}
	}
}
