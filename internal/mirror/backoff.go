package mirror

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

const firstPause = 20 * time.Millisecond

// backoff spaces out retries, up to its longest pause.
type backoff struct{ longest, last time.Duration }

func (b *backoff) next() time.Duration {
	b.last = min(max(2*b.last, firstPause), b.longest)
	return jitter(b.last)
}

func (b *backoff) pause(ctx context.Context) { delay.For(ctx, b.next()) }

func (b *backoff) reset() { b.last = 0 }

// jitter varies d by up to a quarter either way, so that mirrors don't act in step.
func jitter(d time.Duration) time.Duration { return d - d/4 + rand.N(d/2+1) }
