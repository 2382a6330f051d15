// Package delay waits for as long as a context allows.
package delay

import (
	"context"
	"time"
)

// For waits, and reports whether ctx outlasted the wait.
func For(ctx context.Context, wait time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	}
	return ctx.Err() == nil
}

// Every calls work now and then at intervals, until ctx ends.
func Every(ctx context.Context, interval time.Duration, work func()) {
	for {
		work()
		if !For(ctx, interval) {
			return
		}
	}
}
