package transfer

import (
	"context"
	"sync"
	"time"
)

const (
	minLanes = 4
	// maxLanes fill 1 Gbit/s at a round trip of 300 ms, with batches of small files.
	maxLanes = 48
	// growth is the lanes added for each batch that shows a need for more. A new
	// connection takes ten round trips to get going, so they are added in bunches.
	growth = 3
	// A lane idles for a round trip between batches. One whose batch lasts fewer
	// than this many round trips is limited by distance and not by the link.
	busyRoundTrips = 16
)

// lanes bounds the batches in flight: many on a long, fast link, and few on a
// slow one, where more would only starve each other and lose the tree's order.
type lanes struct {
	roundTrip func() time.Duration
	free      chan struct{}

	mu     sync.Mutex
	count  int
	closed time.Time // when a lane last was
}

func newLanes(roundTrip func() time.Duration) *lanes {
	l := &lanes{roundTrip: roundTrip, free: make(chan struct{}, maxLanes), count: minLanes}
	for range l.count {
		l.free <- struct{}{}
	}
	return l
}

// enter waits for a free lane. Call leave when the batch has ended.
func (l *lanes) enter(ctx context.Context) (leave func(), err error) {
	select {
	case <-l.free:
		start := time.Now()
		return func() { l.leave(time.Since(start)) }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *lanes) leave(took time.Duration) {
	busy := busyRoundTrips * l.roundTrip()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case took < busy:
		for range min(growth, maxLanes-l.count) {
			l.count++
			l.free <- struct{}{}
		}
	// Slow batches end in a crowd. Closing a lane for each would leave the link
	// to a few connections that have learnt only a small share of it.
	case took > 2*busy && l.count > minLanes && time.Since(l.closed) > busy:
		l.count, l.closed = l.count-1, time.Now()
		return
	}
	l.free <- struct{}{}
}
