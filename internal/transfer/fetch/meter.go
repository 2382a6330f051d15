package fetch

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// meter follows one request's progress. The request's own goroutine writes it,
// and the pool reads it before each decision.
type meter struct {
	pool  *Pool
	rate  float64 // of the pool, when the request began
	piece int     // see [schedule.Request]

	mu      sync.Mutex
	seen    schedule.Progress
	metered bool // a [Transport] reports the bytes, so records need not be counted
	conn    net.Conn
	waiting *waitingRead // nil between reads
}

// waitingRead is a read of a body that has yet to return. It may wait for a whole object, so that
// the process wakes seldom. A slow connection would then look like one that has stopped.
type waitingRead struct {
	arrivals func() int
	lookedAt time.Time
	arrived  int
}

// lookEvery is how often the socket of a waiting read is looked at.
const lookEvery = 40 * time.Millisecond

type meterKey struct{}

// attach returns a context through which an HTTP request reports to m.
func (m *meter) attach(ctx context.Context, replied func(after time.Duration)) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, meterKey{}, m), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			m.change(func() { m.seen.Sent, m.conn = time.Now(), info.Conn })
		},
		GotFirstResponseByte: func() { replied(time.Since(m.progress().Sent)) },
	})
}

func (m *meter) change(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *meter) progress() schedule.Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.waiting
	if w == nil {
		return m.seen
	}
	if time.Since(w.lookedAt) >= lookEvery {
		w.lookedAt = time.Now()
		// TLS and chunks add bytes that aren't the body's.
		if arrived := w.arrivals()*15/16 - 256; arrived > w.arrived {
			w.arrived, m.seen.LastByte = arrived, w.lookedAt
		}
	}
	p := m.seen
	p.Bytes += w.arrived
	return p
}

func (m *meter) beginRead() {
	m.change(func() { m.waiting = &waitingRead{arrivals: wire.Arrivals(m.conn), lookedAt: time.Now()} })
}

func (m *meter) add(n int) {
	m.pool.received.Add(uint64(n))
	m.change(func() {
		m.waiting = nil
		m.seen.Bytes += n
		m.seen.LastByte = time.Now()
	})
}

// addUnmetered counts a record's bytes, unless they were counted as they arrived.
func (m *meter) addUnmetered(n int) {
	if !m.metered {
		m.add(n)
	}
}

// pause runs work that keeps the request from reading, so that the source isn't
// blamed for the time.
func (m *meter) pause(work func() error) error {
	start := time.Now()
	m.change(func() { m.seen.HeldSince = start })
	defer m.change(func() {
		m.seen.HeldSince = time.Time{}
		m.seen.Held += time.Since(start)
	})
	return work()
}

// Transport wraps the HTTP transport of a pool's sources. It lets the pool see
// each byte arrive, where otherwise one large object on a slow link would look
// like a stall. All responses together are read no faster than limit; zero
// means no limit.
func Transport(base http.RoundTripper, limit units.Rate) *MeteredTransport {
	t := &MeteredTransport{base: base}
	t.SetLimit(limit)
	return t
}

// MeteredTransport is what [Transport] returns.
type MeteredTransport struct {
	base    http.RoundTripper
	limiter atomic.Pointer[rate.Limiter] // nil without a limit
}

// SetLimit replaces the limit, for responses under way too.
func (t *MeteredTransport) SetLimit(limit units.Rate) {
	var limiter *rate.Limiter
	if limit > 0 {
		limiter = rate.NewLimiter(rate.Limit(limit), max(int(limit/20), 512)) // bursts of 50 ms
	}
	t.limiter.Store(limiter)
}

// Limited reports whether there is a limit.
func (t *MeteredTransport) Limited() bool { return t.limiter.Load() != nil }

// RoundTrip implements [http.RoundTripper].
func (t *MeteredTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	m, _ := request.Context().Value(meterKey{}).(*meter)
	body := &meteredBody{ReadCloser: response.Body, ctx: request.Context(), limiter: &t.limiter, meter: m, start: time.Now()}
	if m != nil {
		m.metered = true
		body.least = m.piece
		body.guess = m.rate / 8 // others may share the link
	}
	response.Body = body
	return response, nil
}

type meteredBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *atomic.Pointer[rate.Limiter]
	meter   *meter // nil unless a pool made the request
	start   time.Time
	read    int
	guess   float64 // this body's share of the link's rate
	least   int     // of a piece
}

// piece is what has lately taken 150 ms to arrive. A read of a body returns only
// with a full buffer or at the end of a chunk, so on a slow
// link a large read would look like seconds of silence.
func (b *meteredBody) piece() int {
	const span, least = 150 * time.Millisecond, 2 << 10
	observed := float64(b.read) / (span + time.Since(b.start)).Seconds()
	return max(least, b.least, int(max(observed, b.guess)*span.Seconds()))
}

func (b *meteredBody) Read(p []byte) (int, error) {
	limiter := b.limiter.Load()
	if limiter != nil {
		p = p[:min(len(p), limiter.Burst())]
	}
	if b.meter != nil && b.least > 0 {
		b.meter.beginRead()
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), b.piece())])
	b.read += n
	if b.meter != nil {
		b.meter.add(n)
	}
	if limiter != nil {
		if waitErr := b.pay(limiter, n); waitErr != nil {
			return n, waitErr
		}
	}
	return n, err
}

func (b *meteredBody) pay(limiter *rate.Limiter, n int) error {
	wait := func() error { return limiter.WaitN(b.ctx, n) }
	if b.meter == nil {
		return wait()
	}
	return b.meter.pause(wait)
}
