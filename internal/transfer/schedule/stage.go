package schedule

import "time"

// A stage stands aside for a version: its requests are cancelled, and it makes no more until a little later.
// When versions are frequent that would leave it no time, so it goes on beside small ones, which are asked for first.
const (
	// stagePause spans the gaps between a version's jobs. A stage that began in one would only lose its connections.
	stagePause = 150 * time.Millisecond
	// A stage needs leastStageTurn to get going, or the time in which its link carries stageTurnBytes.
	// Versions are frequent once they have come sooner than that by frequentTurns turns in all.
	leastStageTurn = 3 * time.Second
	stageTurnBytes = 1 << 20
	frequentTurns  = 2
	// A small version is one that the link carries in smallTime, or of leastSmall bytes.
	smallTime  = 100 * time.Millisecond
	leastSmall = 64 << 10
)

// stages is the state of their standing aside.
type stages struct {
	displacing int       // jobs for which they do
	resume     time.Time // until then too
	version    uint64    // the newest that has come
	owedUntil  time.Time // when they would have had a turn for each
}

// displaces notes that some bytes of a version are coming, and reports whether stages must stand aside for them.
func (s *Scheduler) displaces(version uint64, bytes int, now time.Time) bool {
	rate := min(s.window.rate(), fastLink)
	turn := max(leastStageTurn, timeFor(stageTurnBytes, rate))
	owed := max(s.stages.owedUntil.Sub(now), 0)
	if version > s.stages.version {
		owed = min(owed, (frequentTurns+1)*turn) + turn
		s.stages.version, s.stages.owedUntil = version, now.Add(owed)
	}
	return owed <= (frequentTurns+1)*turn || bytes > max(leastSmall, int(rate*smallTime.Seconds()))
}

// preempted reports whether a job must stand aside for a version's.
func (s *Scheduler) preempted(job *Job) bool { return job.Priority == Staging && s.preempting() }

func (s *Scheduler) preempting() bool {
	return s.stages.displacing > 0 || s.clockedAt.Before(s.stages.resume)
}

// ExpectPush has stages stand aside for a while, for so many bytes of a version that come unasked.
func (s *Scheduler) ExpectPush(version uint64, bytes int, length time.Duration, now time.Time) {
	if !s.displaces(version, bytes, now) {
		return
	}
	if !s.preempting() {
		s.supply.startAfresh() // the pause says nothing of the relays
	}
	s.stages.resume = later(s.stages.resume, now.Add(length+stagePause))
}

// stagesAlone reports whether stages are all that is spreading.
func (s *Scheduler) stagesAlone() bool { return s.versionJobs == 0 && !s.transfer.judgedAt.IsZero() }
