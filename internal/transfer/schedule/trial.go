package schedule

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A fetch that has run for trialAfter at under trialBelowRate, in bytes a second, makes a trial.
	// The wait then doubles each time. That rate is half the slowest link that is planned for.
	trialAfter     = 3 * time.Second
	trialBelowRate = 64e3
	// A trial that is trialMargin times as fast as the fetch shows that the link isn't the limit.
	trialMargin = 4
)

// trials tell a slow source from a slow link. Deadlines follow the link's rate, so a source that
// alone has measured it is never late. One small request to an idle source measures it again.
type trials struct {
	next  time.Time // zero while there is no job
	count int       // since then
}

// startTrial makes a trial's request, if one is due. A sync needs none, since it draws on many peers.
func (s *Scheduler) startTrial(now time.Time) *Request {
	t := &s.trials
	if len(s.jobs) == 0 {
		*t = trials{}
		s.supply.outrun = 0
		return nil
	}
	if t.next.IsZero() {
		t.next = now.Add(trialAfter)
	}
	job := s.jobs[len(s.jobs)-1]
	if now.Before(t.next) || job.spreading() || s.window.limit > 0 || s.window.rate() >= trialBelowRate || !s.waiting() {
		return nil
	}
	idle := slices.DeleteFunc(slices.Clone(s.sources), func(source *Source) bool {
		return source.running > 0 || source.BackedOff(now) || job.abandoned&source.bit != 0
	})
	if len(idle) == 0 {
		return nil
	}
	slices.Reverse(idle) // the origin comes last, and is the likeliest to be quick
	r := newTrial(idle[t.count%len(idle)], job, now)
	t.count++
	t.next = now.Add(trialAfter << t.count)
	if len(r.Wants) == 0 {
		return nil
	}
	r.trialOf = s.window.rate()
	s.start(r, now)
	return r
}

// newTrial asks a source for about a coldRequest from the end of a job, which the others will reach last.
func newTrial(source *Source, job *Job, now time.Time) *Request {
	r := &Request{Source: source, Job: job, Wait: job.Wait}
	for _, want := range slices.Backward(job.wants) {
		if want.done || want.refused&source.bit != 0 {
			continue
		}
		if want.size > coldRequest && want.divisible() && !source.wholeOnly(now) {
			r.Wants = []*Want{want}
			r.To = bits.Len64(want.all() &^ want.got)
			r.From = max(0, r.To-coldRequest/partSize)
			r.bytes = want.size * (r.To - r.From) / want.Parts
			return r
		}
		if r.bytes+want.size <= coldRequest {
			r.Wants = append(r.Wants, want)
			r.bytes += want.size
		}
	}
	return r
}

// judgeTrial takes a quick trial's rate for the link's. The slow sources' requests are then
// late, and the origin is asked until the ordinary sources keep up.
func (s *Scheduler) judgeTrial(r *Request, now time.Time) {
	rate := float64(r.received) / max(now.Sub(r.sent)-r.held, slack).Seconds()
	if rate < trialMargin*r.trialOf {
		return
	}
	s.window.addRate(rate)
	s.supply.outrun = trialMargin * r.trialOf
}
