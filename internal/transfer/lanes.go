package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
)

const (
	minLanes = 4
	// maxLanes fill 1 Gbit/s at a round trip of 300 ms.
	maxLanes = 64
	// growth is the lanes added for each batch that shows a need for more. A new
	// connection takes ten round trips to get going, so they are added in bunches.
	growth = 3
	// A lane idles for a round trip between batches. One whose batch lasts fewer
	// than this many round trips is limited by distance and not by the link.
	busyRoundTrips = 8
	// A full batch that is over this soon was limited by the core that checked it.
	// That opens up to coreLanes, which is as many as one walker keeps busy.
	briefBatch = 50 * time.Millisecond
	coreLanes  = 16

	// A few lanes take large batches, to idle seldom. Many take smaller ones, to
	// stay near each other in the tree and end together.
	largeBatch = 4 << 20
	smallBatch = 2 << 20

	// leadPerLane bounds the objects by which the walker runs ahead of the sealer,
	// at about 100 bytes each. A few lanes keep it short, since sealing costs far
	// less while what it counts is still in the store's table. Many need it long,
	// or one that has lost packets would stop the rest.
	leadPerLane = 2048
	// leastLead is what the smallest step counts for.
	leastLead = 128
	maxSteps  = maxLanes * leadPerLane / leastLead

	// Starts are spaced so that this share of the lanes is in use, and the rest
	// can take up the slack when batches run late.
	pacedShare = 0.87
	// A batch that lasts longer than this many round trips is waiting for a full
	// link, which is no reason to ask later.
	pacedRoundTrips = 5
)

// lanes bounds the batches in flight: many on a long, fast link, and few on a
// slow link or a busy processor, where more would only starve each other and lose
// the tree's order.
//
// Many lanes also start their batches at even gaps. Left alone they fall into
// step, and then overrun the link's queue and leave it empty by turns.
type lanes struct {
	roundTrip func() time.Duration
	crowded   func() bool
	changed   chan struct{} // wakes the walker

	mu                    sync.Mutex
	count, fetching, lead int
	usual                 time.Duration // that a batch takes, over the last few in each lane
	due                   time.Time     // when the next may start
	closed                time.Time     // when a lane last was
}

func newLanes(roundTrip func() time.Duration) *lanes {
	return &lanes{roundTrip: roundTrip, crowded: crowded, changed: make(chan struct{}, 1), count: minLanes}
}

// opened reports whether there are more lanes than the least.
func (l *lanes) opened() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count > minLanes
}

// batchBytes returns the size at which a batch is full.
func batchBytes(opened bool) uint64 {
	if opened {
		return smallBatch
	}
	return largeBatch
}

// enter waits until a step may begin. Then leave and sealed follow.
func (l *lanes) enter(ctx context.Context, s step) error {
	l.roundTrip() // the first reading is the truest, with nothing yet in the queues
	for {
		if wait, ok := l.book(s); ok {
			if wait > 0 {
				delay.For(ctx, wait)
			}
			return ctx.Err()
		}
		select {
		case <-l.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// book takes a lane if one is free, and says how soon it may be used.
func (l *lanes) book(s step) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetching >= l.count || l.lead >= l.count*leadPerLane {
		return 0, false
	}
	l.fetching++
	l.lead += lead(s)
	if l.count == minLanes || l.usual < briefBatch || !s.full {
		return 0, true
	}
	wait = max(time.Until(l.due), 0)
	l.due = time.Now().Add(wait + time.Duration(float64(l.usual)/(pacedShare*float64(l.count))))
	return wait, true
}

func lead(s step) int { return max(len(s.blobs)+len(s.seals), leastLead) }

// leave says that a step's blobs have arrived.
func (l *lanes) leave(s step, took time.Duration) {
	roundTrip, crowded := l.roundTrip(), l.crowded()
	busy := busyRoundTrips * roundTrip
	l.change(func() {
		if l.fetching--; len(s.blobs) == 0 {
			return
		}
		l.usual += (min(took, pacedRoundTrips*roundTrip) - l.usual) / time.Duration(3*l.count)
		switch {
		case crowded:
			l.count = max(l.count-1, minLanes)
		case took < busy, s.full && took < briefBatch && l.count < coreLanes:
			l.count = min(l.count+growth, maxLanes)
		// Slow batches end in a crowd. Closing a lane for each would leave the link
		// to a few connections that have learnt only a small share of it.
		case took > 2*max(busy, briefBatch) && l.count > minLanes && time.Since(l.closed) > busy:
			l.count, l.closed = l.count-1, time.Now()
		}
	})
}

func (l *lanes) sealed(s step) { l.change(func() { l.lead -= lead(s) }) }

func (l *lanes) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	select {
	case l.changed <- struct{}{}:
	default:
	}
}
