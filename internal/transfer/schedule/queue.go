package schedule

import (
	"slices"
	"time"
)

const (
	// A link is judged by what it has carried in queueSample, and once in single file by queuedSample, since TCP then pauses for long.
	queueSample  = 4 * time.Second
	queuedSample = 32 * time.Second
	// Under leastQueuedRate, in bytes a second, it is more likely that the sources drip.
	leastQueuedRate = 500
	// A request that is answered within unqueued has met no long queue.
	unqueued = time.Second
)

// singleFile says when a reader makes one request at a time. On a link of a few kB a second, the first flights of several
// connections overfill the queue. TCP then waits ever longer, and asking again only adds to that.
// See journal/bugs/reads-fail-behind-a-long-queue.md.
type singleFile struct {
	allowed, on bool
	// The sample that is being taken.
	since time.Time
	bytes int
	// busy is when there last was a job.
	busy time.Time
}

func (f *singleFile) end(now time.Time) { f.on, f.since, f.bytes = false, now, 0 }

// judgeQueue begins or ends single file. It begins only once the origin has had its turn, and has done no better.
func (s *Scheduler) judgeQueue(now time.Time) {
	f := &s.singleFile
	if now.Sub(f.busy) > queueSample {
		f.end(now)
	}
	if len(s.jobs) > 0 {
		f.busy = now
	}
	span := now.Sub(f.since)
	rate := float64(f.bytes) / max(span, queueSample).Seconds()
	switch {
	case rate >= 2*dripRate:
		f.on = false
	case span < queueSample, f.on && span < queuedSample:
		return
	case f.on:
		f.on = rate >= leastQueuedRate
	default:
		stuck := len(s.requests) > 1 && now.Sub(s.requests[0].created) > queueSample-unqueued
		f.on = f.allowed && stuck && rate >= leastQueuedRate && rate < dripRate && s.supply.starved() && s.waiting()
	}
	f.since, f.bytes = now, 0
}

// isQueued reports whether a request may only be waiting behind its source's others.
func (s *Scheduler) isQueued(r *Request, now time.Time) bool {
	return s.singleFile.on && now.Sub(r.Source.lastByte) < s.idleTimeout
}

// thin returns the requests to cancel, so that only the one that has most lately brought a byte goes on.
func (s *Scheduler) thin() (cancel []*Request) {
	if !s.singleFile.on {
		return nil
	}
	running := slices.DeleteFunc(slices.Clone(s.requests), func(r *Request) bool { return r.cancelled || r.Complete() || r.trialOf > 0 })
	slices.SortStableFunc(running, func(a, b *Request) int { return b.lastProgress().Compare(a.lastProgress()) })
	for _, r := range running[min(len(running), 1):] {
		r.cancelled = true
		cancel = append(cancel, r)
	}
	return cancel
}

func (r *Request) lastProgress() (at time.Time) {
	if r.received > 0 {
		return r.lastByte
	}
	return at
}
