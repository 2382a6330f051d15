package serve

import (
	"fmt"
	"sync"
	"time"
)

// overloadPeriod is how long a refusal stays among the problems, and the time between log lines.
const overloadPeriod = time.Minute

// overload remembers that requests were turned away for want of connections.
type overload struct {
	mu           sync.Mutex
	last, logged time.Time
}

// note records a refusal, and reports whether it is time for a log line.
func (o *overload) note(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.last = now
	if now.Sub(o.logged) < overloadPeriod {
		return false
	}
	o.logged = now
	return true
}

func (o *overload) recent(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return now.Sub(o.last) < overloadPeriod
}

func (s *Server) noteTurnedAway(now time.Time) {
	s.metrics.turnedAway.Inc()
	if s.overload.note(now) {
		s.Logger.Warn(s.overloadProblem())
	}
}

func (s *Server) overloadProblem() string {
	return fmt.Sprintf("readers are being turned away, since all %d places for them are taken", s.limits.conns.room(reading))
}
