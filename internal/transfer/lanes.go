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
	// A full batch that is over this soon was limited by the core that checked it.
	briefBatch = 100 * time.Millisecond
	// stepsPerLane bounds how far the walker runs ahead of the sealer, and so its
	// memory: at most 150,000 blobs and as many nodes, at about 100 bytes each.
	// Sealing costs far less while what it counts is still in the store's table.
	stepsPerLane = 3
)

// lanes bounds the batches in flight: many on a long, fast link, and few on a
// slow link or a busy processor, where more would only starve each other and lose
// the tree's order.
type lanes struct {
	roundTrip func() time.Duration
	crowded   func() bool
	changed   chan struct{} // wakes the walker

	mu                        sync.Mutex
	count, fetching, unsealed int
	closed                    time.Time // when a lane last was
}

func newLanes(roundTrip func() time.Duration) *lanes {
	return &lanes{roundTrip: roundTrip, crowded: crowded, changed: make(chan struct{}, 1), count: minLanes}
}

// enter waits until another step may begin. Then leave and sealed follow.
func (l *lanes) enter(ctx context.Context) error {
	l.roundTrip() // the first reading is the truest, with nothing yet in the queues
	for !l.tryEnter() {
		select {
		case <-l.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *lanes) tryEnter() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetching >= l.count || l.unsealed >= l.count*stepsPerLane {
		return false
	}
	l.fetching++
	l.unsealed++
	return true
}

// leave says that a step's blobs have arrived.
func (l *lanes) leave(s step, took time.Duration) {
	busy, crowded := busyRoundTrips*l.roundTrip(), l.crowded()
	l.change(func() {
		switch l.fetching--; {
		case len(s.blobs) == 0:
		case crowded:
			l.count = max(l.count-1, minLanes)
		case took < busy, s.full() && took < briefBatch:
			l.count = min(l.count+growth, maxLanes)
		// Slow batches end in a crowd. Closing a lane for each would leave the link
		// to a few connections that have learnt only a small share of it.
		case took > 2*max(busy, briefBatch) && l.count > minLanes && time.Since(l.closed) > busy:
			l.count, l.closed = l.count-1, time.Now()
		}
	})
}

func (l *lanes) sealed() { l.change(func() { l.unsealed-- }) }

func (l *lanes) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	select {
	case l.changed <- struct{}{}:
	default:
	}
}
