package fetch

import (
	"errors"
	"slices"
	"time"
)

// A tree carries a long transfer at the rate of the worst relay on each path,
// and a race helps only against one that is several times too slow. So each
// backup also takes one job at a time, for whatever it holds already. A mirror
// that keeps up finds nothing there, and one that lags draws on three uplinks.
// Since nobody waits for a backup, two mirrors can't wait for each other.

const (
	// settledAfter is how long a stream of jobs runs before backups share in it,
	// and longAfter before its lost races say nothing of the next stream.
	settledAfter = 2 * time.Second
	longAfter    = 10 * time.Second
	// sharingWait asks as a follower does, but for nothing that is yet to arrive.
	sharingWait = time.Millisecond
	// A backup is left alone for sharingRest if it was not ahead; for fullRest if it
	// was slower than the other jobs' sources, which means that it sent at its own
	// children's expense; and for stragglerRest if it didn't finish its answer.
	sharingRest   = 2 * time.Second
	fullRest      = 10 * time.Second
	stragglerRest = 30 * time.Second
	// fullShare lengthens fullRest to that many times the job, which on a slow link takes seconds.
	fullShare = 10
)

var errStraggled = errors.New("held up the jobs that came after it")

// stream is the pool's jobs for arriving objects. It is under Pool.mu.
type stream struct {
	jobs         []*job // oldest first
	began, ended time.Time
	relayed      int64 // the pool's count when it began
	// The longest that the jobs last abandoned, and those before them, had gone unfed.
	waited    time.Duration
	abandoned time.Time
}

func (s *stream) lasted(now time.Time) time.Duration {
	if len(s.jobs) == 0 {
		return 0
	}
	return now.Sub(s.began)
}

// enter adds a job to the stream. It returns a backup to try first, or nil.
func (p *Pool) enter(j *job) *member {
	members := p.ranked()
	p.mu.Lock()
	defer p.mu.Unlock()
	s, now := &p.stream, time.Now()
	if len(s.jobs) == 0 && now.Sub(s.ended) > basePatience/4 {
		s.began, s.relayed = now, p.relayed.Load()
	}
	// A caller that keeps changing its target must not start the wait afresh each time.
	if now.Sub(s.abandoned) < j.wait {
		j.waited = s.waited
	}
	if s.jobs = append(s.jobs, j); s.lasted(now) < settledAfter || p.fedByOrigin() {
		return nil
	}
	for i, m := range members {
		if i > 0 && !m.origin && !m.sharing && now.After(m.restsUntil) && now.After(m.benchedUntil) {
			m.sharing = true
			return m
		}
	}
	return nil
}

// fedByOrigin reports whether the pool's first choice is the origin, whose link
// is there for it, while other relays' are for their children. The caller holds mu.
func (p *Pool) fedByOrigin() bool { return len(p.members) > 0 && p.members[0].origin }

// leave takes a job out of the stream. A relay that falls behind in a long one
// loses every race until its end, through no fault of its own.
func (p *Pool) leave(j *job) {
	unfinished := len(j.remaining(nil, false)) > 0
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.stream
	s.jobs, s.ended = slices.DeleteFunc(s.jobs, func(other *job) bool { return other == j }), time.Now()
	// A job that is being fed is seen to be only once in each spell of patience.
	if unfed := s.ended.Sub(j.fed); unfinished && unfed > p.link.patience() {
		if s.ended.Sub(s.abandoned) >= j.wait {
			s.waited = 0
		}
		s.waited, s.abandoned = max(s.waited, j.waited+unfed), s.ended
	}
	if len(s.jobs) > 0 || s.ended.Sub(s.began) < longAfter {
		return
	}
	for _, m := range p.members {
		if m.outrun {
			m.lastBench, m.benchedUntil = 0, time.Time{}
		}
	}
}

// release frees a backup for another job.
func (p *Pool) release(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := int64(a.moved.Load())
	others := p.relayed.Load() - a.relayed - own
	switch a.member.sharing = false; {
	case a.unanswered.Load() > 0:
		a.member.restsUntil = time.Now().Add(stragglerRest)
	case len(a.refused) > 0:
		a.member.restsUntil = time.Now().Add(sharingRest)
	case own*int64(len(p.stream.jobs)-1) < others:
		a.member.restsUntil = time.Now().Add(max(fullRest, fullShare*time.Since(a.started)))
	}
}

// straggles reports whether the job's requests get far less than its share of
// the stream. No race would be called while the others fill the link, but every
// mirror below this one is waiting for those objects. Only the oldest job's can
// be expected to have arrived, or those that a backup holds.
func (j *job) straggles() bool {
	p, a := j.pool, j.running[0]
	p.mu.Lock()
	defer p.mu.Unlock()
	if j.wait == 0 || p.stream.jobs[0] != j && !a.sharing || time.Since(a.started) < 2*p.link.patience() {
		return false
	}
	share := (p.relayed.Load() - j.window.relayed) / int64(len(p.stream.jobs))
	var gain uint64
	for _, a := range j.running {
		gain += a.gain()
	}
	return int64(gain)*2*clearMargin < share
}

// mayRelieve reports whether m is worth leaving a straggler for.
func (j *job) mayRelieve(m *member) bool {
	j.pool.mu.Lock()
	defer j.pool.mu.Unlock()
	return j.running[0].sharing || m != nil && !m.origin && m.lastBench == 0
}
