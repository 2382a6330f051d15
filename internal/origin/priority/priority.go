// Package priority lets a version's bytes go past those of stages on an origin node.
//
// Hundreds of builders can fill a node's link or cores, and neither TCP nor Go's scheduler would give a fix
// more than one builder's share. So uploads to stages take only the cores that are left over, and all of their
// bytes pause while a version's pass. journal/fix-among-builders.md has what each gains.
package priority

import (
	"context"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// Step is how many bytes move between two visits to the gate. A smaller version pauses nothing.
	Step = 64 << 10
	// Each byte of a version pauses the stages for pausePerByte, so a publisher that is slow or stuck holds nothing up.
	pausePerByte = 500 * time.Nanosecond
	// maxAhead is about how long a routine publish takes from its last byte until far holders have it.
	maxAhead = 1200 * time.Millisecond
	// However many versions come, the stages are paused for at most this share of the time.
	maxShare = 0.5
)

// Records are those of one call.
type Records = iter.Seq2[object.Record, error]

// A Gate holds the stages' bytes back. It is safe for concurrent use.
type Gate struct {
	yielding sync.Mutex

	mu      sync.Mutex
	opensAt time.Time
	budget  *rate.Limiter // in microseconds of pause
}

// NewGate returns one that is open.
func NewGate() *Gate {
	return &Gate{budget: rate.NewLimiter(maxShare*1e6, int(maxAhead.Microseconds()))}
}

// First passes on a version's records, and pauses the stages for them.
func (g *Gate) First(records Records) Records { return inSteps(records, g.PauseFor) }

// Last passes on a stage's records, and yields between them.
func (g *Gate) Last(ctx context.Context, records Records) Records {
	return inSteps(records, func(int) { g.Yield(ctx) })
}

func inSteps(records Records, step func(bytes int)) Records {
	return func(yield func(object.Record, error) bool) {
		bytes := 0
		for record, err := range records {
			if bytes += len(record.Data); bytes >= Step {
				step(bytes)
				bytes = 0
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

// PauseFor pauses the stages for so many bytes of a version.
func (g *Gate) PauseFor(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	left := max(g.opensAt.Sub(now), 0)
	more := min(time.Duration(bytes)*pausePerByte, maxAhead-left).Truncate(time.Microsecond)
	if g.budget.AllowN(now, int(more.Microseconds())) {
		g.opensAt = now.Add(left + more)
	}
}

// OpensAt returns the end of the latest pause.
func (g *Gate) OpensAt() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.opensAt
}

// Wait returns once there is no pause, or ctx has ended.
func (g *Gate) Wait(ctx context.Context) {
	for {
		left := time.Until(g.OpensAt())
		if left <= 0 || !delay.For(ctx, left) {
			return
		}
	}
}

// Yield is Wait that also lets just one caller go on each time that all other goroutines have had a turn. With
// a core to spare that is at once. So builders queue here, and not for the cores, where all would wait behind them.
func (g *Gate) Yield(ctx context.Context) {
	g.Wait(ctx)
	g.yielding.Lock()
	defer g.yielding.Unlock()
	runtime.Gosched()
}
