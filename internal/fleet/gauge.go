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

	// recheckAfter parts a suspect reading from the one that checks it.
	recheckAfter = 10 * time.Second
	// Transfers may call for a new reading shortestTrust after the last, doubled
	// up to longestTrust for as long as the figures prove right.
	shortestTrust = 30 * time.Second
	longestTrust  = 10 * time.Minute
	// calmAfter is how many transfers in a row must go well for a collapse to be news again.
	calmAfter = 5
	// measureEvery is the age at which a figure is checked for no other reason.
	measureEvery = 24 * time.Hour
)

// Gauge is what a mirror knows of its own link, and decides when to measure it.
// Transfers can only raise doubt, since they don't show whose link held them up.
type Gauge struct {
	Link     Link      `json:"link"`
	Measured time.Time `json:"measured,omitzero"`

	suspect  bool // the uplink may have read low
	surprise int  // at the transfers since the last that went as expected
	shaken   int  // good transfers still needed since one collapsed
	trust    time.Duration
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
	switch {
	case pace < min(planned/3, ampleRate):
		// Only the first cuts the trust short: probes may be what caused the next.
		if g.shaken == 0 {
			g.trust, g.surprise = 0, doubtAt
		}
		g.shaken = calmAfter
	case surprise == 0:
		g.shaken = max(0, g.shaken-1)
	}
}

// Doubts reports whether the link should be measured.
func (g *Gauge) Doubts(now time.Time) bool {
	age := now.Sub(g.Measured).Abs()
	return age > measureEvery || g.suspect && age > recheckAfter || g.surprise >= doubtAt && age > g.trust
}

// Record takes a reading. Transfers will show up a wrong downlink, and children
// an uplink that read high. Nothing shows one that read low, so a new one that is
// far below the downlink is read once more.
func (g *Gauge) Record(reading Link, now time.Time) {
	rechecked := g.suspect
	g.Measured, g.surprise, g.suspect = now, 0, false
	if reading.agrees(g.Link) {
		g.Link = Link{(reading.Down + g.Link.Down) / 2, (reading.Up + g.Link.Up) / 2}
		g.trust = min(max(2*g.trust, shortestTrust), longestTrust)
		return
	}
	g.Link, g.trust = reading, max(g.trust, shortestTrust)
	g.suspect = !rechecked && reading.Up < reading.Down/3
}

// agrees reports whether two readings are the same to the plan, give or take their noise.
func (l Link) agrees(other Link) bool {
	near := func(a, b units.Rate) bool { return min(a, b) >= max(a, b)*2/3 }
	return near(l.Up, other.Up) && near(min(l.Down, ampleRate), min(other.Down, ampleRate))
}
