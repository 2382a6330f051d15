package mirror

import (
	"context"
	"net/http/httptrace"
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
