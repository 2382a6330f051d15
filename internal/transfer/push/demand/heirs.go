package demand

import (
	"slices"
	"time"
)

const (
	// A holder lags if it has given under a lagFactor'th as much of its share as one that is half done,
	// or has fallen silent in the first half.
	lagFactor = 8
	// Parity makes up for a fifth of the slots. Beyond spareSlots, too little of it is left for lost packets.
	spareSlots = 0.13
)

// progress is how much of its own share a feeder has given.
func (f *debtor) progress() float64 { return float64(f.Shreds) / float64(max(f.share, 1)) }

// bestProgress is that of the relay that is furthest on. The origin is a hop ahead of them, and counts only if none has kept up at all.
func (d *Demand) bestProgress() float64 {
	var relays, origin float64
	for _, f := range d.feeders {
		if !f.Origin {
			relays = max(relays, f.progress())
		} else if f.share > 0 {
			origin = max(origin, f.progress())
		}
	}
	if lagFactor*relays < origin {
		return origin
	}
	return relays
}

// disinherit deals out the shares of holders that lag, if parity can't make up for them. Nobody else
// has those shreds, so each must be fetched from the origin by one holder. All mirrors work out alike
// which that is, and ask it for them.
func (d *Demand) disinherit(now time.Time) {
	best := d.bestProgress()
	if best < 0.5 || now.Sub(d.samples[0].at) < originPatience {
		return
	}
	var heirs, lagging []int
	var lost float64
	for i := range d.feeders {
		switch f := &d.feeders[i]; {
		case f.Holder == 0 || f.Absent:
		case lagFactor*f.progress() >= min(best, 1) && (f.progress() >= 0.5 || f.silence(now) < originPatience):
			heirs = append(heirs, i)
		case !f.Origin:
			lagging, lost = append(lagging, i), lost+fraction(f.Slots)*(1-f.progress())
		}
	}
	if lost <= spareSlots || len(heirs) == 0 {
		return
	}
	legacies := map[int][]int{}
	for index, debtor := range d.debtors {
		if slices.Contains(lagging, debtor) && d.layout.In(d.feeders[debtor].Slots, index) {
			heir := d.heirOf(index, heirs)
			legacies[heir] = append(legacies[heir], index)
		}
	}
	fromOrigin := 0
	for heir, legacy := range legacies {
		if d.feeders[heir].Origin {
			fromOrigin += len(legacy)
		}
	}
	if fromOrigin > d.allowance { // too many lag for the fault to be theirs
		return
	}
	d.allowance -= fromOrigin
	for heir, legacy := range legacies {
		d.give(heir, now, legacy...)
	}
}

// heirOf chooses by rendezvous hashing, so mirrors that differ about one heir still agree on the others' shreds.
// The origin's nodes all stand for the mirror itself, and take turns.
func (d *Demand) heirOf(index int, heirs []int) int {
	claim := func(heir int) uint64 { return rank(d.feeders[heir].Holder, index) }
	var first []int
	for _, heir := range heirs {
		if len(first) == 0 || claim(heir) > claim(first[0]) {
			first = append(first[:0], heir)
		} else if claim(heir) == claim(first[0]) {
			first = append(first, heir)
		}
	}
	return first[index/d.layout.Groups%len(first)]
}
