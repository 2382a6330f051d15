package transfer

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fetch"
)

const (
	minLanes = 4
	// Half of maxLanes fill 1 Gbit/s at a round trip of 300 ms. The rest take up the
	// slack while connections are new, or batches run late.
	maxLanes = 128
	// With fewer than pacedLanes, TCP alone keeps the link full.
	pacedLanes = maxLanes / 2
	// growth is the lanes added for each batch that shows a need for more. A new
	// connection takes ten round trips to get going, so they are added in bunches.
	growth = 3
	// A lane idles for a round trip between batches. One whose batch lasts fewer
	// than this many round trips is limited by distance and not by the link.
	busyRoundTrips = 8
	// A full batch that is over this soon was limited by the core that checked it.
	// That opens up to coreLanes, which is as many as the store keeps busy.
	briefBatch = 50 * time.Millisecond
	coreLanes  = 22

	// A few lanes take large batches, to idle seldom. Many take smaller ones, to
	// stay near each other in the tree and end together. Paced ones are bursts that the
	// link's queue can take.
	largeBatch, middleBatch, smallBatch = 4 << 20, 2 << 20, 1 << 20

	// A request for more than shortRequest blobs takes a while to send, so the time
	// to its answer says little of the link's queue. One in shortEvery is kept within it.
	shortRequest, shortEvery = 128, 8

	// leadPerLane bounds the objects by which the walker runs ahead of the sealer,
	// at about 100 bytes each. A few lanes keep it short, since sealing costs far
	// less while what it counts is still in the store's table. Many need it long,
	// or one that has lost packets would stop the rest.
	leadPerLane = 2048
	maxLead     = pacedLanes * leadPerLane
	// leastLead is what the smallest step counts for.
	leastLead = 128
	maxSteps  = maxLead / leastLead

	// launchBytes arriving in a round trip open a lane at the start of a copy. It is
	// twice what a new connection sends at once.
	launchBytes = 32 << 10
	// That opens more than a middling link needs, so it is only for a round trip
	// from launchFrom, at which waiting for batches to prove the link takes seconds.
	launchFrom = 200 * time.Millisecond
)

// lanes bounds the batches in flight: many on a long, fast link, and few on a
// slow link or a busy processor, where more would only starve each other and lose
// the tree's order.
//
// On a long, fast link, batches also start at a [pace].
type lanes struct {
	roundTrip func() time.Duration
	crowded   func() bool
	changed   chan struct{} // wakes the walker

	mu              sync.Mutex
	count, fetching int
	booked          int           // steps so far
	lead, arrived   int           // objects in the steps that are not yet sealed, and in those of them that have arrived
	awaited         func()        // retries the step that the sealer is waiting for
	quickest        time.Duration // the soonest answer since the pace was last adjusted, or zero
	far             bool          // the round trip is at least pacedFrom
	pace            pace
	due             time.Time // when the next step may start
	closed          time.Time // when a lane last was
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

// batchLimit is the size at which a batch is full.
type batchLimit struct {
	blobs int
	bytes uint64
}

// limit returns the size of the next batch.
func (l *lanes) limit() batchLimit {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.count == minLanes:
		return batchLimit{fetch.MaxBatch, largeBatch}
	case l.count < pacedLanes:
		return batchLimit{fetch.MaxBatch, middleBatch}
	case l.booked%shortEvery == 0:
		return batchLimit{shortRequest, smallBatch}
	}
	return batchLimit{fetch.MaxBatch, smallBatch}
}

// enter waits until a step may begin. Then leave and sealed follow.
func (l *lanes) enter(ctx context.Context, s step) error {
	l.roundTrip() // the first reading is the truest, with nothing yet in the queues
	for {
		wait, ok := l.book(s)
		if ok {
			return ctx.Err()
		}
		var due <-chan time.Time
		if wait > 0 {
			due = time.After(wait)
		}
		select {
		case <-due:
		case <-l.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// book takes a lane if it may. If only the pace forbids that, it says for how long.
func (l *lanes) book(s step) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetching >= l.count || l.lead >= l.longestLead() {
		return 0, false
	}
	// A third of the lanes ignore the pace, or another's download that keeps the
	// queue long would starve this one.
	if wait = time.Until(l.due); wait > 0 && l.count >= pacedLanes && l.fetching >= l.count/3 {
		return wait, false
	}
	l.fetching++
	l.booked++
	l.lead += lead(s)
	gap := l.pace.gap(s.bytes)
	l.due = time.Now().Add(gap + min(max(wait, -gap), 0)) // a late start is made up for
	return 0, true
}

// longestLead is halved for a near source, whose lost packets hold up little.
func (l *lanes) longestLead() int {
	if l.far {
		return min(l.count*leadPerLane, maxLead)
	}
	return max(l.count/2, minLanes) * leadPerLane
}

// steer adjusts the pace each round trip, until ctx ends. Until the link has been
// full it may also open lanes.
func (l *lanes) steer(ctx context.Context, fetched, received func() uint64) {
	for {
		fetchedBefore, receivedBefore, start := fetched(), received(), time.Now()
		if !delay.For(ctx, max(l.roundTrip(), pacedFrom)) {
			return
		}
		roundTrip, crowded, took := l.roundTrip(), l.crowded(), time.Since(start).Seconds()
		if roundTrip < pacedFrom {
			l.change(func() { l.far, l.pace = false, pace{} }) // the last source may have been far away
			continue
		}
		arriving := float64(fetched()-fetchedBefore) / took
		inFlight := float64(received()-receivedBefore) / took * roundTrip.Seconds()
		l.change(func() {
			l.far = true
			l.pace.observe(arriving, max(l.quickest-roundTrip, 0), roundTrip)
			if l.quickest = 0; l.pace.rate == 0 && roundTrip >= launchFrom && !crowded {
				l.count = max(l.count, min(int(inFlight/launchBytes), maxLanes))
			}
		})
	}
}

// timing returns a context in which a step's request reports how soon it is answered.
func (l *lanes) timing(ctx context.Context, s step) context.Context {
	if len(s.blobs) > shortRequest {
		return ctx
	}
	var asked time.Time // under mu, since a rival request may share the context
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { l.change(func() { asked = time.Now() }) },
		GotFirstResponseByte: func() {
			l.change(func() { l.quickest = min(cmp.Or(l.quickest, time.Hour), time.Since(asked)) })
		},
	})
}

// await says which step the sealer is waiting for.
func (l *lanes) await(s step) { l.change(func() { l.awaited = s.retry }) }

func lead(s step) int { return max(len(s.blobs)+len(s.seals), leastLead) }

// leave says that a step's blobs have arrived.
func (l *lanes) leave(s step, took time.Duration) {
	roundTrip, crowded := l.roundTrip(), l.crowded()
	busy := busyRoundTrips * roundTrip
	l.change(func() {
		// A connection that has lost packets can crawl for 20 s. Before it stops the
		// walker, and so all the others, what it owes is asked of another.
		if l.arrived += lead(s); l.arrived >= maxLead/2 && l.awaited != nil {
			l.awaited()
		}
		if l.fetching--; len(s.blobs) == 0 {
			return
		}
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

func (l *lanes) sealed(s step) {
	l.change(func() { l.lead, l.arrived = l.lead-lead(s), l.arrived-lead(s) })
}

func (l *lanes) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	select {
	case l.changed <- struct{}{}:
	default:
	}
}
