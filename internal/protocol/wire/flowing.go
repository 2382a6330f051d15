package wire

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// leastRate is the bytes a second that keep a [WhileFlowing] context alive.
	leastRate = 1000
	// flowPiece bounds a read, which may return only once its buffer is full.
	flowPiece = 2 * leastRate
)

// WhileFlowing is [context.WithTimeout] for requests whose replies can be large. The time that is left
// grows again as their bytes arrive, up to patience. So a slow link finishes, and a silent or trickling server doesn't.
func WhileFlowing(parent context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	f := &flow{outer: flowOf(parent), patience: patience, deadline: time.Now().Add(patience)}
	f.timer = time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, flowKey{}, f), func() {
		f.timer.Stop()
		cancel(nil)
	}
}

type flow struct {
	outer    *flow // or nil
	patience time.Duration
	timer    *time.Timer

	mu       sync.Mutex
	deadline time.Time
}

type flowKey struct{}

func flowOf(ctx context.Context) *flow {
	f, _ := ctx.Value(flowKey{}).(*flow)
	return f
}

// arrived counts some bytes. f may be nil.
func (f *flow) arrived(n int) {
	for ; f != nil; f = f.outer {
		f.mu.Lock()
		left := min(time.Until(f.deadline)+time.Duration(n)*time.Second/leastRate, f.patience)
		f.deadline = time.Now().Add(left)
		f.timer.Reset(left)
		f.mu.Unlock()
	}
}

// endOf returns the error of a context that has ended, which for a flow that has dried up is a timeout.
func endOf(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}
