package lag

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// timed is a system whose publishes and mirrors each take a fixed time.
type timed struct {
	publish time.Duration
	mirrors []time.Duration
}

func (timed) Prepare(context.Context, Publish) error { return nil }

func (s timed) Publish(_ context.Context, p Publish) (uint64, error) {
	time.Sleep(s.publish)
	return uint64(p.Number), nil
}

func (s timed) Follow(ctx context.Context, r *Record, mirror int) error {
	for r.Origin.Await(ctx, r.Served[mirror].Count()+1) {
		if target := r.Origin.Count(); delay.For(ctx, s.mirrors[mirror]) {
			r.Served[mirror].Reach(target, time.Now())
		}
	}
	return nil
}

func TestLagCountsFromWhenAPublishIsDue(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		schedule := Schedule{Kind: standin.Small, Count: 4, Interval: time.Second, Drain: time.Minute}
		r := NewRecord(schedule, standin.State{}, []roster.Mirror{{Mbit: 1000}, {Mbit: 100}, {Mbit: 100}, {Mbit: 1}})
		strike := func(_ context.Context, r *Record) error {
			r.Strike(0, []int{2}, time.Now().Add(time.Hour))
			return nil
		}
		// Publishes are due at 0, 1, 2 and 3 s, and acknowledged at 2, 4, 6 and 8 s.
		// The second mirror serves the first at 7 s, the third at 12 s and the last at 17 s.
		system := timed{2 * time.Second, []time.Duration{time.Second, 5 * time.Second, time.Hour, time.Hour}}
		if err := r.Run(t.Context(), system, io.Discard, strike); err != nil {
			t.Fatal(err)
		}
		never := sample.Spread{Count: 4, Never: 4, P50: sample.Never, P90: sample.Never, P99: sample.Never, Max: sample.Never}
		want := []Group{
			{"100 Mbit/s or more", sample.Spread{Count: 8, P50: 6, P90: 14, P99: 14, Max: 14}},
			{"  while servers died", sample.Spread{Count: 2, P50: 3, P90: 7, P99: 7, Max: 7}},
			{"1000 Mbit/s", sample.Spread{Count: 4, P50: 4, P90: 6, P99: 6, Max: 6}},
			{"100 Mbit/s", sample.Spread{Count: 4, P50: 10, P90: 14, P99: 14, Max: 14}},
			{"1 Mbit/s", never},
			{"killed mirrors", never},
		}
		if diff := cmp.Diff(want, r.Report().Groups); diff != "" {
			t.Error(diff)
		}
	})
}

func TestOnlyRightBytesCount(t *testing.T) {
	r := NewRecord(Schedule{Kind: standin.Small, Count: 1}, standin.State{}, make([]roster.Mirror, 1))
	r.Publishes[0].Version, r.Publishes[0].Due = 2, time.Now()
	r.Origin.Reach(1, time.Now())
	script := make(chan string, 8)
	for _, answer := range []string{"2", "missing", "1", "2", "wrong", "2", "right"} {
		script <- answer
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		answer := <-script
		for _, f := range r.Publishes[0].Payload {
			if request.URL.Path == "/v/2/"+f.Path && answer != "missing" {
				content := map[string][]byte{"right": f.Bytes(), "wrong": make([]byte, f.Size)}[answer]
				http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(content))
				return
			}
		}
		if request.URL.Path != "/latest" {
			w.WriteHeader(http.StatusConflict)
		}
		fmt.Fprintln(w, answer)
	}))
	defer server.Close()
	r.Mirrors[0].URL = server.URL

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		r.Served[0].Await(ctx, 1)
		cancel()
	}()
	if err := (&Slipway{Poll: time.Millisecond}).Follow(ctx, r, 0); err != nil {
		t.Fatal(err)
	}
	if len(script) > 0 || len(r.wrong) != 2 || !strings.Contains(r.wrong[0], "went back") || !strings.Contains(r.wrong[1], "wrong bytes") {
		t.Errorf("%d answers were left, and these were wrong: %q", len(script), r.wrong)
	}
}

// stormy acknowledges each publish in a second, and its one mirror switches 1.5 s after each even version.
type stormy struct {
	head  *atomic.Uint64
	heads chan uint64
}

func (stormy) Prepare(context.Context, Publish) error { return nil }

func (s stormy) Publish(context.Context, Publish) (uint64, error) {
	time.Sleep(time.Second)
	version := s.head.Add(1)
	if version%2 == 0 {
		time.AfterFunc(1500*time.Millisecond, func() { s.heads <- version })
	}
	return version, nil
}

func (s stormy) Follow(ctx context.Context, r *Record, mirror int) error {
	for {
		select {
		case version := <-s.heads:
			r.noteEvent(ctx, mirror, watch.Event{At: time.Now(), Version: version})
		case <-ctx.Done():
			return nil
		}
	}
}

func TestAStormCountsASkippedVersionAtTheNextSwitch(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		schedule := Schedule{Storm: Storm{Publishers: 2, For: 5 * time.Second}, Drain: time.Minute}
		r := NewRecord(schedule, standin.State{Files: 1000, Bytes: 1e6, IndexSize: 1000}, []roster.Mirror{{Mbit: 100}})
		if err := r.Run(t.Context(), stormy{new(atomic.Uint64), make(chan uint64)}, io.Discard); err != nil {
			t.Fatal(err)
		}
		report := r.Report()
		if want := (StormReport{Publishes: 10, PerSecond: 2, Half: 2.5, Ninety: 2.5, Last: 2.5}); *report.Storm != want || report.Groups[0].Max != 2.5 {
			t.Errorf("got %v", report)
		}
	})
}
