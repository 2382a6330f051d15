package pool

import (
	"sync"
	"time"
)

// A Recency says how lately a mirror must have answered a probe, for a download to be sent there.
// It matters when a mirror fails and its long poll stays open, or the poll's close is late.
type Recency int

const (
	// Lately is within a fraction of a second. It costs a mirror in use no wait.
	Lately Recency = iota
	// WithinRoundTrip is as close as probes can follow each other. A run of requests seldom waits.
	WithinRoundTrip
	// AfterRequest is by a probe that began after the request, and so after any failure that its client has seen. It costs a round trip.
	AfterRequest
	recencies
)

// A need is the [Recency] that a request has been granted, and the times that it counts from.
type need struct {
	Recency
	requested, after time.Time
}

// Each stricter [Recency] is granted while it is wanted no more than strictASecond times, or strictBurst at once.
const (
	strictASecond = 1000
	strictBurst   = 500
)

// A probeBudget keeps a crowd from becoming as many probes. Refused requests count too,
// so a crowd waits for no probes at all, rather than some of it at random.
type probeBudget struct {
	mu        sync.Mutex
	paidUntil [recencies]time.Time
}

// grant returns the recency that can be afforded.
func (b *probeBudget) grant(want Recency, now time.Time) Recency {
	if want == Lately {
		return want
	}
	const cost = time.Second / strictASecond
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(b.paidUntil[want].Sub(now), 0)
	b.paidUntil[want] = now.Add(min(owed+cost, 2*strictBurst*cost))
	if owed > strictBurst*cost {
		return Lately
	}
	return want
}
