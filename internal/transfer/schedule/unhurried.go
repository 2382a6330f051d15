package schedule

import "slices"

// Unhurried returns the plain bytes that a request asks for, if so much is left that nothing waits for any one of them.
// Otherwise it returns 0. A version beside a stage is always in a hurry.
func (s *Scheduler) Unhurried(r *Request) (bytes int) {
	besideStage := r.Job.Priority != Staging && slices.ContainsFunc(s.jobs, func(j *Job) bool { return j.Priority == Staging })
	if r.state != inLane || r.Job.leads || besideStage || s.left() < longBytes {
		return 0
	}
	return r.bytes
}
