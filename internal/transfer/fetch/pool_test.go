package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// patience is the most that a bad source may cost.
const patience = 400 * time.Millisecond

func TestBadSourceCostsAMomentAndIsAvoided(t *testing.T) {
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
				if took := f.fetchAll(); took > patience {
					f.Errorf("the first fetch took %v", took)
				}
				first := bad.requests.Load()
				if first > 5 {
					f.Errorf("the bad source got %d requests, which is more than were sent before its first answer", first)
				}
				f.pool.SetSources([]Source{bad, good}, origin)
				f.fetchAll()
				if bad.requests.Load() != first || origin.requests.Load() != 0 {
					f.Errorf("%d requests to the bad source and %d to the origin", bad.requests.Load(), origin.requests.Load())
				}
				time.Sleep(2 * time.Minute)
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
		if f.fetchAll(); only.sent.Load() > object.MaxSize*21/20 {
			f.Errorf("it sent %d bytes", only.sent.Load())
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
		wasted := first.sent.Load() + second.sent.Load() - 3*40*(128<<10)
		if wasted > 128<<10 || origin.requests.Load() > 0 || f.pool.Sources()[0] != first {
			f.Errorf("%d bytes came twice, and the origin got %d requests; order %v", wasted, origin.requests.Load(), f.pool.Sources())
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
		if took := f.fetchAll(); took > usual+patience || f.pool.Sources()[0] != second {
			f.Errorf("took %v, against %v; order %v", took, usual, f.pool.Sources())
		}
	})
}

func TestLastResortWaitsForObjectsThatAreArriving(t *testing.T) {
	scenario(t, 10, 100, func(f *fixture) {
		relay, origin := f.server("relay"), f.server("origin")
		f.pool.SetSources([]Source{relay}, origin)
		for _, round := range []struct {
			late    time.Duration
			rescued bool
		}{{1500 * time.Millisecond, false}, {time.Minute, true}, {1500 * time.Millisecond, false}} {
			f.version++
			origin.requests.Store(0)
			arrival := time.Now().Add(round.late)
			relay.tamper = func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(arrival)) }
			if f.fetchAll(); (origin.requests.Load() > 0) != round.rescued {
				f.Errorf("with the relay %v late, %d requests to the origin", round.late, origin.requests.Load())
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
