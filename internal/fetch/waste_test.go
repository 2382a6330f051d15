package fetch

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testnet"
)

// A lost packet silences a source for a while, so its rival starts from the same
// end. When both then send, each object would cross the link twice.
func TestRaceThatGainsNothingIsCalledOff(t *testing.T) {
	const count, size = 80, 128 << 10
	scenario(t, count, size, func(f *fixture) {
		own, resumes := &pipe{rate: 125e3}, time.Now().Add(time.Second)
		servers := []*server{f.server("first"), f.server("second"), f.server("third")}
		for _, s := range servers {
			s.pipe, s.tamper = own, func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(resumes)) }
		}
		f.pool.SetSources([]Source{servers[0], servers[1], servers[2]})
		f.fetchAll()
		var sent int64
		for _, s := range servers {
			sent += s.sent.Load()
		}
		if sent > count*size*21/20 || len(f.pool.Failing()) > 0 {
			f.Errorf("%d bytes were sent for %d; blamed: %v", sent, count*size, f.pool.Failing())
		}
	})
}

// Only the origin can show that a link which was fast has become slow, and on a
// link that is full its first packets may be lost for seconds.
func TestLinkThatHasSlowedIsNotFilledWithRaces(t *testing.T) {
	const batches, count, size = 3, 39, 256 << 10
	for _, lost := range []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second} {
		scenario(t, count, size, func(f *fixture) {
			own := &pipe{rate: 100e6}
			var sources []Source
			for _, name := range []string{"a", "b", "c", "origin 1", "origin 2", "origin 3"} {
				s := f.server(name)
				s.pipe, sources = own, append(sources, s)
			}
			f.pool.SetSources(sources[:3], sources[3:]...)
			f.fetchAll()

			own.rate = 125e3
			start, before := time.Now(), f.pool.Received()
			for i, origin := range sources[3:] {
				heard := start.Add(3*time.Second + lost + time.Duration(i)*time.Second)
				origin.(*server).tamper = func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(heard)) }
			}
			var fetching sync.WaitGroup
			for batch := range slices.Chunk(f.ids, count/batches) {
				fetching.Go(func() {
					if err := f.pool.FetchArriving(f.Context(), batch, 3*time.Second, func(object.Object) error { return nil }); err != nil {
						f.Error(err)
					}
				})
				time.Sleep(10 * time.Millisecond)
			}
			fetching.Wait()
			if ratio := float64(f.pool.Received()-before) / (count * size); ratio > 1.03 || len(f.pool.Failing()) > 0 {
				f.Errorf("with the origin unheard for %v: %.3f times the bytes; blamed: %v", lost, ratio, f.pool.Failing())
			}
		})
	}
}

// A link that was idle at first makes any rival seem to help, so only the objects
// themselves show that two sources are sending the same.
func TestOneObjectIsNotReceivedTwiceAtOnce(t *testing.T) {
	const count, size = 8, object.MaxSize
	scenario(t, count, size, func(f *fixture) {
		own, resumes := &pipe{rate: 250e3}, time.Now().Add(basePatience+basePatience/8)
		first, second := f.server("first"), f.server("second")
		for _, s := range []*server{first, second} {
			s.pipe, s.tamper = own, func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(resumes)) }
		}
		f.pool.SetSources([]Source{first, second})
		if f.fetchAll(); f.pool.Received() > count*size+size/4 || len(f.pool.Failing()) > 0 {
			f.Errorf("%d bytes were sent for %d; blamed: %v", f.pool.Received(), count*size, f.pool.Failing())
		}
	})
}

func TestSourceLeftBehindByItsRivalIsAskedAfresh(t *testing.T) {
	const count, size = 20, 128 << 10
	scenario(t, count, size, func(f *fixture) {
		first, second, resumes := f.server("first"), f.server("second"), time.Now().Add(2*basePatience)
		first.pipe, first.tamper = &pipe{rate: 250e3}, func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(resumes)) }
		second.tamper = func(_ context.Context, r *object.Record) error {
			if r.ID == f.ids[count/2] {
				*r = object.Record{ID: r.ID, Codec: object.Missing}
			}
			return nil
		}
		f.pool.SetSources([]Source{first, second})
		if f.fetchAll(); first.sent.Load() > 3*size {
			f.Errorf("the first source sent %d bytes, for one object of %d", first.sent.Load(), size)
		}
	})
}

func TestRaceIsLeftToWhoeverHasMostToLose(t *testing.T) {
	type racer struct {
		stake, gain uint64
		silent      time.Duration
		trailing    bool
	}
	for name, race := range map[string]struct {
		first, second racer
		leader        int
	}{
		"level":                   {racer{20e3, 10e3, 0, false}, racer{30e3, 20e3, 0, false}, 0},
		"far into an object":      {racer{20e3, 10e3, 0, false}, racer{200e3, 10e3, 0, false}, 1},
		"behind the other":        {racer{100e3, 50e3, 0, true}, racer{20e3, 20e3, 0, false}, 1},
		"silenced by a loss":      {racer{100e3, 0, time.Second, false}, racer{20e3, 20e3, 0, false}, 0},
		"silent for too long":     {racer{100e3, 0, maxPatience, false}, racer{20e3, 20e3, 0, false}, 1},
		"silent on a faster link": {racer{100e3, 0, time.Second, false}, racer{20e3, 1e6, 0, false}, 1},
	} {
		testnet.Bubble(t, func(t *testing.T) {
			wanted, brought := object.ID{1}, object.ID{2}
			j := newJob(nil, []object.ID{wanted}, 0, nil)
			for _, r := range []racer{race.first, race.second} {
				const moved = 10e6
				a := &attempt{lastMoved: time.Now().Add(-r.silent), seen: reading{moved: moved - r.gain}}
				if a.next.Store(&wanted); r.trailing {
					a.next.Store(&brought)
				}
				a.moved.Store(moved)
				a.whole.Store(moved - r.stake)
				j.running = append(j.running, a)
			}
			if got := slices.Index(j.running, j.leader()); got != race.leader {
				t.Errorf("%s: attempt %d leads", name, got)
			}
		})
	}
}

// filling is an endless body that, like a chunked one, fills each buffer before it returns.
type filling struct{ *pipe }

func (f filling) Read(p []byte) (int, error) { return len(p), f.carry(context.Background(), len(p)) }

func (f filling) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: io.NopCloser(f)}, nil
}

func TestReadsShowProgressOnSlowLinksAndStayLargeOnFastOnes(t *testing.T) {
	for rate, mostReads := range map[float64]int{30e3: 1000, 125e6: 16} {
		testnet.Bubble(t, func(t *testing.T) {
			response, err := Transport(filling{&pipe{rate: rate}}, 0).RoundTrip(new(http.Request))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			buffer, reads := make([]byte, object.MaxSize), 0
			for got := 0; got < 2*len(buffer); reads++ {
				start := time.Now()
				n, _ := response.Body.Read(buffer)
				if got += n; time.Since(start) > basePatience/2 {
					t.Fatalf("at %v bytes a second, a read took %v", rate, time.Since(start))
				}
			}
			if reads > mostReads {
				t.Errorf("at %v bytes a second, it took %d reads", rate, reads)
			}
		})
	}
}
