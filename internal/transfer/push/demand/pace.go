package demand

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// Tick is how often a receiver calls [Demand.Review].
	Tick = 50 * time.Millisecond
	// A push may be given up when it has run for stallTicks at under leastPace, or for slowTicks at under 1/slowShare
	// of the link. The sync can then turn to relays that have no lanes, and knows what to do in an overloaded fleet.
	stallTicks, leastPace = 12, FastFrom * 3 / 4
	slowTicks, slowShare  = 30, 3
	// Asking is expected to take askingDelay, and askingFactor times as long as the link needs.
	askingDelay, askingFactor = time.Second, 1.5
	// The standby is called when the push has run for standbyTicks at under standbyShare of the link.
	standbyTicks, standbyShare = 3, 0.6
	// A review that is over a tick late shows that the host is short of CPU, for starvedFactor times as long.
	starvedFactor, longestStarved = 8, 3 * time.Second
	// measurable is the least time in which a push shows the link's rate.
	measurable = 150 * time.Millisecond
)

// A sample is how many bytes of new shreds had come by some time.
type sample struct {
	at    time.Time
	bytes int
}

// pace returns the rate over the last so many ticks, and whether there have been that many.
func (d *Demand) pace(ticks int) (_ units.Rate, known bool) {
	last := len(d.samples) - 1
	if ticks > last {
		return 0, false
	}
	from, to := d.samples[last-ticks], d.samples[last]
	return units.Rate(float64(to.bytes-from.bytes) / to.at.Sub(from.at).Seconds()), true
}

// Review takes the push's pace on a link of that rate, and reports whether it should be given up.
func (d *Demand) Review(link units.Rate, now time.Time) (stalled bool) {
	if late := now.Sub(d.samples[len(d.samples)-1].at) - Tick; late > Tick {
		d.starvedUntil = later(d.starvedUntil, now.Add(min(starvedFactor*late, longestStarved)))
	}
	d.samples = append(d.samples, sample{now, d.bytes})
	d.askForShare(now)
	if d.crawlsFrom > 0 {
		return d.reviewCrawl()
	}
	if d.starved(now) {
		return now.Sub(d.lastNew) > 2*longestStarved
	}
	if !d.Clogged() {
		d.disinherit(now)
		d.rescue(now)
	}
	link = min(link, relayRate)
	if pace, known := d.pace(standbyTicks); known && float64(pace) < standbyShare*float64(cmp.Or(link, relayRate)) && d.calledAt == 0 && d.hasStandby() {
		d.calledAt = len(d.samples)
	}
	stalled = d.tooSlow(link, now)
	if stalled && d.groupStarved(now) {
		d.crawlsFrom = len(d.samples)
		return false
	}
	return stalled
}

// tooSlow reports whether asking would be quicker. That loses nearly all that has come, and a push that waits for
// busy feeders speeds up as their other followers finish. So the more it has brought, the longer it is given.
func (d *Demand) tooSlow(link units.Rate, now time.Time) bool {
	needed := d.layout.Groups * d.layout.Needed
	asking := askingDelay.Seconds() + askingFactor*float64(needed*d.layout.ShredSize())/float64(max(cmp.Or(link, relayRate), FastFrom))
	under := func(ticks int, rate units.Rate) bool {
		pace, known := d.pace(ticks)
		return known && pace < rate && float64(d.lacks()*d.layout.ShredSize()) > asking*float64(pace)
	}
	ticks := stallTicks + (slowTicks-stallTicks)*(needed-d.lacks())/needed
	if under(ticks/2, leastPace) && d.allSending(now) {
		return true // so it is the link that is slow
	}
	return len(d.samples) > d.calledAt+stallTicks && (under(ticks, leastPace) || under(slowTicks, link/slowShare))
}

// LinkSeemsSlow reports whether a push ran at under leastPace, though every feeder was sending and the mirror had CPU to spare.
func (d *Demand) LinkSeemsSlow() bool {
	silent := func(f debtor) bool { return f.share > 0 && !f.Absent && f.Shreds == 0 }
	rate := d.Rate()
	return rate > 0 && rate < leastPace && d.starvedUntil.IsZero() && !slices.ContainsFunc(d.feeders, silent)
}

// starved reports whether the mirror has lately been kept from running. Its feeders then only look slow, and may be
// as short of CPU themselves. Asking for more, or giving up what has come, would only add to everyone's work.
func (d *Demand) starved(now time.Time) bool { return now.Before(d.starvedUntil) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// allSending reports whether there are several feeders, and none that owes shreds has fallen silent.
func (d *Demand) allSending(now time.Time) bool {
	sending := 0
	for i := range d.feeders {
		if f := &d.feeders[i]; f.owed > 0 && !f.Absent {
			if f.silence(now) >= memory {
				return false
			}
			sending++
		}
	}
	return sending >= enoughFeeders
}

func (d *Demand) hasStandby() bool {
	return slices.ContainsFunc(d.feeders, func(f debtor) bool { return f.Standby && f.Heard })
}

// Rate returns what the link had carried by the last review, or 0 if it is too soon to say. That counts
// from the start: a later span may have bytes that waited in the sockets while the process didn't run.
func (d *Demand) Rate() units.Rate {
	ticks := len(d.samples) - 1
	if d.samples[ticks].at.Sub(d.samples[0].at) < measurable {
		return 0
	}
	rate, _ := d.pace(ticks)
	return rate
}
