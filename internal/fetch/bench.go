package fetch

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/fail"
)

const (
	// A source is benched for shortBench, and twice as long at each repeat.
	shortBench = 2 * time.Second
	longBench  = 2 * time.Minute
	// lastResortBench is the longest for a last resort that hasn't lied, since
	// nothing can stand in for it for long.
	lastResortBench = 2 * shortBench
)

// member is a source in its place in the pool.
type member struct {
	Source
	lastResort bool
	origin     bool // it is among the last resorts, even if it has an ordinary place too
	*standing
}

// longestBench is the limit unless the member lies.
func (m *member) longestBench() time.Duration {
	if m.origin {
		return lastResortBench
	}
	return longBench
}

// standing is what the pool remembers of a source, under Pool.mu.
type standing struct {
	benchedUntil time.Time
	lastBench    time.Duration // zero again once the source has done well
	sharing      bool          // it has taken a job as a backup
	restsUntil   time.Time     // from doing so
	outrun       bool          // its bench is only for losing a race, so it stays ahead of the last resorts
	dry          bool          // its bench is for a drought
}

// sidelined reports whether the source is to be asked after even the last resorts.
func (s *standing) sidelined(now time.Time) bool { return now.Before(s.benchedUntil) && !s.outrun }

// rank orders the members, lowest first. In a settled stream, a relay that has
// been benched must win its place back as a backup, which risks only one job.
func (m *member) rank(now time.Time, settled bool) int {
	switch {
	case m.sidelined(now):
		return 3
	case m.lastResort:
		return 2
	case now.Before(m.benchedUntil), settled && m.lastBench > 0 && !m.origin:
		return 1
	}
	return 0
}

// ranked returns the members, best first.
func (p *Pool) ranked() []*member {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	settled := p.stream.lasted(now) >= settledAfter
	return slices.SortedStableFunc(slices.Values(p.members), func(a, b *member) int { return a.rank(now, settled) - b.rank(now, settled) })
}

// Bench sends a source to the back of the list for a while, as the pool does
// when one fails it. It is for failures that the pool doesn't see.
func (p *Pool) Bench(source Source, cause error) {
	members := p.ranked()
	if i := slices.IndexFunc(members, func(m *member) bool { return m.String() == source.String() }); i >= 0 {
		p.bench(members[i], cause)
	}
}

func (p *Pool) bench(m *member, cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lied := errors.Is(cause, fail.ErrCorrupt)
	switch {
	case lied && m.lastBench < longBench:
		p.log.Warn("a source sent wrong data", "source", m.String(), "error", cause)
		p.benchFor(m, longBench, cause)
	case time.Now().Before(m.benchedUntil): // one outage fails many requests
		m.outrun = m.outrun && errors.Is(cause, errBehind)
	default:
		p.benchFor(m, min(max(2*m.lastBench, shortBench), m.longestBench()), cause)
	}
}

func (p *Pool) benchFor(m *member, length time.Duration, cause error) {
	m.lastBench, m.benchedUntil, m.outrun = length, time.Now().Add(length), errors.Is(cause, errBehind)
	m.dry = errors.Is(cause, errDry)
	p.log.Debug("benched a source", "source", m.String(), "for", length, "error", cause)
}

// Failing names the sources that have lied, or been benched twice with no good
// answer between. Once proves little: a source may only have been kept waiting
// by its own. Races lost in a stream are not counted until its end.
func (p *Pool) Failing() (names []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		if m.lastBench > shortBench && (!m.outrun || len(p.stream.jobs) == 0) {
			names = append(names, m.String())
		}
	}
	return names
}

// Pardon forgets the failures of every source but those benched for the longest
// time, as a liar is, or for a drought, which would have to be waited out again.
func (p *Pool) Pardon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		if m.lastBench < longBench && (!m.dry || time.Now().After(m.benchedUntil)) {
			*m.standing = standing{}
		}
	}
}

// commend notes that a source answered a request in full.
func (p *Pool) commend(m *member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(m.benchedUntil) {
		m.lastBench = 0
	}
}
