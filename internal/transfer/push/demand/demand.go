// Package demand decides which feeder a receiver expects each shred of a bundle from.
// It has no socket or clock.
//
// Each feeder begins by owing the shreds in its slots. One that is running out of work takes over
// half of what the slowest still owes. The slowest isn't told: it works from the front, and the
// other from the back. So a feeder that freezes, trickles or withholds needs no timeout.
package demand

import (
	"time"

	"github.com/harborline/slipway/internal/format/shred"
)

const (
	// A feeder takes from one that owes over imbalance times as much, and at least leastTaken shreds.
	imbalance  = 3
	leastTaken = 4
	// originPatience is how long an origin node is left idle before it takes from a relay. Relays
	// are a hop behind it, so it would otherwise take from them in every transfer.
	originPatience = 200 * time.Millisecond
	// inFlightPatience is the same for taking from a feeder that may have sent all that it owes.
	inFlightPatience = 40 * time.Millisecond
	nobody           = -1
)

// A Feeder is one of a receiver's sources.
type Feeder struct {
	Slots shred.Slots
	// Lanes is how many connections lead to it. Each may have a few shreds on their way.
	Lanes int
	// Origin says that it is an origin node, which all regions share.
	Origin bool
	// Absent says that it will send nothing. It owes only the slots that no other has.
	Absent bool
}

// An Account is what one feeder has given.
type Account struct {
	Shreds      int
	First, Last time.Time
	owed        int
	// allowance is how much more an origin node may take from relays.
	allowance int
}

// Demand is the state of one bundle at one receiver.
type Demand struct {
	layout   shred.Layout
	feeders  []Feeder
	accounts []Account
	debtors  []int // by shred: the feeder that owes it, or nobody
	lacking  []int // by group
	short    int   // groups that lack any
}

// New returns the demand for a bundle of which nothing has come.
func New(layout shred.Layout, feeders []Feeder) *Demand {
	d := &Demand{layout: layout, feeders: feeders, accounts: make([]Account, len(feeders)), short: layout.Groups}
	for range layout.Groups {
		d.lacking = append(d.lacking, layout.Needed)
	}
	for index := range layout.Count() {
		d.debtors = append(d.debtors, nobody)
		for i, feeder := range feeders {
			if layout.In(feeder.Slots, index) && (!feeder.Absent || d.debtors[index] == nobody) {
				d.assign(index, i)
				d.accounts[i].allowance++
			}
		}
	}
	return d
}

func (d *Demand) assign(index, to int) {
	if from := d.debtors[index]; from != nobody {
		d.accounts[from].owed--
	}
	if d.debtors[index] = to; to != nobody {
		d.accounts[to].owed++
	}
}

// Got notes a verified shred from a feeder.
func (d *Demand) Got(feeder, index int, isNew bool, now time.Time) {
	a := &d.accounts[feeder]
	if a.Shreds++; a.Shreds == 1 {
		a.First = now
	}
	a.Last = now
	if !isNew {
		return
	}
	d.assign(index, nobody)
	group := index % d.layout.Groups
	if d.lacking[group]--; d.lacking[group] == 0 {
		d.short--
		for i := group; i < len(d.debtors); i += d.layout.Groups {
			d.assign(i, nobody)
		}
	}
}

// Enough reports whether the bundle can be decoded.
func (d *Demand) Enough() bool { return d.short == 0 }

// Account returns what a feeder has given.
func (d *Demand) Account(feeder int) Account { return d.accounts[feeder] }

// Rebalance returns the further shreds to ask a feeder for, if any.
func (d *Demand) Rebalance(feeder int, now time.Time) (more []int) {
	f, a := d.feeders[feeder], &d.accounts[feeder]
	low := 2 * f.Lanes
	if f.Origin {
		low = 0
	}
	if a.Shreds == 0 || a.owed > low {
		return nil
	}
	slowest := d.slowest(!f.Origin || (a.allowance > 0 && now.Sub(a.Last) >= originPatience), f.Origin)
	if slowest == nobody || d.accounts[slowest].owed <= imbalance*a.owed {
		return nil
	}
	if d.accounts[slowest].owed <= 2*d.feeders[slowest].Lanes && now.Sub(a.Last) < inFlightPatience {
		return nil
	}
	count := max((d.accounts[slowest].owed-a.owed+1)/2, leastTaken)
	if f.Origin && !d.feeders[slowest].Origin { // it has waited, and its next turn is far off
		count = min(d.accounts[slowest].owed, a.allowance)
		a.allowance -= count
	}
	for index := len(d.debtors) - 1; index >= 0 && len(more) < count; index-- {
		if d.debtors[index] == slowest {
			d.assign(index, feeder)
			more = append(more, index)
		}
	}
	return more
}

// slowest returns the feeder that owes most, among the relays, the origin's nodes or both.
// Only the origin's nodes take from each other: no relay has a holder's share before it does.
func (d *Demand) slowest(relays, nodes bool) int {
	slowest := nobody
	for i, f := range d.feeders {
		eligible := (f.Origin && nodes) || (!f.Origin && relays)
		if eligible && (slowest == nobody || d.accounts[i].owed > d.accounts[slowest].owed) {
			slowest = i
		}
	}
	return slowest
}
