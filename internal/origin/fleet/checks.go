package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// checkEvery is about how often a mirror that passes is checked again.
	checkEvery = 2 * time.Minute
	// A check that fails is repeated after firstRetry, and then after twice as
	// long each time, up to lastRetry.
	firstRetry = 250 * time.Millisecond
	lastRetry  = 30 * time.Second
	// failingGrace is how long a mirror that has passed may fail before it is
	// withdrawn, so that a restart or a busy moment moves nobody.
	failingGrace = 7 * time.Second
	// Failures alone withdraw one mirror in withdrawOneIn at most, or fewestWithdrawn
	// of a small fleet. When more fail, the fault is the origin's own network or a
	// crowd of clients, which a shorter list would make worse.
	withdrawOneIn   = 4
	fewestWithdrawn = 3
	// wrongBytesBan is how long a mirror that served wrong bytes stays withdrawn.
	// The next sample might well be right.
	wrongBytesBan = 10 * time.Minute
)

// A Check asks for a mirror's URL to be tried from outside.
type Check struct {
	Name, URL string
	// Version is what the mirror has reported. It must offer that or a later one.
	Version uint64
	// Due is the version that it must at least know of, if it holds none.
	Due uint64
}

// An Outcome is what a Check found.
type Outcome struct {
	// Failure says why the check failed. It is empty if the check passed.
	Failure string
	// WrongBytes says that the failure was a file with other bytes than the origin's.
	WrongBytes bool
	// BadAddress says that the URL led to an address which mirrors may not have.
	BadAddress bool
	// Offered is the version that the mirror offers; zero during its first copy.
	Offered uint64
	// Compared says that a sample of that version matched the origin's copy.
	// Otherwise the origin doesn't hold that version.
	Compared bool
}

// checks is what the checks of one mirror's URL have found.
type checks struct {
	running bool
	next    time.Time // when the next is due

	// passed is the outcome of the last check that passed, or nil if none has or
	// the mirror has been withdrawn since.
	passed    *Outcome
	withdrawn bool
	// harmful says that the last check found wrong bytes or a bad address.
	harmful bool
	// failure is that of the last check, and failingSince the first in that run.
	failure      string
	failingSince time.Time
	retry        time.Duration
}

// listed reports whether m may be offered to clients.
func (m *member) listed(now time.Time) bool {
	return m.verified(now) && m.takesReaders()
}

// verified reports whether m is running, and was seen to give the origin's bytes.
func (m *member) verified(now time.Time) bool {
	return m.alive(now) && m.checks.passed != nil && m.checks.passed.Compared
}

// whyUnlisted explains what the admin or the checks hold against m, if anything.
func (m *member) whyUnlisted() string {
	passed := m.checks.passed
	switch {
	case m.barred:
		return unlistedByAdmin
	case passed == nil:
		return m.checks.failure
	case passed.Offered > 0 && !passed.Compared:
		return fmt.Sprintf("it offers version %d, which the origin no longer holds", passed.Offered)
	}
	return ""
}

// awaitsCheck reports whether m may be about to pass its first check.
func (m *member) awaitsCheck() bool {
	return m.URL != "" && m.checks.passed == nil && m.checks.retry < 2*checkInSoon
}

// reviseChecks brings the next check forward if a report gives reason to. It
// must be called before the report is recorded.
func (m *member) reviseChecks(report Report, now time.Time) {
	if now.Before(m.bannedUntil) && report.URL == m.URL {
		return
	}
	restarted := m.Advised && !report.Advised
	advanced := report.Version > m.Version
	switch {
	case report.URL != m.URL:
		m.checks = checks{running: m.checks.running, next: m.bannedUntil}
		if now.Before(m.bannedUntil) {
			m.checks.failure = "it served wrong bytes at another URL"
			m.checks.retry = lastRetry
		}
	case !m.verified(now) && (restarted || advanced):
		m.checks.next = now
	}
}

// DueChecks returns up to limit checks to start. Each must be ended by [Register.Checked].
func (r *Register) DueChecks(limit int, now time.Time) []Check {
	r.mu.Lock()
	defer r.mu.Unlock()
	var due []Check
	for _, m := range slices.AppendSeq(slices.Clip(r.sorted), maps.Values(r.caches)) {
		if len(due) == limit {
			break
		}
		if m.URL != "" && m.alive(now) && !m.Spent && !m.checks.running && !now.Before(m.checks.next) {
			m.checks.running = true
			due = append(due, Check{Name: m.name, URL: m.URL, Version: m.Version, Due: r.due})
		}
	}
	return due
}

// Checked records the outcome of a check.
func (r *Register) Checked(check Check, outcome Outcome, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.find(check.Name)
	if m == nil {
		return
	}
	m.checks.running = false
	if outcome.WrongBytes {
		m.bannedUntil = now.Add(wrongBytesBan)
		m.checks.next = m.bannedUntil
	}
	if check.URL != m.URL {
		return
	}
	if outcome.Failure == "" {
		m.pass(outcome, now)
	} else {
		m.fail(outcome, now)
		lasting := now.Sub(m.checks.failingSince) >= failingGrace
		if m.checks.passed != nil && (m.checks.harmful || (lasting && (m.cache || r.mayWithdraw(now)))) {
			m.checks.passed = nil
			m.checks.withdrawn = true
		}
	}
	r.noteUsable(m)
}

func (m *member) pass(outcome Outcome, now time.Time) {
	// Mirrors that were first checked together drift apart.
	wait := checkEvery*3/4 + time.Duration(m.hash%uint64(checkEvery/2))
	if !outcome.Compared && m.Version > outcome.Offered {
		wait = 0 // it advanced during the check
	}
	m.checks = checks{passed: &outcome, next: now.Add(wait)}
}

func (m *member) fail(outcome Outcome, now time.Time) {
	c := &m.checks
	if c.failure == "" {
		c.failingSince = now
	}
	c.failure = oneLine(outcome.Failure, maxSentence)
	c.harmful = outcome.WrongBytes || outcome.BadAddress
	if outcome.WrongBytes {
		c.retry = lastRetry
		return
	}
	c.retry = min(cmp.Or(2*c.retry, firstRetry), lastRetry)
	c.next = now.Add(c.retry)
}

// mayWithdraw reports whether few enough mirrors are withdrawn to add one more.
func (r *Register) mayWithdraw(now time.Time) bool {
	var inUse, withdrawn int
	for _, m := range r.sorted {
		switch {
		case !m.alive(now):
		case m.checks.passed != nil:
			inUse++
		case m.checks.withdrawn && !m.checks.harmful:
			withdrawn++
		}
	}
	return withdrawn < max(fewestWithdrawn, (inUse+withdrawn)/withdrawOneIn)
}
