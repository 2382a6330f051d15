package retention

import (
	"math"
	"time"
)

// Race is a mirror's position when a newer version than its target is known.
type Race struct {
	// Left is what the target still lacks, in bytes.
	Left uint64
	// NewestLeft is the same for the newest version, or [Unmeasured]. It is
	// worth measuring only when the tree has shrunk since the target.
	NewestLeft uint64
	// Rate is recent progress in bytes a second, or 0 if there is none to go by.
	Rate float64
	// Superseded is how long ago a newer version than the target was announced.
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
func (r Race) KeepTarget() bool {
	heldFor := 2*r.Period - r.Superseded
	switch {
	case r.Expired || heldFor <= 0 || r.NewestLeft < r.Left:
		return false
	case r.Rate == 0 || float64(r.Left)/r.Rate <= heldFor.Seconds():
		return true
	}
	// The target is out of reach, but so is the newest for now. Each jump costs
	// a walk of what is unfinished, so don't make one for every publish.
	return r.Superseded < Extension(r.Period)
}

// Cutoffs divides a long transfer into passes, longest-unchanged files first:
// those are the likeliest to be in whichever version is finally finished. Each
// pass takes the files stamped at or before its cutoff. The ages fall by a
// factor of four from half a year, and the last pass takes everything.
func Cutoffs(targetStamp int64) []int64 {
	var cutoffs []int64
	for age := int64(1) << 24; age > 0; age /= 4 {
		cutoffs = append(cutoffs, targetStamp-age)
	}
	return append(cutoffs, math.MaxInt64)
}
