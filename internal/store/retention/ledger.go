// Package retention decides how long versions are kept, and which version a slow mirror syncs
// to. It has no clock: callers tell it how much monotonic time has passed while they ran.
// Downtime and a wrong wall clock go uncounted, so they can lengthen retention but never
// shorten it.
//
// In a [Ledger], a version is in one of three states:
//
//   - Newest. It has no deadline and never expires.
//   - Superseded. Its deadline is one period after it was superseded. A read near the deadline
//     is a "hold", which moves the deadline back by one [Extension], to at most two periods in
//     all.
//   - Due. Its deadline has passed. The caller expires it and then removes it, unless a tag spares it.
//
// Invariant: a deadline never moves earlier, and one too far off to be written is [Forever].
package retention

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Forever is longer than any retention.
const Forever = time.Duration(math.MaxInt64)

// Extension is what one hold adds: an hour under a retention of 48 h, and in
// proportion under others. Very short retentions get up to a second, so that a
// reader can keep up.
func Extension(period time.Duration) time.Duration {
	return max(period/48, min(period/8, time.Second))
}

// RenewEvery is how often a reader must name a version to keep it held.
func RenewEvery(period time.Duration) time.Duration { return Extension(period) / 2 }

// TickEvery is how often a ledger should be advanced. A version may outlive its
// deadline by two ticks.
func TickEvery(period time.Duration) time.Duration {
	return min(max(Extension(period), 50*time.Millisecond), time.Minute)
}

// Counted returns how much running time to count for a sleep that should have lasted at most
// one tick. If the sleep took far longer, the process was frozen. Readers could not renew their
// holds meanwhile, so none of that time counts.
func Counted(slept, tick time.Duration) time.Duration {
	if slept > 2*tick {
		return 0
	}
	return min(slept, tick)
}

// Ledger holds one deadline for each retained version. The zero value is empty,
// and its JSON form is stored.
type Ledger struct {
	// Now is all the time counted so far.
	Now time.Duration `json:"now"`
	// Terms is in version order. The last is the newest, which never expires.
	Terms []Term `json:"terms"`
}

// Term is one version's retention.
type Term struct {
	Version uint64        `json:"version"`
	Period  time.Duration `json:"period"`
	// Deadline is zero until the first Advance after the version is superseded.
	// Holds raise it, but never past Limit.
	Deadline time.Duration `json:"deadline,omitempty"`
	Limit    time.Duration `json:"limit,omitempty"`
	// TagOnly says that its own time is over, and only a tag has kept it.
	TagOnly bool `json:"spared,omitempty"`
}

// Add records a version, superseding those below it. Adding one again does nothing.
func (l *Ledger) Add(version uint64, period time.Duration) {
	i, found := l.search(version)
	if found {
		return
	}
	if 0 < i && i == len(l.Terms) {
		// The newest has a deadline if a later version has been lost. Its time starts again.
		l.Terms[i-1].Deadline = 0
		l.Terms[i-1].Limit = 0
	}
	l.Terms = slices.Insert(l.Terms, i, Term{Version: version, Period: period})
}

// Advance counts elapsed time. A version that was superseded since the last call starts its
// term now, not at the last call: it was still the newest for an unknown part of the elapsed
// time.
func (l *Ledger) Advance(elapsed time.Duration) {
	l.Now += max(elapsed, 0)
	for i := range len(l.Terms) - 1 {
		if t := &l.Terms[i]; t.Deadline == 0 {
			t.Deadline = sum(l.Now, t.Period)
			t.Limit = sum(t.Deadline, t.Period)
		}
	}
}

// Spare keeps tagged versions from being due. It follows each Advance. One that
// it has kept gets a whole period more once it is no longer tagged.
func (l *Ledger) Spare(tagged func(version uint64) bool) {
	for i := range len(l.Terms) - 1 {
		t := &l.Terms[i]
		if due := t.Deadline != 0 && t.Deadline <= l.Now; (t.TagOnly || due) && tagged(t.Version) {
			*t = Term{Version: t.Version, Period: t.Period, TagOnly: true}
		}
	}
}

// AddTagOnly is Add for an old version that is wanted only for a tag.
func (l *Ledger) AddTagOnly(version uint64, period time.Duration) {
	if i, found := l.search(version); !found {
		l.Terms = slices.Insert(l.Terms, i, Term{Version: version, Period: period, TagOnly: true})
	}
}

// IsTagOnly returns a version's [Term.TagOnly].
func (l *Ledger) IsTagOnly(version uint64) bool {
	i, found := l.search(version)
	return found && l.Terms[i].TagOnly
}

// Restart gives a version a whole period from the next Advance, unless it has longer.
func (l *Ledger) Restart(version uint64) {
	if t := l.startedTerm(version); t != nil && t.Deadline-l.Now <= t.Period {
		t.Deadline, t.Limit = 0, 0
	}
}

// RestartBetween is Restart for the versions from first up to, but not including, end.
func (l *Ledger) RestartBetween(first, end uint64) {
	for i, _ := l.search(first); i < len(l.Terms) && l.Terms[i].Version < end; i++ {
		l.Restart(l.Terms[i].Version)
	}
}

// sum adds two durations that aren't negative, and stops at Forever.
func sum(a, b time.Duration) time.Duration { return a + min(b, Forever-a) }

// NeedsHold reports whether a read of version would extend it.
func (l *Ledger) NeedsHold(version uint64) bool {
	t := l.startedTerm(version)
	return t != nil && t.Deadline < t.Limit && t.Deadline-l.Now < 4*Extension(t.Period)
}

// Hold extends a version that is near its expiry, and reports whether it did.
func (l *Ledger) Hold(version uint64) bool {
	if !l.NeedsHold(version) {
		return false
	}
	t := l.startedTerm(version)
	t.Deadline = min(sum(max(t.Deadline, l.Now), Extension(t.Period)), t.Limit)
	return true
}

// Due lists the versions whose time is up, which the newest's never is. They stay due until removed.
func (l *Ledger) Due() (versions []uint64) {
	for _, t := range l.Terms[:max(len(l.Terms)-1, 0)] {
		if t.Deadline != 0 && t.Deadline <= l.Now {
			versions = append(versions, t.Version)
		}
	}
	return versions
}

// Remove forgets a version that has been expired.
func (l *Ledger) Remove(version uint64) {
	switch i, found := l.search(version); {
	case found && i == 0: // the usual case, which moves nothing
		l.Terms = l.Terms[1:]
	case found:
		l.Terms = slices.Delete(l.Terms, i, i+1)
	}
}

// Versions lists the retained versions, oldest first.
func (l *Ledger) Versions() []uint64 {
	versions := make([]uint64, len(l.Terms))
	for i, t := range l.Terms {
		versions[i] = t.Version
	}
	return versions
}

func (l *Ledger) search(version uint64) (int, bool) {
	return slices.BinarySearchFunc(l.Terms, version, func(t Term, v uint64) int { return cmp.Compare(t.Version, v) })
}

// startedTerm returns version's term if it has begun.
func (l *Ledger) startedTerm(version uint64) *Term {
	if i, found := l.search(version); found && l.Terms[i].Deadline != 0 {
		return &l.Terms[i]
	}
	return nil
}
