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

	unconfirmed Link // the best reading since one disagreed with the figures
	readings    int  // since then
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

// Record takes a reading. Readings err low, so one that disagrees with the
// figures is repeated until two agree, and the best counts. Meanwhile only a rise or a fall
// by half is believed.
func (g *Gauge) Record(reading Link, now time.Time) {
	g.Measured, g.surprise = now, 0
	switch best := g.unconfirmed; {
	case best != Link{}:
		g.Link = Link{max(best.Down, reading.Down), max(best.Up, reading.Up)}
		g.unconfirmed = g.Link
		if g.readings++; reading.agrees(best) || g.readings == mostReadings {
			g.unconfirmed = Link{}
		}
	case reading.agrees(g.Link):
		g.trust = min(max(2*g.trust, shortestTrust), longestTrust)
	default:
		believed := func(read, old units.Rate) units.Rate {
			if read < old/2 {
				return read
			}
			return max(read, old)
		}
		g.Link = Link{believed(reading.Down, g.Link.Down), believed(reading.Up, g.Link.Up)}
		g.unconfirmed, g.readings, g.trust = reading, 1, shortestTrust
	}
}

// agrees reports whether two readings are the same to the plan, give or take their noise.
func (l Link) agrees(other Link) bool {
	near := func(a, b units.Rate) bool { return min(a, b) >= max(a, b)*3/4 }
	return near(l.Up, other.Up) && (near(l.Down, other.Down) || min(l.Down, other.Down) >= ampleRate*3/4 || max(l.Down, other.Down) < ampleRate/8)
}
