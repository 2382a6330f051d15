package schedule

import "time"

// forgiveEvery is how often a job that a slow source holds up tries the others again.
const forgiveEvery = 2 * time.Second

// forgive lets jobs that wait on a released request ask the sources that have failed or refused them.
// Such a job doesn't fail, so its caller can't try again, and a trickle would hold it for good.
//
// A source that has been forgiven earns no other its chance, or two frozen ones would take
// turns for ever. A job with a version is left to its caller, who reviews it.
func (s *Scheduler) forgive(now time.Time) {
	for _, r := range s.requests {
		job := r.Job
		if r.state != released || r.cancelled || job.spreading() || job.forgiven&r.Source.bit != 0 || now.Sub(job.forgivenAt) < forgiveEvery {
			continue
		}
		job.forgivenAt = now
		others := ^r.Source.bit
		job.forgiven |= job.abandoned & others
		job.abandoned &^= others
		for _, want := range job.open {
			job.forgiven |= want.refused & others
			want.refused &^= others
		}
	}
}
