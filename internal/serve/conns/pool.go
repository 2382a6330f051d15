package conns

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// poolPatience is how long a request waits for its part of a Pool.
const poolPatience = 5 * time.Second

// A Pool is a resource of which no host may hold more than half.
type Pool struct {
	*semaphore.Weighted
	share int64
}

// NewPool returns a pool of that size.
func NewPool(size int64) *Pool { return &Pool{semaphore.NewWeighted(size), size / 2} }

// AcquireShare takes n for the request whose context this is. It waits a little for them.
func (p *Pool) AcquireShare(ctx context.Context, n int64) (release func(), ok bool) {
	needed := []*semaphore.Weighted{p.Weighted}
	if c := Of(ctx); c != nil {
		share, _ := c.host.shares.LoadOrStore(p, semaphore.NewWeighted(p.share))
		needed = []*semaphore.Weighted{share.(*semaphore.Weighted), p.Weighted}
	}
	ctx, cancel := context.WithTimeout(ctx, poolPatience)
	defer cancel()
	var held []*semaphore.Weighted
	release = func() {
		for _, s := range held {
			s.Release(n)
		}
	}
	for _, s := range needed {
		if s.Acquire(ctx, n) != nil {
			release()
			return nil, false
		}
		held = append(held, s)
	}
	return release, true
}
