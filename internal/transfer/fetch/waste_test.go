package fetch

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// silentUntil holds back every record until then, as a lost packet would.
func silentUntil(resumes time.Time) func(context.Context, *object.Record) error {
	return func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(resumes)) }
}

// expectThrift fails the test if more than that was received, or a source is blamed.
func (f *fixture) expectThrift(received uint64, most int) {
	f.Helper()
	if received > uint64(most) {
		f.Errorf("%d bytes were received, where %d would do", received, most)
	}
	for _, s := range f.pool.Stats() {
		if s.Failures > 0 {
			f.Errorf("%s is blamed", s.Source)
		}
	}
}

// Silent sources are asked again. When they all then send, each object would cross the link twice.
func TestNothingIsReceivedTwiceAfterASilence(t *testing.T) {
	for name, test := range map[string]struct {
		count, size int
		rate        float64
		silence     time.Duration
		spare       int
		noParts     bool
	}{
		"many objects":            {80, 128 << 10, 125e3, time.Second, 80 * (128 << 10) / 20, false},
		"large objects":           {8, object.MaxSize, 250e3, 450 * time.Millisecond, object.MaxSize / 4, false},
		"large objects, unparted": {8, object.MaxSize, 250e3, 450 * time.Millisecond, object.MaxSize / 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, test.count, test.size, func(f *fixture) {
				own := &pipe{rate: test.rate}
				servers := f.servers("first", "second", "third")
				for _, s := range servers {
					s.pipe = own
					s.noParts = test.noParts
					s.tamper = silentUntil(time.Now().Add(test.silence))
				}
				f.pool.Use(Sources{Peers: asSources(servers)})
				f.fetchAll()
				f.expectThrift(f.pool.Received(), test.count*test.size+test.spare)
			})
		})
	}
}

// On a link that is full, the origin's first packets may be lost for seconds.
func TestLinkThatHasSlowedReceivesNothingTwice(t *testing.T) {
	const batches, count, size = 3, 39, 256 << 10
	for _, lost := range []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second} {
		t.Run(lost.String(), func(t *testing.T) {
			scenario(t, count, size, func(f *fixture) {
				own := &pipe{rate: 100e6}
				servers := f.servers("a", "b", "c", "origin 1", "origin 2", "origin 3")
				for _, s := range servers {
					s.pipe = own
				}
				origins := servers[3:]
				f.usePeers(servers[:3], origins...)
				f.fetchAll()
				time.Sleep(time.Minute)

				own.rate = 125e3
				before := f.pool.Received()
				for i, origin := range origins {
					origin.tamper = silentUntil(time.Now().Add(3*time.Second + lost + time.Duration(i)*time.Second))
				}
				var fetching sync.WaitGroup
				for batch := range slices.Chunk(f.items, count/batches) {
					fetching.Go(func() {
						if err := f.pool.Stream(f.Context(), Batch{Items: batch, Version: f.version}, discard); err != nil {
							f.Error(err)
						}
					})
				}
				fetching.Wait()
				f.expectThrift(f.pool.Received()-before, count*size*103/100)
				var fromOrigin int64
				for _, origin := range origins {
					fromOrigin += origin.sent.Load()
				}
				if fromOrigin > count*size/5 {
					f.Errorf("the origin sent %d bytes", fromOrigin)
				}
			})
		})
	}
}

func TestSourceThatWasLeftBehindSendsOnlyWhatTheOthersLack(t *testing.T) {
	const count, size = 20, 128 << 10
	scenario(t, count, size, func(f *fixture) {
		first := f.server("first")
		first.pipe = &pipe{rate: 250e3}
		first.tamper = silentUntil(time.Now().Add(2 * patience))
		second := f.server("second")
		second.tamper = func(_ context.Context, r *object.Record) error {
			if r.ID == f.ids[count/2] {
				*r = object.Record{ID: r.ID, Codec: object.Missing}
			}
			return nil
		}
		f.pool.SetSources([]Source{first, second})
		f.fetchAll()
		if first.sent.Load() > 3*size {
			f.Errorf("the first source sent %d bytes, for one object of %d", first.sent.Load(), size)
		}
	})
}

func TestPartsOutliveACancelledFetch(t *testing.T) {
	scenario(t, 1, object.MaxSize, func(f *fixture) {
		only := f.server("only")
		only.pipe = &pipe{rate: 125e3}
		f.pool.SetSources([]Source{only})
		ctx, cancel := context.WithTimeout(f.Context(), 3*time.Second)
		defer cancel()
		if err := f.pool.Stream(ctx, Batch{Items: f.items}, discard); err == nil {
			f.Fatal("the first fetch finished")
		}
		f.fetchAll()
		f.expectThrift(f.pool.Received(), object.MaxSize*5/4)
	})
}

func TestAPausedPoolFinishesWhatItAskedForAndAsksNoMore(t *testing.T) {
	scenario(t, 200, 30_000, func(f *fixture) {
		only := f.server("only")
		only.pipe = &pipe{rate: 1.25e6}
		f.pool.SetSources([]Source{only})
		ctx, cancel := context.WithCancel(f.Context())
		var asked int64
		time.AfterFunc(time.Second, func() {
			f.pool.Pause()
			time.Sleep(time.Nanosecond) // for requests that were just made to be counted
			asked = only.requests.Load()
			time.AfterFunc(2*time.Second, cancel)
		})
		var kept uint64
		_ = f.pool.Stream(ctx, Batch{Items: f.items}, func(o object.Object) error {
			kept += uint64(o.Size)
			return nil
		})
		// The last object may have been asked for only in part.
		if kept == 0 || kept+30_000 < f.pool.Received() || only.requests.Load() != asked {
			f.Errorf("it kept %d of %d bytes, and made %d more requests", kept, f.pool.Received(), only.requests.Load()-asked)
		}
	})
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
			buffer := make([]byte, object.MaxSize)
			reads := 0
			for got := 0; got < 2*len(buffer); reads++ {
				start := time.Now()
				n, _ := response.Body.Read(buffer)
				got += n
				if time.Since(start) > patience/2 {
					t.Fatalf("at %v bytes a second, a read took %v", rate, time.Since(start))
				}
			}
			if reads > mostReads {
				t.Errorf("at %v bytes a second, it took %d reads", rate, reads)
			}
		})
	}
}
