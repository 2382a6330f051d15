package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// A download fetches one kind of signed document beside the rounds, since on a slow link that can outlast many.
type download struct {
	ctx     context.Context // the cache's
	running sync.WaitGroup
	busy    atomic.Bool // also for a while after a failure
}

// start runs fetch unless it is running, and then waits for it, but no longer than wait or ctx allows.
func (d *download) start(ctx context.Context, wait time.Duration, fetch func(context.Context) error) {
	if d.busy.Swap(true) {
		return
	}
	waiting, over := context.WithCancel(ctx)
	d.running.Go(func() {
		if err := fetch(d.ctx); err != nil {
			over()
			delay.For(d.ctx, askEvery)
		}
		d.busy.Store(false)
		over()
	})
	delay.For(waiting, wait)
}
