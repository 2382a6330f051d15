package session

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/read/session/silence"
)

// However short its timeout, a read waits leastSilence for its only server. Given several it waits
// failoverTime, in which it gets past frozen mirrors to the origin.
const (
	leastSilence = time.Second
	failoverTime = 6 * time.Second
)

func (r *Reader) newSilence() *silence.Clock { return r.lastByte.NewClock(r.silenceLimit()) }

func (r *Reader) silenceLimit() time.Duration {
	if len(r.opts.Mirrors) == 1 {
		return max(r.opts.Timeout, leastSilence)
	}
	return max(r.opts.Timeout, failoverTime)
}

// timed gives a read its clock, unless it is part of one that has one.
func (r *Reader) timed(ctx context.Context) context.Context {
	if silence.Of(ctx) != nil {
		return ctx
	}
	return r.newSilence().Attach(ctx)
}

// wait runs a read's clock until done, as [silence.Clock.Wait] does.
func (r *Reader) wait(ctx context.Context) (_ context.Context, done func()) {
	ctx = r.timed(ctx)
	return silence.Of(ctx).Wait(ctx)
}
