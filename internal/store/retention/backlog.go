package retention

import (
	"math"
	"slices"
	"time"
)

// maxPasses bounds the passes over a backlog. Each pass costs a walk of the tree, so it must
// fetch at least 1/maxPasses of the bytes.
const maxPasses = 50

// Backlog is what a mirror lacks of a version, by the age of its files.
type Backlog struct {
	// Bytes is the total.
	Bytes uint64

	stamps []int64  // upper bounds of the age buckets, ascending
	upTo   []uint64 // upTo[i] is the bytes stamped in (stamps[i-1], stamps[i]]

	// oldest is the lowest stamp seen, and atOldest the bytes that have exactly that stamp.
	// They get a pass of their own: an import gives all files one stamp, so a file that is even
	// a little younger has changed since, and is far likelier to change again.
	oldest   int64
	atOldest uint64
}

// NewBacklog returns an empty backlog for a version with the given stamp. It
// tells apart ages that fall by a factor of four from half a year.
func NewBacklog(stamp int64) *Backlog {
	var stamps []int64
	for age := int64(1) << 24; age > 0; age /= 4 {
		stamps = append(stamps, stamp-age)
	}
	return &Backlog{stamps: append(stamps, math.MaxInt64), upTo: make([]uint64, len(stamps)+1), oldest: math.MaxInt64}
}

// Add counts missing bytes of a file with the given stamp.
func (b *Backlog) Add(stamp int64, size uint64) {
	i, _ := slices.BinarySearch(b.stamps, stamp)
	b.upTo[i] += size
	b.Bytes += size
	if stamp < b.oldest {
		b.oldest = stamp
		b.atOldest = 0
	}
	if stamp == b.oldest {
		b.atOldest += size
	}
}

// Cutoffs divides the backlog into passes, longest-unchanged files first: those
// are the likeliest to be in whichever version is finally finished. Each pass
// takes the files stamped at or before its cutoff, and one more takes the rest.
//
// The order matters only if the target may have to be given up, so a backlog
// that is soon done gets no cutoffs.
func (b *Backlog) Cutoffs(pace Pace, period time.Duration) (cutoffs []int64) {
	if !pace.TakesLongerThan(b.Bytes, period/2) {
		return nil
	}
	var gathered, planned uint64
	consider := func(stamp int64, upTo uint64) {
		if upTo > planned+b.Bytes/maxPasses && upTo < b.Bytes {
			cutoffs = append(cutoffs, stamp)
			planned = upTo
		}
	}
	consider(b.oldest, b.atOldest)
	for i, size := range b.upTo {
		gathered += size
		consider(b.stamps[i], gathered)
	}
	return cutoffs
}
