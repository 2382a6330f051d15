// Package demand decides which feeder a receiver expects each shred of a bundle from.
// It has no socket or clock.
//
// Each feeder begins by owing the shreds in its slots. One that is running out of work takes over
// half of what the slowest still owes. The slowest isn't told: it works from the front of its queue, and the
// other from the back. So a feeder that freezes, trickles or withholds needs no timeout.
package demand

import (
	"math"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
)

const (
	// A feeder takes from one that would need over imbalance times as long.
	imbalance = 3
	// leastTaken is the fewest shreds that are worth asking for.
	leastTaken = 4
	// patience is the least time that taking must save. Shreds that are already on their way would come twice.
	patience = 40 * time.Millisecond
	// originPatience is how long the origin is spared before it makes up for anyone. Relays are a hop behind it.
	originPatience = 200 * time.Millisecond
	// originShares bounds what an origin node sends a holder, as a multiple of its share. That covers
	// for two fellows in three, and a whole fleet of starved holders can't take a copy each.
	originShares = 3
	// memory is how soon a feeder's pace forgets.
	memory = 100 * time.Millisecond
	// estimateEvery is how long an estimate of the time left is used.
	estimateEvery = 5 * time.Millisecond
	nobody        = -1
)

// An Account is what one feeder has given.
type Account struct {
	// Heard says that it has the bundle.
	Heard       bool
	Shreds      int
	First, Last time.Time
}

// A debtor is a feeder and what is expected of it.
type debtor struct {
	Feeder
	Account
	// queue has the shreds in the order in which it would send them. It may no longer owe some.
	queue []int
	owed  int
	// unanswered says that it has sent nothing since it last took work. It may not have those shreds either.
	unanswered bool
	// recent counts its shreds as of Last, and forgets them at the rate of memory.
	recent float64
	// busySince is when it last went from owing nothing to owing something.
	busySince time.Time
	share     int   // what it owed at first
	unasked   []int // shreds that it owes, and has yet to be asked for
}

// resume notes that the feeder is about to be given more work.
func (f *debtor) resume(now time.Time) {
	if f.owed == 0 && f.silence(now) > patience {
		f.busySince = now
	}
}

func faded(over time.Duration) float64 { return math.Exp(-over.Seconds() / memory.Seconds()) }

// pace returns how many shreds a second it has lately sent. One that has just been given work is expected to fill its lanes.
func (f *debtor) pace(now time.Time) float64 {
	busy, start := now.Sub(f.busySince), f.Distance+patience
	if busy < start && !f.Last.After(f.busySince) {
		return float64(f.Lanes) / start.Seconds()
	}
	span := memory.Seconds() * (1 - faded(max(busy, time.Millisecond)))
	return (f.recent*faded(now.Sub(f.Last)) + faded(busy)) / span
}

// needs returns how many seconds it would take over what it owes.
func (f *debtor) needs(now time.Time) float64 { return float64(f.owed) / f.pace(now) }

func (f *debtor) silence(now time.Time) time.Duration {
	return min(now.Sub(f.Last), now.Sub(f.busySince))
}

// Demand is the state of one bundle at one receiver.
type Demand struct {
	layout  shred.Layout
	feeders []debtor
	debtors []int // by shred: the feeder that owes it, or nobody
	lacking []int // by group
	short   int   // groups that lack any
	// allowance is how much more the origin may take from relays.
	allowance    int
	shareGiven   bool // see [Demand.giveShare]
	bytes        int  // of new shreds
	passed       int  // see [Demand.Passed]
	starvedUntil time.Time
	rescuedAt    time.Time
	lastNew      time.Time
	samples      []sample // one for each tick
	crawlsFrom   int      // the tick at which its group was found starved, or 0
	calledAt     int      // the tick at which the standby was called, or 0

	estimate    float64 // see [Demand.timeLeft]
	estimatedAt time.Time
}

// New returns the demand for a bundle that begins now.
func New(layout shred.Layout, feeders []Feeder, now time.Time) *Demand {
	d := &Demand{layout: layout, short: layout.Groups, passed: layout.Count(), lastNew: now, rescuedAt: now, samples: []sample{{at: now}}}
	for _, feeder := range feeders {
		d.feeders = append(d.feeders, debtor{Feeder: feeder, busySince: now})
	}
	for range layout.Groups {
		d.lacking = append(d.lacking, layout.Needed)
	}
	for index := range layout.Count() {
		d.debtors = append(d.debtors, nobody)
		for i, feeder := range feeders {
			if layout.In(feeder.Slots, index) && (!feeder.Absent || d.debtors[index] == nobody) {
				d.assign(index, i)
			}
		}
	}
	for i := range d.feeders {
		f := &d.feeders[i]
		if f.share = f.owed; f.Origin {
			d.allowance += (originShares - 1) * f.share
		}
	}
	return d
}

func (d *Demand) assign(index, to int) {
	if from := d.debtors[index]; from != nobody {
		d.feeders[from].owed--
	}
	if d.debtors[index] = to; to != nobody {
		d.feeders[to].owed++
		d.feeders[to].queue = append(d.feeders[to].queue, index)
	}
}

// Heard notes that a feeder has the bundle.
func (d *Demand) Heard(feeder int) { d.feeders[feeder].Heard = true }

// Got notes a verified shred from a feeder.
func (d *Demand) Got(feeder, index int, isNew bool, now time.Time) {
	f := &d.feeders[feeder]
	if f.Shreds++; f.Shreds == 1 {
		f.First = now
	}
	if f.IfLeading {
		d.giveShare(feeder, now)
	}
	f.unanswered = false
	f.Heard, f.recent, f.Last = true, f.recent*faded(now.Sub(f.Last))+1, now
	if !isNew {
		return
	}
	d.lastNew = now
	d.bytes += d.layout.ShredSize()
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
func (d *Demand) Account(feeder int) Account { return d.feeders[feeder].Account }

// Rebalance returns the further shreds to ask a feeder for, if any.
func (d *Demand) Rebalance(feeder int, now time.Time) (more []int) {
	f := &d.feeders[feeder]
	if more, f.unasked = f.unasked, nil; len(more) > 0 {
		return more
	}
	if !f.Heard || (f.IfLeading && !d.shareGiven) || (f.Origin && (d.starved(now) || d.crawlsFrom > 0)) || (f.Standby && d.calledAt == 0) || f.owed > 2*f.Lanes || f.unanswered || (f.owed > 0 && f.Last.Before(f.busySince)) {
		return nil
	}
	// What comes before an answer could, or in the first half of the time that is left, is on its way already.
	answer := (f.Distance + patience).Seconds()
	left := d.timeLeft(now)
	if left <= answer && !d.stuck(now) {
		return nil
	}
	slowest := d.slowest(f, now)
	if slowest == nobody {
		return nil
	}
	from := &d.feeders[slowest]
	count := min(from.owed-int(from.pace(now)*max(left/2, answer)), max((from.owed-f.owed+1)/2, leastTaken))
	if count <= 0 {
		return nil
	}
	f.resume(now)
	f.unanswered, d.estimatedAt = true, time.Time{}
	for len(more) < count && from.owed > 0 {
		index := from.queue[len(from.queue)-1]
		from.queue = from.queue[:len(from.queue)-1]
		if d.debtors[index] == slowest {
			d.assign(index, feeder)
			more = append(more, index)
		}
	}
	return more
}

// stuck reports whether nothing new has come for a while, whatever the feeders were expected to send.
func (d *Demand) stuck(now time.Time) bool { return now.Sub(d.lastNew) >= memory }

func (d *Demand) lacks() (shreds int) {
	for _, count := range d.lacking {
		shreds += max(count, 0)
	}
	return shreds
}

// timeLeft estimates the seconds until there are enough, if each feeder sends what it owes at its pace.
func (d *Demand) timeLeft(now time.Time) float64 {
	const longest = 4.0
	if now.Sub(d.estimatedAt) < estimateEvery {
		return d.estimate
	}
	paces := make([]float64, len(d.feeders))
	for i := range d.feeders {
		paces[i] = d.feeders[i].pace(now)
	}
	// Some will be of groups that have enough by then.
	wanted := float64(d.lacks() + d.short - 1)
	for d.estimatedAt, d.estimate = now, patience.Seconds()/2; d.estimate < longest; d.estimate *= 1.2 {
		var come float64
		for i := range d.feeders {
			come += min(float64(d.feeders[i].owed), paces[i]*d.estimate)
		}
		if come >= wanted {
			break
		}
	}
	return d.estimate
}

// slowest returns the feeder that would finish last, of those from which f may take.
func (d *Demand) slowest(f *debtor, now time.Time) int {
	slowest, longest := nobody, imbalance*f.needs(now)
	for i := range d.feeders {
		from := &d.feeders[i]
		if needs := from.needs(now); needs > longest && d.mayTake(f, from, now) {
			slowest, longest = i, needs
		}
	}
	return slowest
}

// mayTake keeps the origin's nodes and the relays apart. No relay has a holder's share before it does, and the origin has to be spared.
func (d *Demand) mayTake(f, from *debtor, now time.Time) bool {
	if from == f || from.Origin != f.Origin || now.Sub(from.busySince) < patience {
		return false
	}
	if !f.Origin || (from.Heard && d.stuck(now)) {
		return true
	}
	// The nodes begin a little apart, and parity covers the few shreds that have lost a packet.
	return 4*from.owed >= from.share && (from.silence(now) >= originPatience || (from.Heard && from.owed > 2*from.Lanes))
}
