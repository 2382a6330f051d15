package origin

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/origin/state"
)

// Each publisher has a share of what the leader has, so that one that runs wild holds
// up only itself. Package lease has its share of the disk. These go by key, so that
// a revoked one takes nothing from its successor.

// perPublisher limits how many calls of one kind each publisher has under way.
type perPublisher struct {
	limit int64
	byKey sync.Map // of *semaphore.Weighted
}

func (p *perPublisher) acquire(ctx context.Context, by credential.Identity) (release func(), err error) {
	found, _ := p.byKey.LoadOrStore(by.Key, semaphore.NewWeighted(p.limit))
	own := found.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { own.Release(1) }, nil
}

const (
	fruitlessBurst     = state.MaxRequests / 4
	fruitlessPerSecond = 1
)

// A fruitlessLimit paces each publisher's decisions that make no version: settles,
// refusals and no-ops. They cost it nothing, and [state.MaxRequests] of them would
// have the log forget every request of the others, those under way included.
type fruitlessLimit struct {
	byKey sync.Map // of *rate.Limiter
}

func (f *fruitlessLimit) wait(ctx context.Context, by credential.Identity) error {
	if by.Role == credential.Admin {
		return nil
	}
	found, _ := f.byKey.LoadOrStore(by.Key, rate.NewLimiter(fruitlessPerSecond, fruitlessBurst))
	return found.(*rate.Limiter).Wait(ctx)
}
