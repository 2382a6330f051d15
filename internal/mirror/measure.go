package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// These are variables for the tests that use real sockets.
var (
	// greetTimeout is how long a reference has to connect and answer.
	greetTimeout = 1500 * time.Millisecond
	// longestBurst ends a burst that has neither levelled off nor reached its size.
	longestBurst = 4 * time.Second
)

const (
	// A burst ends once its rate is level over two windows, each of steady and two round trips.
	steady = 120 * time.Millisecond
	// The plan needs to know a downlink only as far as it may be the bottleneck.
	largestDown, largestUp = 12 << 20, 48 << 20
	// A burst takes on another connection for each perConnection bytes. On a slow
	// link many would only overflow its queue and wait out the losses.
	perConnection = 48 << 10
	connections   = fleet.References
	// The uplink of a link that is too full to probe is taken to be this many times slower.
	fullUplink  = 2
	sampleEvery = 10 * time.Millisecond
)

// reference is a connection to a server that a link is measured against.
type reference struct {
	*wire.Client
	roundTrip time.Duration
}

// meter measures a link with a burst each way.
type meter struct {
	limit fleet.Link // what the volunteer allows, where zero is no limit
	// received and served count the mirror's other traffic, which shares the link.
	received, served func() uint64
}

func (m meter) measure(ctx context.Context, urls []string) (fleet.Link, error) {
	return m.beside(ctx, func(ctx context.Context) (fleet.Link, error) { return m.probe(ctx, urls) })
}

// beside corrects a probe by what the mirror received meanwhile, which the link
// carries at least. One that is too full for a probe to get through has only that to show.
func (m meter) beside(ctx context.Context, probe func(context.Context) (fleet.Link, error)) (fleet.Link, error) {
	start, before := time.Now(), m.received()
	link, err := probe(ctx)
	full := err != nil && time.Since(start) >= greetTimeout && m.received() > before
	if full {
		delay.For(ctx, longestBurst-time.Since(start))
	}
	arriving := units.Rate(float64(m.received()-before) / max(time.Since(start), sampleEvery).Seconds())
	if link.Down = min(max(link.Down, arriving), cmp.Or(m.limit.Down, math.MaxUint64)); full {
		link.Up, err = cmp.Or(link.Up, max(1, link.Down/fullUplink)), ctx.Err()
	}
	return link, err
}

func (m meter) probe(ctx context.Context, urls []string) (link fleet.Link, err error) {
	var own sockets
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Protocols, transport.TLSClientConfig = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	transport.MaxIdleConnsPerHost = connections
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // so that a burst's unsent bytes end with it
			own.add(conn)
			wire.WidenWindow(conn)
		}
		return conn, err
	}
	defer transport.CloseIdleConnections()

	references := greet(ctx, slices.Repeat(urls, connections)[:connections], &http.Client{Transport: transport})
	if len(references) == 0 {
		return link, errors.New("no server answered")
	}
	// Each burst ends by dropping its connections, and the second opens new ones.
	link.Up, _ = burst(ctx, references, m.limit.Up, largestUp, own.delivered, m.served,
		func(ctx context.Context, r reference) error { return r.Probe(ctx, wire.MaxProbe, 0, io.Discard) })
	var got byteCount
	level, pace := burst(ctx, references, m.limit.Down, largestDown, got.Load, m.received,
		func(ctx context.Context, r reference) error { return r.Probe(ctx, 0, wire.MaxProbe, &got) })
	// Bytes behind a lost packet are read late, which lowers the one and raises the other.
	if link.Down = min(pace, level+level/2); link.Down == 0 {
		return link, errors.New("no server sent anything")
	}
	return link, ctx.Err()
}

// greet connects to each server and times its round trips. It returns those that
// answer, nearest first.
func greet(ctx context.Context, urls []string, client *http.Client) []reference {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	references := make([]reference, len(urls))
	var greetings sync.WaitGroup
	for i, url := range urls {
		greetings.Go(func() {
			server := wire.NewClient(url, client)
			for range 3 { // the first also connects
				start := time.Now()
				if server.Probe(ctx, 0, 0, io.Discard) != nil {
					return
				}
				if took := time.Since(start); references[i].Client == nil || took < references[i].roundTrip {
					references[i] = reference{server, took}
				}
			}
		})
	}
	greetings.Wait()
	slices.SortFunc(references, func(a, b reference) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return slices.DeleteFunc(references, func(r reference) bool { return r.Client == nil })
}

// locate returns the round trip to each landmark, or zero for one that is silent.
func locate(ctx context.Context, landmarks []string) map[string]time.Duration {
	client := wire.NewHTTPClient()
	defer client.CloseIdleConnections()
	roundTrips := map[string]time.Duration{}
	for _, url := range landmarks {
		roundTrips[url] = 0
	}
	for _, r := range greet(ctx, landmarks, client) {
		roundTrips[r.String()] = r.roundTrip
	}
	return roundTrips
}

// burst runs move against the references together, and returns the rate at which
// they levelled off and their [fleet.Trace.Pace].
// own counts the burst's bytes, and other the rest that the mirror moves that way.
func burst(ctx context.Context, references []reference, limit units.Rate, largest uint64, own, other func() uint64,
	move func(context.Context, reference) error,
) (level, pace units.Rate) {
	ctx, cancel := context.WithTimeout(ctx, longestBurst)
	var moving sync.WaitGroup
	defer moving.Wait()
	defer cancel()

	limit = cmp.Or(limit, math.MaxUint64)
	window := steady + 2*references[len(references)/2].roundTrip
	ownBefore, otherBefore := own(), other()
	var trace fleet.Trace
	var started, failed atomic.Uint64
	var ramped time.Time // when the last connection joined in
	for {
		moved, now := own()-ownBefore, time.Now()
		// The burst's many connections win at least half of the link, so traffic
		// beyond that must be local.
		trace.Add(now, moved+min(moved, other()-otherBefore))
		_, took := trace.Moved()
		rate, flat := trace.Level(max(window, took/4))
		if started.Load() < uint64(len(references)) {
			ramped = now
		}
		switch {
		case moved >= largest:
			return min(trace.Pace(), limit), min(trace.Pace(), limit)
		case flat && now.Sub(ramped) >= 2*window, rate >= limit && took >= 2*window, ctx.Err() != nil:
			return min(rate, limit), min(trace.Pace(), limit)
		}
		for started.Load() < min(1+failed.Load()+moved/perConnection, uint64(len(references))) {
			r := references[started.Add(1)-1]
			moving.Go(func() {
				for err := error(nil); err == nil; {
					err = move(ctx, r)
				}
				failed.Add(1)
			})
		}
		delay.For(ctx, sampleEvery)
	}
}

type byteCount struct{ atomic.Uint64 }

func (c *byteCount) Write(p []byte) (int, error) {
	c.Add(uint64(len(p)))
	return len(p), nil
}
