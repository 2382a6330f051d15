package delay

import (
	"context"
	"time"
)

// firstBeat differs between processes, so that they don't act in step.
var firstBeat = time.Now()

// NextBeat returns the next of the moments, a period apart, that all of a process's callers share.
// Waking an idle process costs more than most periodic work does, so loops that keep the beat cost as much as one.
func NextBeat(period time.Duration) time.Time {
	now := time.Now()
	return now.Add(period - (now.Sub(firstBeat)%period+period)%period) // a test's clock may be before the first
}

// Beat is [For] until [NextBeat].
func Beat(ctx context.Context, period time.Duration) bool {
	return For(ctx, time.Until(NextBeat(period)))
}
