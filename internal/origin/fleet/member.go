package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// unmeasuredRate is the weight of a mirror that has shown no rate yet.
const unmeasuredRate units.Rate = 10e6 / 8

// member is what the register knows of one mirror or cache.
type member struct {
	Report // its last, without the fields that count only once

	name string
	hash uint64 // of the name
	told uint64 // the highest version that it has reported

	cache  bool
	barred bool // the admin has unlisted it

	// seen is when it last checked in, and silentAt when it will have missed three check-ins.
	seen     time.Time
	silentAt time.Time

	checks      checks
	bannedUntil time.Time
	// sourceRates are how fast each relay sent to it, in its last large transfer.
	sourceRates map[*member]units.Rate

	// claimed is how fast it says that it is; zero if it has never said.
	claimed units.Rate
}

func (r *Register) newMember(name string) *member {
	return &member{name: name, hash: hashOf(name), barred: r.unlisted[name]}
}

func hashOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// record takes in a report.
func (m *member) record(report Report, interval time.Duration, now time.Time) {
	m.reviseChecks(report, now)
	report.Earlier = nil
	report.Received, report.Waited, report.Sending, report.PassedOver, report.Sources = nil, nil, nil, nil, nil
	m.Report = report
	m.seen = now
	m.silentAt = now.Add(3 * interval)
	m.told = max(m.told, report.Version)

	m.claimed = cmp.Or(report.Link.Down, m.claimed, report.Link.Up)
	if report.Link.Up > 0 {
		m.claimed = min(m.claimed, report.Link.Up)
	}
}

func (m *member) alive(now time.Time) bool { return !m.Leaving && now.Before(m.silentAt) }

// relays reports whether m says that other mirrors can fetch from it, and they may.
func (m *member) relays() bool { return m.Relay && !m.Stopped && !m.Leaving && !m.barred }

// takesReaders is false if the admin or the server itself has said otherwise. A cache withholds its version while it can't fetch.
func (m *member) takesReaders() bool { return !m.barred && !m.Spent && (!m.cache || !m.Withheld) }

// weight returns m's share of the readers, given the typical mirror's and the rate at which it has been seen to send.
func (m *member) weight(typical, seen units.Rate) units.Rate {
	weight := min(cmp.Or(m.claimed, typical), max(typical, seen)) >> m.Throttle
	return 1 << (bits.Len64(uint64(max(weight, 1))) - 1) // rounded down, so that noise seldom changes the list
}
