package retention

import (
	"math"
	"time"
)

// Position is where a mirror stands when it hears of a version newer than its target, the
// version that it is syncing to.
type Position struct {
	// Left is what the target still lacks, in bytes.
	Left uint64
	// NewestLeft is the same for the newest version, or [Unmeasured].
	NewestLeft uint64
	// Pace is the mirror's progress so far.
	Pace Pace
	// Superseded is how long the mirror has run since it heard of a newer version.
	Superseded time.Duration
	// Period is the target's retention.
	Period time.Duration
	// Expired says that the origin no longer has the target.
	Expired bool
}

// Unmeasured stands for a number of bytes that is not known.
const Unmeasured = math.MaxUint64

// KeepTarget reports whether a mirror should finish its target rather than jump
// to the newest version. Jumping loses nothing that the two share, but a mirror
// that always jumps may never finish anything.
func (r Position) KeepTarget() bool {
	switch {
	case r.Expired || r.NewestIsCloser():
		return false
	case r.InReach():
		return true
	}
	// The target can't arrive in time, but the newest version is no closer. Each jump costs a
	// walk of the unfinished tree, and a pace measured over a short time may be wrong, so jump
	// at most once in a quarter of a period.
	return r.Superseded < r.Period/4
}

// NewestIsCloser reports whether the newest version needs fewer bytes than the target, as it may
// after a revert. The margin of 5% allows for the two having been measured at different times.
func (r Position) NewestIsCloser() bool { return r.NewestLeft < r.Left-r.Left/20 }

// MostlyObsolete reports whether most of what the target lacks is of no use to the newest
// version. Otherwise a jump should first finish the objects under way.
func (r Position) MostlyObsolete() bool { return r.NewestLeft < r.Left/2 }

// InReach reports whether the target can arrive while holds still keep it.
func (r Position) InReach() bool {
	rate := r.Pace.optimisticRate()
	return !r.Expired && (rate == 0 || float64(r.Left) <= rate*(sum(r.Period, r.Period)-r.Superseded).Seconds())
}

// WorthKeeping reports whether a change of target leaves so much of a tree
// behind that it should be kept for a retention, in case the change is a mistake
// that gets reverted. before and after are the bytes held of each target.
func WorthKeeping(before, after, treeSize uint64) bool { return before > after+treeSize/20 }

// Pace follows the rate of a mirror's transfers. The zero value has seen none.
type Pace struct {
	recent, sustained float64 // bytes a second
	observed          time.Duration
}

// Observe takes the bytes that arrived in the time since the last call.
func (p *Pace) Observe(bytes uint64, elapsed, period time.Duration) {
	p.observed += elapsed
	average := func(rate *float64, memory time.Duration) {
		weight := min(1, elapsed.Seconds()/min(p.observed, memory).Seconds())
		*rate += weight * (float64(bytes)/elapsed.Seconds() - *rate)
	}
	average(&p.recent, time.Minute)
	average(&p.sustained, period/2)
}

// Rate is that of about the last minute, in bytes a second.
func (p Pace) Rate() float64 { return p.recent }

// optimisticRate is the higher of the recent and the long-run rate. It errs high on purpose:
// giving up a target wrongly may cost days, and a link that is slow every evening would cause
// that daily. Keeping a target too long costs little.
func (p Pace) optimisticRate() float64 { return max(p.recent, p.sustained) }

// TakesLongerThan reports whether that many bytes would take longer than d.
func (p Pace) TakesLongerThan(bytes uint64, d time.Duration) bool {
	return float64(bytes) > p.recent*d.Seconds()
}
