package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/harborline/slipway/internal/units"
)

// unmeasuredRate is the weight of a mirror that has shown no rate yet.
const unmeasuredRate units.Rate = 10e6 / 8

// member is what the register knows of one mirror.
type member struct {
	Report // its last, without the fields that count only once

	name string
	hash uint64 // of the name
	told uint64 // the highest version that it has reported

	// seen is when it last checked in, and expected when it will have again.
	seen     time.Time
	expected time.Time

	checks      checks
	bannedUntil time.Time
	// barred says that a takedown is in force which it can't comply with.
	barred bool
	// sourceRates are how fast each relay sent to it, in its last large transfer.
	sourceRates map[*member]units.Rate

	// claimed is how fast it says that it is; zero if it has never said.
	claimed units.Rate
	// served is how fast its followers say that it has sent to them, in all.
	served units.Rate
	// rate is how fast it is taken to send, up to ampleRate.
	rate units.Rate
	// weight follows rate only when that halves or doubles, so noise moves no list.
	weight units.Rate
	strong bool // by measurement, in the last arrangement

	// assigned is its arc as a seed, since assignedAt.
	assigned   Share
	assignedAt time.Time
	given      Share // in its last advice
	// keepingSince is when it last held no more than its arc.
	keepingSince time.Time
}

func newMember(name string) *member {
	return &member{name: name, hash: hashOf(name), weight: unmeasuredRate}
}

func hashOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// record takes in a report.
func (m *member) record(report Report, now time.Time) {
	m.reviseChecks(report, now)
	report.Earlier = nil
	report.Received, report.Waited, report.PassedOver, report.Sources = nil, nil, nil, nil
	m.Report = report
	m.seen = now
	m.expected = now
	m.told = max(m.told, report.Version)

	m.claimed = cmp.Or(report.Link.Down, m.claimed, report.Link.Up)
	if report.Link.Up > 0 {
		m.claimed = min(m.claimed, report.Link.Up)
	}
	m.rerate()
}

// rerate works out how fast the mirror can send. What its followers have got from
// it is the best evidence: while a change spreads, a fast link receives little faster
// than a middling one, since the change is not yet there to be had. For a relay that
// few follow, half of what it receives at stands in. Gigabit links read
// anything from 25 to 120 MB/s, so that is capped, or the lucky ones would set the bar.
func (m *member) rerate() {
	guess := min(m.claimed/2, ampleRate*3/5)
	m.rate = min(max(m.served, guess), cmp.Or(m.Link.Up, ampleRate), ampleRate)
	if m.rate > 0 && (m.rate > 2*m.weight || 2*m.rate < m.weight) {
		m.weight = m.rate
	}
}

func (m *member) alive(now time.Time) bool { return !m.Leaving && now.Sub(m.seen) < silentAfter }

// usable reports whether other mirrors can be told to fetch from m.
func (m *member) usable(now time.Time) bool {
	return m.Mesh && m.Relay && m.checks.passed != nil && !m.Stopped && !m.Leaving && now.Sub(m.expected) < lateAfter
}
