package transfer

import (
	"cmp"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/fetch"
)

// crowded reports whether work is queueing for this process's cores.
func crowded() bool {
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() >= uint64(runtime.GOMAXPROCS(0))
}

// distance returns a gauge of the lowest round trip to the pool's first source.
// The pool's own estimate includes queues that grow with the batches in flight,
// so by that measure every lane would call for another.
func distance(p *fetch.Pool) func() time.Duration {
	var mu sync.Mutex
	lowest := map[string]time.Duration{}
	return func() time.Duration {
		sources, now := p.Sources(), p.RoundTrip()
		if len(sources) == 0 {
			return now
		}
		mu.Lock()
		defer mu.Unlock()
		first := sources[0].String()
		lowest[first] = min(cmp.Or(lowest[first], now), now)
		return lowest[first]
	}
}
