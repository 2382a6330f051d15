package mirror

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// withRoundTrips returns a context in which each reply reports how long after the first request it began.
// Several may share the context, and a sample that was too short would be believed for hours.
func withRoundTrips(ctx context.Context, report func(time.Duration)) context.Context {
	var sent atomic.Pointer[time.Time]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { sent.CompareAndSwap(nil, new(time.Now())) },
		GotFirstResponseByte: func() { report(time.Since(*sent.Load())) },
	})
}

// distanceLife is how long a short round trip to the origin is believed without being seen again. It outlasts
// the load of a large stage, which would otherwise move the mirror to another region just when it is fetching.
const distanceLife = 12 * time.Hour

// roundTrips keeps the shortest sample. It has a lock of its own, since they come
// from the HTTP transport's goroutines, which can outlive a request.
type roundTrips struct {
	mu                sync.Mutex
	current, previous time.Duration // the shortest of this period of distanceLife, and of the last
	since             time.Time
}

func (r *roundTrips) add(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	took = max(took, 1) // zero would say that there is none
	if time.Since(r.since) > distanceLife {
		r.current, r.previous, r.since = took, cmp.Or(r.current, took), time.Now()
	}
	r.current = min(r.current, took)
}

// least returns the shortest sample, or zero if there is none.
func (r *roundTrips) least() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.current, r.previous)
}
