// Package capacity finds how many whole client sessions a mirror can serve.
//
// Real clients give out long before a mirror does, since each hashes all that it
// reads. So sessions are first run once with every byte checked, and recorded.
// Their requests are then repeated as fast as the mirror answers, each session
// on a new connection, and checked only for status and length.
package capacity

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

// atOnce is how many sessions are under way at a time.
const atOnce = 32

// Options says what to measure.
type Options struct {
	Repo     string
	Mirror   string
	PIDs     []int
	For      time.Duration
	Sessions int // distinct ones
}

// Result is what one kind of session cost.
type Result struct {
	Sessions, Requests, Bytes int64
	Took, CPU                 time.Duration
}

func (r Result) String() string {
	return fmt.Sprintf("%6.0f sessions/s, %6d µs of CPU each, %.1f requests and %v each",
		float64(r.Sessions)/r.Took.Seconds(), r.CPU.Microseconds()/r.Sessions, float64(r.Requests)/float64(r.Sessions), units.Bytes(r.Bytes/r.Sessions))
}

// Measure times one kind of session.
func Measure(ctx context.Context, o Options, kind string) (Result, error) {
	m, err := survey(ctx, o)
	if err != nil {
		return Result{}, err
	}
	sessions, err := m.record(ctx, kind)
	if err != nil {
		return Result{}, err
	}
	var started, requests, received atomic.Int64
	start := time.Now()
	cpuBefore := o.cpu()
	group, ctx := errgroup.WithContext(ctx)
	for range atOnce {
		group.Go(func() error {
			buffer := make([]byte, 256<<10)
			for time.Since(start) < o.For {
				s := sessions[int(started.Add(1))%len(sessions)]
				n, err := s.replay(ctx, buffer)
				if err != nil {
					return err
				}
				requests.Add(int64(len(s)))
				received.Add(n)
			}
			return nil
		})
	}
	err = group.Wait()
	return Result{Sessions: started.Load(), Requests: requests.Load(), Bytes: received.Load(), Took: time.Since(start), CPU: o.cpu() - cpuBefore}, err
}

func (o Options) cpu() (total time.Duration) {
	for _, pid := range o.PIDs {
		total += process.UsageOf(pid).CPU
	}
	return total
}

// mirror is the server under test, and what it holds.
type mirror struct {
	Options
	version uint64
	tree    *standin.Tree
}

func survey(ctx context.Context, o Options) (m mirror, err error) {
	m.Options = o
	latest, _, err := get(ctx, o.Mirror+"/latest")
	if err != nil {
		return m, err
	}
	if m.version, err = strconv.ParseUint(strings.TrimSpace(string(latest)), 10, 64); err != nil {
		return m, fmt.Errorf("read /latest: %w", err)
	}
	serial, _, err := get(ctx, m.url(standin.SerialPath))
	if err != nil {
		return m, err
	}
	state, err := standin.ParseState(serial)
	if err != nil {
		return m, err
	}
	m.tree = state.Tree()
	return m, nil
}

func (m mirror) url(path string) string { return fmt.Sprintf("%s/v/%d/%s", m.Mirror, m.version, path) }

var checking = &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: atOnce}

func get(ctx context.Context, url string) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	response, err := checking.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	body, err := io.ReadAll(response.Body)
	return body, response.Header, err
}

// exchange is a request, and what it must be answered with.
type exchange struct {
	method, url string
	header      http.Header
	body        []byte
	status      int
	length      int64 // of the reply, or anyLength
}

const anyLength = -1

type session []exchange

// replay returns how many bytes the replies held.
func (s session) replay(ctx context.Context, buffer []byte) (total int64, err error) {
	web := &http.Transport{DisableCompression: true}
	defer web.CloseIdleConnections()
	for _, e := range s {
		request, err := http.NewRequestWithContext(ctx, e.method, e.url, bytes.NewReader(e.body))
		if err != nil {
			return 0, err
		}
		request.Header = e.header
		response, err := web.RoundTrip(request)
		if err != nil {
			return 0, err
		}
		n, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, buffer) // Discard would use a small buffer of its own
		_ = response.Body.Close()
		if err != nil {
			return 0, fmt.Errorf("%s: %w", e.url, err)
		}
		if response.StatusCode != e.status || (e.length != anyLength && n != e.length) {
			return 0, fmt.Errorf("%s: %s with %d bytes, not %d with %d", e.url, response.Status, n, e.status, e.length)
		}
		total += n
	}
	return total, nil
}
