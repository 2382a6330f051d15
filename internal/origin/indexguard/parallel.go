package indexguard

import (
	"context"
	"runtime"
	"sync"
)

// inParallel runs some tasks, each with a finder for a view, and returns the error of the first that has one. Those after it are stopped.
func inParallel(ctx context.Context, v view, count int, task func(f *finder, i int) error) error {
	type worker struct {
		at   int
		stop context.CancelFunc
	}
	var (
		mu      sync.Mutex
		next    int
		failed  = count
		verdict error
		running sync.WaitGroup
		workers = make([]worker, min(count, runtime.GOMAXPROCS(0)))
	)
	begin := func(w *worker) bool {
		mu.Lock()
		defer mu.Unlock()
		w.at, next = next, next+1
		return w.at < failed && ctx.Err() == nil
	}
	fail := func(at int, err error) {
		mu.Lock()
		defer mu.Unlock()
		if at < failed {
			failed, verdict = at, err
		}
		for _, other := range workers {
			if other.at > failed {
				other.stop()
			}
		}
	}
	for i := range workers {
		w := &workers[i]
		ctx, stop := context.WithCancel(ctx)
		mu.Lock()
		w.stop = stop
		mu.Unlock()
		running.Go(func() {
			defer stop()
			for f := v.finder(ctx); begin(w); {
				if err := task(f, w.at); err != nil {
					fail(w.at, err)
				}
			}
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return verdict
}
