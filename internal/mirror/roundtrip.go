package mirror

import (
	"context"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// withRoundTrips returns a context in which each request reports how long it
// took from getting a connection to the first byte of its reply.
func withRoundTrips(ctx context.Context, report func(time.Duration)) context.Context {
	var sent atomic.Pointer[time.Time]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { sent.Store(new(time.Now())) },
		GotFirstResponseByte: func() { report(time.Since(*sent.Load())) },
	})
}

// roundTripSamples is how many check-ins the distance to the origin is the least of.
const roundTripSamples = 3

// roundTrips keeps the latest samples. It has a lock of its own, since they come
// from the HTTP transport's goroutines, which can outlive a request.
type roundTrips struct {
	mu      sync.Mutex
	samples []time.Duration
}

func (r *roundTrips) add(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.samples[max(0, len(r.samples)+1-roundTripSamples):]
	r.samples = append(kept, max(took, 1)) // zero would say that there is none
}

// least returns the shortest sample, or zero if there is none.
func (r *roundTrips) least() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.samples) == 0 {
		return 0
	}
	return slices.Min(r.samples)
}
