package fetch

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/units"
)

// meter follows one request's progress.
type meter struct {
	pool   *Pool
	relay  bool // the source is not a last resort
	moved  atomic.Uint64
	byByte atomic.Bool // a [Transport] reports the bytes, so records need not be counted

	mu        sync.Mutex
	held      time.Duration // spent waiting for this process and not for the source
	heldSince time.Time     // zero unless it is waiting now
}

type meterKey struct{}

// attach returns a context through which an HTTP request reports to m. If the
// source may wait before it answers, a late answer says nothing of the link.
func (m *meter) attach(ctx context.Context, mayWait bool) context.Context {
	start := time.Now()
	var connected atomic.Int64 // since start
	return httptrace.WithClientTrace(context.WithValue(ctx, meterKey{}, m), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			took := time.Since(start)
			connected.Store(int64(took))
			m.pool.withLink(func(l *link) {
				if !info.Reused && l.roundTrip == 0 {
					l.sawRoundTrip(took)
				}
			})
		},
		GotFirstResponseByte: func() {
			took := time.Since(start) - time.Duration(connected.Load())
			m.pool.withLink(func(l *link) {
				if !mayWait || l.roundTrip == 0 || took < l.roundTrip+basePatience {
					l.sawRoundTrip(took)
				}
			})
		},
	})
}

func (m *meter) add(n int) {
	m.moved.Add(uint64(n))
	m.pool.moved.Add(uint64(n))
	m.credit(n)
}

// credit counts bytes towards what relays have supplied.
func (m *meter) credit(n int) {
	if m.relay {
		m.pool.relayed.Add(int64(n))
	}
}

// hold runs work that keeps the request from reading, so that the source isn't
// blamed for the time.
func (m *meter) hold(work func() error) error {
	m.mu.Lock()
	m.heldSince = time.Now()
	m.mu.Unlock()
	err := work()
	m.mu.Lock()
	m.held += time.Since(m.heldSince)
	m.heldSince = time.Time{}
	m.mu.Unlock()
	return err
}

func (m *meter) timeHeld() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heldSince.IsZero() {
		return m.held
	}
	return m.held + time.Since(m.heldSince)
}

// Transport wraps the HTTP transport of a pool's sources. It lets the pool see
// each byte arrive, where otherwise one large object on a slow link would look
// like a stall. All responses together are read no faster than limit; zero
// means no limit.
func Transport(base http.RoundTripper, limit units.Rate) http.RoundTripper {
	t := &transport{base: base}
	if limit > 0 {
		t.limiter = rate.NewLimiter(rate.Limit(limit), max(int(limit/20), 512)) // bursts of 50 ms
	}
	return t
}

type transport struct {
	base    http.RoundTripper
	limiter *rate.Limiter
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	m, _ := request.Context().Value(meterKey{}).(*meter)
	body := &meteredBody{ReadCloser: response.Body, ctx: request.Context(), limiter: t.limiter, meter: m, start: time.Now()}
	if m != nil {
		m.byByte.Store(true)
		m.pool.withLink(func(l *link) { body.guess = l.capacity / 8 }) // others may share the link
	}
	response.Body = body
	return response, nil
}

type meteredBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter // nil without a limit
	meter   *meter        // nil unless a pool made the request
	start   time.Time
	read    int
	guess   float64 // the rate, until something has been read
}

// piece is what has lately taken 150 ms to arrive. net/http returns from reading
// a chunked body only with a full buffer or at the end of a chunk, so on a slow
// link a large read would look like seconds of silence.
func (b *meteredBody) piece() int {
	const span, least = 150 * time.Millisecond, 2 << 10
	if b.read == 0 {
		return max(least, int(b.guess*span.Seconds()))
	}
	return max(least, int(float64(b.read)*float64(span)/float64(span+time.Since(b.start))))
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.limiter != nil {
		p = p[:min(len(p), b.limiter.Burst())]
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), b.piece())])
	b.read += n
	if b.meter != nil {
		b.meter.add(n)
	}
	if b.limiter != nil {
		if waitErr := b.pay(n); waitErr != nil {
			return n, waitErr
		}
	}
	return n, err
}

func (b *meteredBody) pay(n int) error {
	wait := func() error { return b.limiter.WaitN(b.ctx, n) }
	if b.meter == nil {
		return wait()
	}
	return b.meter.hold(wait)
}
