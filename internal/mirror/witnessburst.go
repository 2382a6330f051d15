package mirror

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
)

// While versions are rare, every witness is told of each. In a burst only as many are as /latest needs: the quickest
// half of the peers. The others stand by, and hear of the newest version as their allowance refills.
// See journal/witnesses-in-a-burst.md.
const (
	// A witness is told of burstReports switches in a row, and of one more for each period that passes:
	// peerReportEvery for a peer, and burstEnds for an origin node, which hears from the whole fleet.
	burstReports    = 8
	peerReportEvery = time.Second
	burstEnds       = 5 * time.Second
	// A witness that stands by steps in once /latest has waited that long for the others.
	peerStandsBy   = 250 * time.Millisecond
	originStandsBy = time.Second
)

// An exchange is the last report to a witness.
type exchange struct {
	began time.Time     // zero once it has ended
	took  time.Duration // the last that has ended
}

// cost is the least that the next one is likely to take.
func (e exchange) cost(now time.Time) time.Duration {
	if e.began.IsZero() {
		return e.took
	}
	return max(e.took, now.Sub(e.began))
}

// awaitTurn returns when a witness should be told of the newest version.
// It reports whether that is beyond its allowance, since /latest waits for it.
func (r *reporter) awaitTurn(ctx context.Context, allowance *rate.Limiter, standsBy time.Duration) (needed bool) {
	for !allowance.Allow() {
		if r.isFirstChoice() {
			return true
		}
		version, _ := r.watermark()
		if !delay.For(ctx, standsBy) {
			break
		}
		if r.toldOf(panel.told) < version {
			return true
		}
	}
	return false
}

// isFirstChoice reports whether the witness works, and too few peers that work are quicker.
// An origin node counts as slower than any.
func (r *reporter) isFirstChoice() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	self, peers, now := r.witness.String(), r.panel.peers, time.Now()
	if _, failing := r.failingSince[self]; failing {
		return false
	}
	own, quicker := r.exchanges[self].cost(now), 0
	for _, url := range peers.urls {
		_, failing := r.failingSince[url]
		cost := r.exchanges[url].cost(now)
		if !failing && (!slices.Contains(peers.urls, self) || cost < own || cost == own && url < self) {
			quicker++
		}
	}
	return quicker < max(peers.toTell, 1)
}

// toldOf returns the highest version that enough of some part of the panel know of.
func (w *witnesses) toldOf(part func(panel, map[string]uint64) uint64) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return part(w.panel, w.knows)
}

// awaitRest is for an origin node that has been told that the watermark is rising from some version. It returns the
// watermark once that has stayed the same for burstEnds, or after as long if the peers have taken over.
func (w *witnesses) awaitRest(ctx context.Context, from uint64) uint64 {
	for began := time.Now(); ; {
		version, raised := w.watermark()
		if time.Since(began) >= burstEnds && w.toldOf(panel.peersTold) >= from || !awaitOrTimeout(ctx, raised, burstEnds) {
			return version
		}
	}
}
