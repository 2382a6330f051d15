package fetch

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testnet"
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
	noParts   bool  // it is of release 0.3.0
	cap       int64 // on requests at once, unless 0

	mu       sync.Mutex // for objects, where a test adds to them
	running  atomic.Int64
	refused  atomic.Int64
	requests atomic.Int64
	sent     atomic.Int64
}

func (s *server) String() string { return s.name }

// answer runs send a round trip after the request.
func (s *server) answer(ctx context.Context, send func() error) error {
	s.requests.Add(1)
	refused := s.running.Add(1) > s.cap && s.cap > 0
	defer s.running.Add(-1)
	ctx.Value(meterKey{}).(*meter).metered = true
	trace := httptrace.ContextClientTrace(ctx)
	trace.GotConn(httptrace.GotConnInfo{})
	if err := sleep(ctx, s.roundTrip); err != nil {
		return err
	}
	if refused {
		s.refused.Add(1)
		return wire.ErrBusy
	}
	if err := s.pipe.carry(ctx, 100); err != nil {
		return err
	}
	trace.GotFirstResponseByte()
	return send()
}

func (s *server) record(ctx context.Context, id object.ID) (r object.Record, err error) {
	s.mu.Lock()
	r, held := s.objects[id]
	s.mu.Unlock()
	if !held {
		r = object.Record{ID: id, Codec: object.Missing}
	}
	if s.tamper != nil {
		err = s.tamper(ctx, &r)
	}
	return r, err
}

func (s *server) carry(ctx context.Context, data []byte) error {
	for packet := range slices.Chunk(data, 1500) {
		if err := s.pipe.carry(ctx, len(packet)); err != nil {
			return err
		}
		ctx.Value(meterKey{}).(*meter).add(len(packet))
		s.sent.Add(int64(len(packet)))
	}
	return nil
}

func (s *server) Objects(ctx context.Context, ids []object.ID, _ time.Duration, each func(object.Record) error) error {
	return s.answer(ctx, func() error {
		for _, id := range ids {
			r, err := s.record(ctx, id)
			if err == nil && r.Codec == object.Missing {
				err = s.carry(ctx, r.AppendHeader(nil))
			} else if err == nil {
				err = s.carry(ctx, r.Data)
			}
			if err == nil {
				err = each(r)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *server) Parts(ctx context.Context, id object.ID, span object.Span, each func(object.Part) error) error {
	return s.answer(ctx, func() error {
		if s.noParts {
			return fail.ErrNotFound
		}
		r, err := s.record(ctx, id)
		if err != nil {
			return err
		}
		if r.Codec == object.Missing {
			return each(object.Part{Record: r})
		}
		for i := span.From; i < span.To; i++ {
			part := object.Part{Record: r, Index: i}
			part.Data = object.Span{From: i, To: i + 1, Of: span.Of}.Cut(r.Data)
			if err := s.carry(ctx, part.Data); err != nil {
				return err
			}
			if err := each(part); err != nil {
				return err
			}
		}
		return nil
	})
}

type fixture struct {
	*testing.T
	ids     []object.ID
	items   []Item
	version uint64 // of the batches that fetchAll asks for
	records map[object.ID]object.Record
	pool    *Pool
}

func scenario(t *testing.T, count, size int, run func(f *fixture)) {
	testnet.Bubble(t, func(t *testing.T) {
		f := &fixture{T: t, records: map[object.ID]object.Record{}, pool: NewPool(PoolOptions{})}
		for i := range count {
			o := object.New(bytes.Repeat(fmt.Appendf(nil, "%9d,", i), size/10+1)[:size])
			f.ids = append(f.ids, o.ID)
			f.items = append(f.items, Item{ID: o.ID, Size: o.Size})
			f.records[o.ID] = o.Record
		}
		run(f)
	})
}

func (f *fixture) server(name string) *server { return &server{name: name, objects: f.records} }

// fetchAll checks that every object arrives once, and returns the time taken.
func (f *fixture) fetchAll() time.Duration {
	f.Helper()
	start, got := time.Now(), map[object.ID]int{}
	err := f.pool.Stream(f.Context(), Batch{Items: append(f.items, f.items[0]), Version: f.version}, func(o object.Object) error {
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
