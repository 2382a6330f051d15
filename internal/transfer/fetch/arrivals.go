package fetch

import (
	"sync"

	"github.com/harborline/slipway/internal/transfer/schedule"
)

// arrivals are the verified objects that the scheduler has yet to hear of. It does so before any
// other event. If each took the pool's lock, every connection would stop for every decision.
type arrivals struct {
	mu       sync.Mutex
	queue    []arrival
	reported []arrival // only its memory is kept; under Pool.mu
}

type arrival struct {
	by    *schedule.Request
	want  *schedule.Want
	bytes uint64
}

// add reports whether the job still lacked the object, and whether it now lacks none.
func (a *arrivals) add(j *job, got arrival) (first, last bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if j.closed {
		return false, false
	}
	a.queue = append(a.queue, got)
	if j.arrived[got.want.Index()] {
		return false, false
	}
	j.arrived[got.want.Index()] = true
	j.arrivedCount++
	return true, j.arrivedCount == len(j.arrived)
}

// close lets no more of a job's objects arrive.
func (a *arrivals) close(j *job) {
	a.mu.Lock()
	defer a.mu.Unlock()
	j.closed = true
}

// report empties the queue. The caller holds Pool.mu.
func (a *arrivals) report(to *schedule.Scheduler) {
	a.mu.Lock()
	a.queue, a.reported = a.reported[:0], a.queue
	a.mu.Unlock()
	defer clear(a.reported)
	for _, got := range a.reported {
		if !to.Got(got.by, got.want) || got.by.To > 0 {
			continue
		}
		got.by.Source.Verified += got.bytes
		if got.by.Job.Priority == Staging {
			got.by.Source.Staged += got.bytes
		}
	}
}
