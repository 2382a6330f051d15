package fleet

import (
	"time"

	"github.com/harborline/slipway/internal/units"
)

const (
	// ampleRate is a pace that is never held against a link: a routine change
	// is over too soon to show more.
	ampleRate units.Rate = 200e6 / 8
	// doubtAt is the surprise at which a link is measured again.
	doubtAt = 2

	// confirmAfter parts a reading that changed a figure from the one that checks it.
	confirmAfter = 2 * time.Second
	mostReadings = 4
	// Transfers may call for a new reading shortestTrust after the last, doubled
	// up to longestTrust for as long as the figures prove right.
	shortestTrust = 30 * time.Second
	longestTrust  = 10 * time.Minute
	// measureEvery is the age at which a figure is checked for no other reason.
	measureEvery = 24 * time.Hour
)

// Gauge is what a mirror knows of its own link, and decides when to measure it.
// Transfers can only raise doubt, since they don't show whose link held them up.
type Gauge struct {
	Link     Link      `json:"link"`
	Measured time.Time `json:"measured,omitzero"`

	unconfirmed Link // the last reading, if it disagreed with the one before
	readings    int  // since the first that disagreed
	surprise    int  // at the transfers since the last that went as expected
	collapsed   bool // the last ran at a fraction of its plan
	trust       time.Duration
}

// shortfall scores a transfer's pace: doubtAt if it is enough to raise doubt
// alone, 1 if that takes two in a row, and otherwise 0.
func shortfall(pace, expected units.Rate) int {
	expected = min(expected, ampleRate)
	return rank(pace < expected*3/4) + rank(pace < expected/2)
}

// Transferred takes the pace of a transfer and the rate that the plan gave it.
func (g *Gauge) Transferred(pace, planned units.Rate) {
	planned = min(planned, g.Link.Down)
	surprise := shortfall(pace, planned) + rank(pace > g.Link.Down*4/3) + rank(pace > g.Link.Down*2)
	if g.surprise += surprise; surprise == 0 {
		g.surprise = 0
	}
	collapsed := pace < min(planned/3, ampleRate)
	if collapsed && !g.collapsed {
		g.trust, g.surprise = 0, doubtAt
	}
	g.collapsed = collapsed
}

// Doubts reports whether the link should be measured.
func (g *Gauge) Doubts(now time.Time) bool {
	age := now.Sub(g.Measured).Abs()
	return age > measureEvery || g.unconfirmed != Link{} && age > confirmAfter || g.surprise >= doubtAt && age > g.trust
}

// Record takes a reading. One that disagrees with the figures is repeated until
// two in a row agree. Large errors are low ones, so meanwhile the better of the
// last two counts, unless the first shows a fall by half.
func (g *Gauge) Record(reading Link, now time.Time) {
	g.Measured, g.surprise = now, 0
	g.readings++
	switch last := g.unconfirmed; {
	case last == Link{} && reading.agrees(g.Link):
		g.Link = Link{(reading.Down + g.Link.Down) / 2, (reading.Up + g.Link.Up) / 2}
		g.trust = min(max(2*g.trust, shortestTrust), longestTrust)
	case last == Link{}:
		believed := func(read, old units.Rate) units.Rate {
			if read < old/2 {
				return read
			}
			return max(read, old)
		}
		g.Link = Link{believed(reading.Down, g.Link.Down), believed(reading.Up, g.Link.Up)}
		g.unconfirmed, g.readings, g.trust = reading, 1, shortestTrust
	case reading.agrees(last):
		g.Link, g.unconfirmed = Link{max(last.Down, reading.Down), (last.Up + reading.Up) / 2}, Link{}
	default:
		g.Link, g.unconfirmed = Link{max(last.Down, reading.Down), max(last.Up, reading.Up)}, reading
		if g.readings == mostReadings {
			g.unconfirmed = Link{}
		}
	}
}

// agrees reports whether two readings are the same to the plan, give or take their noise.
func (l Link) agrees(other Link) bool {
	near := func(a, b units.Rate) bool { return min(a, b) >= max(a, b)*2/3 }
	return near(l.Up, other.Up) && near(min(l.Down, ampleRate), min(other.Down, ampleRate))
}
